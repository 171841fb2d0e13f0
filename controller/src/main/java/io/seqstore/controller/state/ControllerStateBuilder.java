package io.seqstore.controller.state;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.controller.allocation.PlacementRule;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a state with sequence number 0 from the parts of another format. It takes no copy reports and no transaction ids,
 * because both belong to processes that have stopped.
 */
public final class ControllerStateBuilder {
    private final MetadataEditor editor = new MetadataEditor(ClusterMetadata.EMPTY);
    private final NodeRegistry nodes = new NodeRegistry(editor);
    private final ShardController shards = new ShardController(editor, PlacementRule.DEFAULT);

    public ControllerStateBuilder(long lastIncarnation, long lastCopyId, long lastIndexId) {
        importLastId(IdSequence.INCARNATION, lastIncarnation);
        importLastId(IdSequence.COPY_ID, lastCopyId);
        importLastId(IdSequence.INDEX_ID, lastIndexId);
    }

    public void addRegistration(
            String nodeName, long processId, String diskId, long activeIncarnation, long logPosition) {
        nodes.importRegistration(new NodeRegistry.Registration(
                nodeName, processId, diskId, activeIncarnation, logPosition, false, List.of()));
    }

    /** Has the shard evaluated by the first plan. */
    public void addPendingShard(ShardId shardId, boolean metadataLost) {
        PendingShard pending = shards.getPendingShard(shardId);
        if (metadataLost) {
            pending.markMetadataLost();
        }
        pending.hasReached(1, 0);
    }

    /** Call it once. */
    public ControllerState buildState(ClusterMetadata metadata, long timeMillis, VersionHistory history) {
        List<StateRecord> records = new ArrayList<>();
        editor.collectAccessedRecords(records, new ArrayList<>());
        return ControllerState.of(0, timeMillis, metadata, records, history);
    }

    /** A sequence without an assigned id has no record, as in {@link ControllerState#EMPTY}. */
    private void importLastId(IdSequence sequence, long lastId) {
        if (lastId > 0) {
            editor.allocateIds(sequence, lastId);
        }
    }
}
