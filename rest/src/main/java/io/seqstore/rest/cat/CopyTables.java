package io.seqstore.rest.cat;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.replication.port.RecoveryStatus;
import io.seqstore.rest.cat.CatTable.Bytes;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@code _cat} tables that are built from copy statistics: shards, recovery and indices. */
record CopyTables(ClusterMetadata metadata, List<IndexMetadata> indices, List<CopyStatistics> copies) {
    private static final CatTable<CopyRow> SHARDS = new CatTable<CopyRow>()
            .addColumn("index,i,idx", CopyRow::indexName)
            .addColumn("shard,s,sh", row -> row.shard.shardId().shardNumber())
            .addColumn("prirep,p,pr", row -> row.isPrimary ? "p" : "r")
            .addColumn("state,st", CopyRow::state)
            .addColumn("docs,d,dc", row -> row.copy.map(CopyStatistics::documentCount))
            .addColumn("store,sto", row -> row.copy.map(copy -> new Bytes(copy.storeBytes())))
            .addColumn(
                    "ip", row -> row.node.map(node -> node.transportEndpoint().host()))
            .addColumn("node,n", row -> row.node.map(NodeMetadata::name))
            .addOptionalColumn("rack", row -> row.node.map(NodeMetadata::rack))
            .addOptionalColumn("primary_term", row -> row.shard.primaryTerm())
            .addOptionalColumn(
                    "seq_no.max,sqm", row -> row.copy.map(copy -> copy.status().maxSeqNo()))
            .addOptionalColumn(
                    "seq_no.local_checkpoint,sql",
                    row -> row.copy.map(copy -> copy.status().localCheckpoint()))
            .addOptionalColumn(
                    "seq_no.global_checkpoint,sqg",
                    row -> row.copy.map(copy -> copy.status().globalCheckpoint()))
            .addOptionalColumn(
                    "seq_no.retention_floor",
                    row -> row.copy.map(copy -> copy.status().retentionFloor()))
            .addOptionalColumn(
                    "seq_no.gaps", row -> row.copy.map(copy -> copy.status().gapCount()))
            .addOptionalColumn("history.size", row -> row.copy.map(copy -> new Bytes(copy.retainedHistoryBytes())))
            .addOptionalColumn(
                    "indexing.backlog",
                    row -> row.copy.map(copy -> copy.searchIndex().backlogOperationCount()))
            .addOptionalColumn(
                    "failure", row -> row.copy.map(copy -> copy.status().failure()));

    private static final CatTable<RecoveryRow> RECOVERIES = new CatTable<RecoveryRow>()
            .addColumn("index,i,idx", RecoveryRow::indexName)
            .addColumn("shard,s,sh", row -> row.copy.status().shardId().shardNumber())
            .addColumn("time,t,ti", row -> Duration.ofMillis(row.recovery.durationMillis()))
            .addColumn("type,ty", RecoveryRow::getType)
            .addColumn("stage,st", row -> switch (row.recovery.stage()) {
                case FILE_COPY -> "index";
                case REPLAY -> "translog";
                case DONE -> "done";
            })
            .addColumn("mode", row -> row.recovery.mode())
            .addColumn("source_node,snode", row -> row.recovery.sourceNode())
            .addColumn("target_node,tnode", row -> row.copy.nodeName())
            .addColumn("files_recovered,fr", row -> row.recovery.fileCount())
            .addColumn("bytes_recovered,br", row -> new Bytes(row.recovery.receivedFileBytes()))
            .addColumn("bytes_total,tb", row -> new Bytes(row.recovery.totalFileBytes()))
            .addColumn("translog_ops_recovered,tor", row -> row.recovery.receivedOperationCount())
            .addColumn("ops_bytes", row -> new Bytes(row.recovery.receivedOperationBytes()))
            .addColumn("ops_kept", row -> row.recovery.keptOperationCount())
            .addColumn("ops_rolled_back", row -> row.recovery.rolledBackOperationCount())
            .addColumn("reason", row -> row.recovery.reason())
            .addOptionalColumn(
                    "start_time_millis,start_millis",
                    row -> Optional.of(row.recovery.startMillis()).filter(millis -> millis > 0));

    private static final CatTable<IndexRow> INDICES = new CatTable<IndexRow>()
            .addColumn("health,h", IndexRow::health)
            .addColumn("status,s", row -> "open")
            .addColumn("index,i,idx", row -> row.index.name())
            .addColumn("uuid,id", row -> row.index.indexId())
            .addColumn("pri,p", row -> row.index.getShardCount())
            .addColumn("rep,r", row -> row.index.settings().getReplicaCount())
            .addColumn("docs.count,dc", row -> row.sumPrimaries(CopyStatistics::documentCount))
            .addColumn(
                    "store.size,ss",
                    row -> new Bytes(row.copies.stream()
                            .mapToLong(CopyStatistics::storeBytes)
                            .sum()))
            .addColumn(
                    "pri.store.size",
                    row -> row.sumPrimaries(CopyStatistics::storeBytes).map(Bytes::new))
            .addOptionalColumn("creation.date,cd", row -> row.index.creationTimeMillis())
            .addOptionalColumn("creation.date.string,cds", row -> Instant.ofEpochMilli(row.index.creationTimeMillis()));

    private record CopyRow(
            String indexName,
            ShardMetadata shard,
            boolean isPrimary,
            String state,
            Optional<NodeMetadata> node,
            Optional<CopyStatistics> copy) {}

