package io.seqstore.client.bench;

import io.seqstore.client.generator.DocumentShape;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parameters of a benchmark run, which are also the options of {@code seqstore bench}. */
public final class BenchOptions {
    /** What the writers send. */
    public enum WorkloadType {
        INGEST,
        OVERWRITE,
        PUT,
        UPDATE,
        GET
    }

    /** How the index is mapped. */
    public enum MappingType {
        EXPLICIT,
        DYNAMIC,
        DISABLED
    }

    @Option(
            names = "--workload",
            description =
                    "ingest (bulks of new documents), overwrite (bulks of Zipf overwrites with 10%% deletes), put (single documents), update (single partial updates, Zipf) or get (by id, Zipf).")
    public WorkloadType workload = WorkloadType.INGEST;

    @Option(
            names = "--shape",
            description =
                    "Documents: reference (500 bytes), small (150 bytes), large (10 KB), wide, nested, unicode or mixed (300 to 1,300 bytes).")
    public DocumentShape shape = DocumentShape.REFERENCE;

    @Option(
            names = "--documents",
            paramLabel = "FILE",
            description =
                    "Ingest the lines of this NDJSON file instead of generated documents, and repeat them after the last. Needs another --mapping than explicit. Omits the searches for a rare term.")
    public @Nullable Path documentFile;

    @Option(names = "--mapping", description = "explicit, dynamic, or disabled (nothing is indexed).")
    public MappingType mapping = MappingType.EXPLICIT;

    @Option(
            names = "--index",
            description = "Prefix of the indices to create, as PREFIX-0, PREFIX-1 and so on. They must not exist.")
    public String indexPrefix = "bench-" + Long.toString(System.currentTimeMillis(), 36);

    @Option(names = "--indices", description = "Number of indices; bulks choose among them with Zipf skew.")
    public int indexCount = 1;

    @Option(
            names = "--index-per-document",
            description = "Choose an index for each document of an ingest bulk, with Zipf skew.")
    public boolean indexPerDocument;

    @Option(names = "--shards", description = "Primary shards per index.")
    public int shardCount = 12;

    @Option(names = "--replicas", description = "Replicas per shard.")
    public int replicaCount = 2;

    @Option(names = "--index-setting", paramLabel = "KEY=VALUE", description = "An additional index setting.")
    public Map<String, String> indexSettings = new LinkedHashMap<>();

    @Option(names = "--bulk-size", description = "Documents per bulk.")
    public int bulkSize = 1000;

    @Option(
            names = "--bulk-size-sigma",
            description = "Draw the size of each ingest bulk, from 1 to 25,000, from a log-normal distribution"
                    + " with this standard deviation and the median --bulk-size.")
    public double bulkSizeSigma;

    @Option(names = "--writers", description = "Concurrent connections.")
    public int writerCount = 16;

    @Option(
            names = "--rate",
            description = "Documents per second, with latency counted from the intended send time. 0 runs closed-loop.")
    public double documentsPerSecond;

    @Option(names = "--burst", description = "Factor on --rate from second 20 to 30 of every minute.")
    public double burstFactor = 1;

    @Option(names = "--preload", description = "Documents to send closed-loop and without searches before the warm-up.")
    public long preloadCount;

    @Option(names = "--warmup", description = "Seconds before the measurement.")
    public double warmupSeconds = 10;

    @Option(names = "--duration", description = "Seconds of measurement.")
    public double durationSeconds = 60;

    @Option(names = "--client-ids", description = "Send a random id with each new document.")
    public boolean clientIds;

    @Option(names = "--keys", description = "Distinct ids of the overwrite, update and get workloads.")
    public int keyCount = 1_000_000;

    @Option(names = "--uniform-keys", description = "Choose the ids of updates and gets without skew.")
    public boolean uniformKeys;

    @Option(names = "--ids-per-get", description = "Ids per request of the get workload; more than one uses _mget.")
    public int idsPerGet = 1;

    @Option(names = "--get-percent", description = "Share of the update workload's requests that are gets.")
    public int getPercent;

    @Option(names = "--gzip", description = "Compress bulk bodies.")
    public boolean gzip;

