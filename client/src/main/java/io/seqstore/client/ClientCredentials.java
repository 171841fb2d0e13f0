package io.seqstore.client;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a secured cluster needs from a client.
 *
 * @param authorization the value of the Authorization header
 * @param caCertificate a PEM file to trust in place of the JDK's authorities
 */
public record ClientCredentials(
        @Nullable String authorization, @Nullable Path caCertificate) {
    public static final ClientCredentials NONE = new ClientCredentials(null, null);
}
