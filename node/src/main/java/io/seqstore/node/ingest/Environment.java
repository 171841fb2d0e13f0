package io.seqstore.node.ingest;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What processors use apart from their document.
 *
 * @param localPipelines finds a pipeline in metadata that can be stale
 * @param confirmedPipelines finds one that the first does not; it can block, and throw a status 503 error
 */
public record Environment(
        Function<String, @Nullable Pipeline> localPipelines,
        Function<String, @Nullable Pipeline> confirmedPipelines,
        GeoIpDatabases geoIpDatabases) {
    static final Environment EMPTY = new Environment(_ -> null, _ -> null, GeoIpDatabases.NONE);
}