    @Option(names = "--routing-per-bulk", description = "Send each ingest bulk with one random routing value.")
    public boolean routingPerBulk;

    @Option(names = "--filter-response", description = "Request only the status and error of each ingest item.")
    public boolean filterResponse;

    @Option(names = "--searches-per-second", description = "Searches during the run, cycling through the kinds.")
    public double searchesPerSecond = 1;

    @Option(
            names = "--search-kinds",
            split = ",",
            paramLabel = "KIND",
            description = "Any of: ${COMPLETION-CANDIDATES}.")
    public List<SearchKind> searchKinds = SearchKind.DEFAULTS;

    @Option(
            names = "--allow-stale-searches",
            description = "Count a search that misses a write older than the refresh interval, but do not fail.")
    public boolean allowStaleSearches;

    @Option(
            names = "--request-timeout",
            description = "Seconds after which a request counts as failed with an unknown outcome.")
    public int requestTimeoutSeconds = 60;

    @Option(
            names = "--node-timeout",
            description = "Seconds without an answer to a health check after which a node is unreachable. Its requests"
                    + " are then aborted and reported separately. 0 disables health checks.")
    public double nodeTimeoutSeconds;

    @Option(
            names = "--health-path",
            description = "Path of the health check. A node gets requests only while it answers this with status 2xx.")
    public String healthPath = "/_health/ready";

    @Option(names = "--seed", description = "Seed of the generated data. The default differs in each run.")
    public long seed = new SplittableRandom().nextLong(1L << 48);

    @Option(
            names = "--timeline",
            paramLabel = "FILE",
            description = "Write throughput and latency for each second as CSV.")
    public @Nullable Path timelineFile;

    @Option(
            names = "--request-log",
            paramLabel = "FILE",
            description =
                    "Write the completion time, latency, size, outcome, node and trace of each write or get as CSV.")
    public @Nullable Path requestLogFile;

    @Option(
            names = "--search-log",
            paramLabel = "FILE",
            description = "Write the completion time, latency, kind, outcome, node and trace of each search as CSV.")
    public @Nullable Path searchLogFile;

    @Option(names = "--keep-indices", description = "Do not delete the indices at the end.")
    public boolean keepIndices;

    @Option(
            names = "--shared-cluster",
            description = "Other clients write too: do not wait for idle nodes, and report no CPU or disk figures.")
    public boolean sharedCluster;

    String getIndexName(int indexNumber) {
        return indexPrefix + "-" + indexNumber;
    }

    /** Only a generated document has a term that is known to be unique. */
    List<SearchKind> getSearchKinds() {
        return searchKinds.stream()
                .filter(kind -> documentFile == null || kind != SearchKind.RARE_TERM)
                .toList();
    }

    void validate() {
        Map.of(
                        "--indices",
                        indexCount,
                        "--shards",
                        shardCount,
                        "--bulk-size",
                        bulkSize,
                        "--writers",
                        writerCount,
                        "--keys",
                        keyCount,
                        "--ids-per-get",
                        idsPerGet,
                        "--burst",
                        burstFactor,
                        "--duration",
                        durationSeconds)
                .forEach((option, value) -> {
                    if (value.doubleValue() <= 0) {
                        throw new IllegalArgumentException(option + " must be positive, found " + value);
                    }
                });
        if ((documentFile != null || indexPerDocument) && workload != WorkloadType.INGEST) {
            throw new IllegalArgumentException(
                    "--documents and --index-per-document need --workload ingest, found " + workload);
        }
        if (documentFile != null
                && (mapping == MappingType.EXPLICIT || getSearchKinds().isEmpty())) {
            throw new IllegalArgumentException(
                    "--documents needs --mapping dynamic or disabled, and one of --search-kinds other than rare_term");
        }
        if (nodeTimeoutSeconds < 0) {
            throw new IllegalArgumentException("--node-timeout must not be negative, found " + nodeTimeoutSeconds);
        }
        if (bulkSizeSigma < 0 || (bulkSizeSigma > 0 && workload != WorkloadType.INGEST)) {
            throw new IllegalArgumentException(
                    "--bulk-size-sigma must not be negative and needs --workload ingest, found " + bulkSizeSigma
                            + " with " + workload);
        }
    }
}
