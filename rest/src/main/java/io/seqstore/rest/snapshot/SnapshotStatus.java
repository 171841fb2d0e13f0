package io.seqstore.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.node.snapshot.Snapshot;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Renders a snapshot for {@code _status}. The repository records shards only at the end, so they all have the snapshot's state. */
final class SnapshotStatus {
    private SnapshotStatus() {}

    static ObjectNode renderStatus(Snapshot snapshot, String repositoryName) {
        Snapshot.Outcome outcome = snapshot.outcome();
        ObjectNode status = Json.MAPPER
                .createObjectNode()
                .put("snapshot", snapshot.name())
                .put("repository", repositoryName)
                .put("uuid", snapshot.uuid())
                .put(
                        "state",
                        outcome.state() == Snapshot.State.IN_PROGRESS
                                ? "STARTED"
                                : outcome.state().name())
                .put("include_global_state", !snapshot.globalEntries().isEmpty());
        addCounts(status, snapshot, snapshot.indices())
                .withObjectProperty("incremental")
                .put("size_in_bytes", outcome.addedBytes());
        ObjectNode indices = status.putObject("indices");
        for (Snapshot.Index index : snapshot.indices()) {
            ObjectNode description = indices.putObject(index.name());
            description.putObject("shards");
            addCounts(description, snapshot, List.of(index));
        }
        return status;
    }

    /** Returns the object {@code stats} that it adds. */
    private static ObjectNode addCounts(ObjectNode target, Snapshot snapshot, List<Snapshot.Index> indices) {
        Snapshot.State state = snapshot.outcome().state();
        int shardCount =
                indices.stream().mapToInt(Snapshot.Index::parseShardCount).sum();
        target.putObject("shards_stats")
                .put("initializing", 0)
                .put("started", state == Snapshot.State.IN_PROGRESS ? shardCount : 0)
                .put("finalizing", 0)
                .put("done", state == Snapshot.State.SUCCESS ? shardCount : 0)
                .put("failed", state == Snapshot.State.FAILED ? shardCount : 0)
                .put("total", shardCount);
        LongSummaryStatistics fileSizes = indices.stream()
                .flatMap(index -> index.shards().stream())
                .flatMapToLong(Snapshot.Shard::listFileSizes)
                .summaryStatistics();
        long endMillis = state == Snapshot.State.IN_PROGRESS
                ? FaultPoints.getWallClockMillis()
                : snapshot.outcome().endMillis();
        ObjectNode statistics = target.putObject("stats")
                .put("start_time_in_millis", snapshot.startMillis())
                .put("time_in_millis", Math.max(0, endMillis - snapshot.startMillis()));
        statistics.putObject("total").put("file_count", fileSizes.getCount()).put("size_in_bytes", fileSizes.getSum());
        // A snapshot does not record which of its files it wrote.
        statistics.putObject("incremental").put("file_count", -1).put("size_in_bytes", -1);
        return statistics;
    }
}
