package io.seqstore.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.seqstore.client.ClientCredentials;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that calls a running cluster. */
public final class ConnectionOptions {
    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            defaultValue = "${env:SEQSTORE_URL:-http://127.0.0.1:9200}",
            description = "Nodes to call (or SEQSTORE_URL).")
    List<URI> urls = new ArrayList<>();

    @Option(names = "--user", paramLabel = "NAME:PASSWORD", description = "Basic credential (or SEQSTORE_USER).")
    @Nullable
    String user;

    @Option(names = "--api-key", paramLabel = "KEY", description = "Encoded API key (or SEQSTORE_API_KEY).")
    @Nullable
    String apiKey;

    @Option(
            names = "--ca-certificate",
            paramLabel = "FILE",
            defaultValue = "${env:SEQSTORE_CA_CERTIFICATE}",
            description = "PEM certificate of the cluster CA (or SEQSTORE_CA_CERTIFICATE).")
    @Nullable
    Path caCertificate;

    /** Returns a client for the first URL whose node answers, or else for the last. */
    public RestClient openClient() throws IOException {
        return openClient(0);
    }

    /** As {@link #openClient()}, but starts at {@code firstIndex} of the URLs, because a node that answers may be cut off. */
    RestClient openClient(int firstIndex) throws IOException {
        List<URI> candidates = new ArrayList<>(urls);
        Collections.rotate(candidates, -firstIndex);
        for (URI url : candidates.subList(0, candidates.size() - 1)) {
            RestClient client = new RestClient(url, createCredentials());
            try {
                client.sendRequest("GET", "/_health/live", Unpooled.EMPTY_BUFFER, false, Duration.ofSeconds(5));
                return client;
            } catch (IOException _) {
                client.close();
            }
        }
        return new RestClient(candidates.getLast(), createCredentials());
    }

    /** Returns a client for each URL. Their connections end with the process. */
    public List<RestClient> openClients() throws IOException {
        List<RestClient> clients = new ArrayList<>();
        for (URI url : urls) {
            clients.add(new RestClient(url, createCredentials()));
        }
        return clients;
    }

    /** Secrets are not option defaults, because the usage text prints those. */
    private ClientCredentials createCredentials() {
        String key = apiKey != null || user != null ? apiKey : System.getenv("SEQSTORE_API_KEY");
        String basic = user != null ? user : System.getenv("SEQSTORE_USER");
        String authorization = key != null
                ? "ApiKey " + key
                : basic != null ? "Basic " + Base64.getEncoder().encodeToString(basic.getBytes(UTF_8)) : null;
        return new ClientCredentials(authorization, caCertificate);
    }
}
