package io.seqstore.tests.workload;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size and rate of a workload. */
public final class WorkloadOptions {
    @Option(
            names = "--index-prefix",
            description = "Creates the indices PREFIX-logs and PREFIX-registers, which must not exist.",
            paramLabel = "PREFIX")
    public String indexPrefix = "check";

    @Option(names = "--shards", description = "Shards per index.")
    public int shardCount = 2;

    @Option(names = "--replicas", description = "Replicas per shard.")
    public int replicaCount = 2;

    @Option(names = "--retention-period", description = "index.history.retention_period of both indices.")
    public String retentionPeriod = "12h";

    @Option(names = "--keys", description = "Documents that clients overwrite concurrently.")
    public int keyCount = 12;

    @Option(
            names = "--client-groups",
            description =
                    "Groups of clients, among which the URLs are divided. Each has writers, readers and a searcher.")
    public int clientGroupCount = 3;

    @Option(names = "--bulk-writers", description = "Concurrent bulk requests.")
    public int bulkWriterCount = 3;

    @Option(names = "--bulk-size", description = "Maximum documents per bulk.")
    public int maxBulkSize = 100;

    @Option(names = "--bulk-delay-millis", description = "Delay between the bulks of one writer.")
    public int bulkDelayMillis = 50;

    @Option(
            names = "--padding-bytes",
            description = "Whitespace added to each log document, for large requests with a small history.")
    public int paddingBytes;

    @Option(
            names = "--model-clients",
            description = "Clients that predict every response on PREFIX-model. Any also adds clients for "
                    + "rollover, tombstones, mappings, aliases and short timeouts.")
    public int modelClientCount;

    @Option(names = "--model-groups", description = "Groups of up to 150 documents per model client.")
    public int modelGroupCount = 30;

    @Option(
            names = "--volume-clients",
            description = "Clients that overwrite PREFIX-model at full speed. Needs --model-clients.")
    public int volumeClientCount;

    @Option(
            names = "--snapshot-location",
            description = "A directory under path.repo, in which one model client takes and restores snapshots.")
    public @Nullable String snapshotLocation;
}