    private record RecoveryRow(String indexName, CopyStatistics copy, RecoveryStatus recovery, boolean isFirstTerm) {
        String getType() {
            if (!recovery.sourceNode().equals(copy.nodeName())) {
                return "peer";
            }
            return isFirstTerm ? "empty_store" : "existing_store";
        }
    }

    private record IndexRow(IndexMetadata index, ClusterHealth.Status health, List<CopyStatistics> copies) {
        /** Returns no value unless every primary reported, because a partial sum would look like lost documents. */
        Optional<Long> sumPrimaries(ToLongFunction<CopyStatistics> measure) {
            Map<ShardId, Long> values = new HashMap<>();
            copies.stream()
                    .filter(copy -> copy.status().primary())
                    .forEach(copy -> values.put(copy.status().shardId(), measure.applyAsLong(copy)));
            return values.size() < index.getShardCount()
                    ? Optional.empty()
                    : values.values().stream().reduce(Long::sum);
        }
    }

    RestResponse renderShards(RestRequest request) {
        Map<ShardId, List<CopyStatistics>> copiesByShard = copies.stream()
                .collect(Collectors.groupingBy(copy -> copy.status().shardId()));
        List<CopyRow> rows = new ArrayList<>();
        for (IndexMetadata index : indices) {
            for (ShardMetadata shard : metadata.getShards(index)) {
                rows.addAll(listCopyRows(index, shard, copiesByShard.getOrDefault(shard.shardId(), List.of())));
            }
        }
        return SHARDS.renderRows(request, rows);
    }

    /** Returns the primary first. A copy on an absent node is unassigned, as it is in Elasticsearch. */
    private List<CopyRow> listCopyRows(IndexMetadata index, ShardMetadata shard, List<CopyStatistics> shardCopies) {
        if (index.settings().getArchive() != null) {
            Optional<CopyStatistics> served = shardCopies.stream().findAny();
            return List.of(new CopyRow(
                    index.name(),
                    shard,
                    true,
                    "STARTED",
                    served.map(copy -> metadata.findNode(copy.nodeName())),
                    served));
        }
        List<CopyRow> rows = new ArrayList<>();
        for (AssignedCopy assigned : shard.assignedCopies()) {
            NodeMetadata node = metadata.findNode(assigned.nodeName());
            if (node != null && node.isReachable()) {
                rows.add(new CopyRow(
                        index.name(),
                        shard,
                        node.name().equals(shard.primaryNode()),
                        metadata.isCopyStarted(shard, node.name()) ? "STARTED" : "INITIALIZING",
                        Optional.of(node),
                        shardCopies.stream()
                                .filter(copy -> copy.nodeName().equals(node.name()))
                                .findAny()));
            }
        }
        boolean hasPrimary = rows.stream().anyMatch(CopyRow::isPrimary);
        while (!hasPrimary || rows.size() < index.settings().getCopyCount()) {
            rows.add(new CopyRow(index.name(), shard, !hasPrimary, "UNASSIGNED", Optional.empty(), Optional.empty()));
            hasPrimary = true;
        }
        rows.sort(Comparator.comparing(row -> !row.isPrimary));
        return rows;
    }

    RestResponse renderRecoveries(RestRequest request) {
        boolean isActiveOnly = request.getBooleanParameter("active_only", false);
        List<RecoveryRow> rows = new ArrayList<>();
        for (CopyStatistics copy : copies) {
            ShardId shardId = copy.status().shardId();
            RecoveryStatus recovery = findRecovery(copy);
            if (recovery != null
                    && IndexArchive.findArchive(metadata, shardId) == null
                    && !(isActiveOnly && recovery.stage() == RecoveryStatus.Stage.DONE)) {
                rows.add(new RecoveryRow(
                        metadata.getIndex(shardId.indexId()).name(),
                        copy,
                        recovery,
                        metadata.getShard(shardId).primaryTerm() == 1));
            }
        }
        rows.sort(Comparator.comparing(RecoveryRow::indexName)
                .thenComparing(row -> row.copy.status().shardId()));
        return RECOVERIES.renderRows(request, rows);
    }

    /** A copy that opened as the primary had no catch-up, so all its counts are 0. */
    private static @Nullable RecoveryStatus findRecovery(CopyStatistics copy) {
        if (copy.status().recovery() != null || !copy.status().primary()) {
            return copy.status().recovery();
        }
        return new RecoveryStatus(
                RecoveryStatus.Mode.OPERATIONS,
                RecoveryStatus.Stage.DONE,
                "opened as the primary",
                copy.nodeName(),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0);
    }

    RestResponse renderIndices(RestRequest request, boolean hasQuorum) {
        String health = request.getChoiceParameter("health", "", "green", "yellow", "red");
        Map<Long, List<CopyStatistics>> copiesByIndexId = copies.stream()
                .collect(Collectors.groupingBy(copy -> copy.status().shardId().indexId()));
        return INDICES.renderRows(
                request,
                indices.stream()
                        .map(index -> new IndexRow(
                                index,
                                ClusterHealth.ofIndices(metadata, List.of(index))
                                        .getStatus(hasQuorum),
                                copiesByIndexId.getOrDefault(index.indexId(), List.of())))
                        .filter(row -> health.isEmpty() || row.health.name().equalsIgnoreCase(health))
                        .toList());
    }
}
