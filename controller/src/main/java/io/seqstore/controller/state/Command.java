package io.seqstore.controller.state;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of {@link Planner}. Applying a command twice in a row has the effect of applying it once. */
public sealed interface Command {
    /** Writes the tag, then the fields. */
    void writeFields(WireWriter writer);

    default void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    static Command readFrom(WireReader reader) {
        return reader.readRecord(Command::readFields);
    }

    private static Command readFields(WireReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case 0 -> new Tick();
            case 1 -> new InitializeCluster(reader.readString());
            case 2 ->
                new RegisterNode(
                        NodeDescriptor.readFrom(reader),
                        reader.readVarLong(),
                        reader.readLong(),
                        reader.readString(),
                        reader.readVarLong(),
                        reader.readLong(),
                        reader.hasRemaining() ? reader.readList(WireReader::readLong) : List.of(),
                        reader.hasRemaining() && reader.readBoolean(),
                        reader.hasRemaining() && reader.readBoolean());
            case 3 -> new SetNodeState(reader.readString(), reader.readVarLong(), reader.readEnum(NodeState.values()));
            case 4 -> new RecordLogPosition(reader.readString(), reader.readVarLong(), reader.readLong());
            case 5 -> new ChangeInSyncSet(InSyncRequest.readFrom(reader));
            case 6 -> new ReportCopy(CopyReport.readFrom(reader));
            case 7 -> new Transaction(reader.readLong(), reader.readList(MetadataChange::readFrom));
            case 8 -> {
                Command drain = new SetDraining(reader.readString(), reader.readBoolean());
                yield reader.hasRemaining()
                        ? new OperatorRequest(EntryConditions.NONE, drain, reader.readLong())
                        : drain;
            }
            case 9 -> new SetDiskState(reader.readString(), reader.readEnum(DiskState.values()));
            case 10 -> new RemoveNode(reader.readString());
            case 11 -> new MoveCopy(reader.readShardId(), reader.readString(), reader.readString());
            case 12 -> new MovePrimary(reader.readShardId(), reader.readString());
            case 13 ->
                new PromoteStaleCopy(
                        reader.readShardId(),
                        reader.readVarLong(),
                        reader.readString(),
                        reader.hasRemaining() ? PromotionConditions.readFrom(reader) : null);
            case 14 -> new AcceptMetadataLoss(reader.readLong());
            case 15 -> new SetLinksImpaired(reader.readString(), reader.readBoolean());
            case 43 -> new SetCutOffFromPeers(reader.readString(), reader.readBoolean());
            case 16 -> new FinalizeFeatureLevel(reader.readVarInt());
            case 17 -> new MarkSearchReady(reader.readShardId(), reader.readString(), reader.readVarLong());
            case 20 ->
                new RecordFinalPosition(
                        reader.readString(), reader.readVarLong(), reader.readString(), reader.readLong());
            case 30 ->
                new OperatorRequest(
                        EntryConditions.readFrom(reader),
                        readFrom(reader),
                        reader.hasRemaining() ? reader.readLong() : 0);
            case 42 -> new RecordVoterChange(reader.readString(), reader.readLong());
            case 31 -> new CompletePositionQuery(reader.readString(), reader.readVarLong(), reader.readBoolean());
            default -> throw new CorruptDataException("unknown controller command tag=" + tag);
        };
    }

    /** Only advances time. */
    record Tick() implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(0);
        }
    }

    /** Sets the cluster uuid unless it is set. */
    record InitializeCluster(String clusterUuid) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(1).writeString(clusterUuid);
        }
    }

    /**
     * Starts a new incarnation, which is the result's value.
     *
     * @param previousIncarnation the node's incarnation in the metadata, or 0. It rejects the delayed registration of a
     *     dead process.
     * @param processId random per process; identifies a retry
     * @param diskId random per data directory
     * @param diskIncarnation the last incarnation that ran on the disk. Each one records itself there before it sends anything.
     * @param logPosition the durable log position before this process appended anything
     * @param unstartedProcessIds earlier processes that ended before they appended anything, so that their first position was final
     * @param positionQueryComplete every controller has told the node the last position that it received from {@code previousIncarnation}
     * @param followsOrderlyStop the disk says that {@code diskIncarnation} stopped in order, at a position that its log reaches
     */
    record RegisterNode(
            NodeDescriptor descriptor,
            long previousIncarnation,
            long processId,
            String diskId,
            long diskIncarnation,
            long logPosition,
            List<Long> unstartedProcessIds,
            boolean positionQueryComplete,
            boolean followsOrderlyStop)
            implements Command {
        public RegisterNode(
                NodeDescriptor descriptor,
                long previousIncarnation,
                long processId,
                String diskId,
                long diskIncarnation,
                long logPosition) {
            this(
                    descriptor,
                    previousIncarnation,
                    processId,
                    diskId,
                    diskIncarnation,
                    logPosition,
                    List.of(),
                    true,
                    false);
        }

        @Override
        public void writeFields(WireWriter writer) {
            descriptor.writeTo(writer.writeByte(2));
            writer.writeVarLong(previousIncarnation).writeLong(processId);
            writer.writeString(diskId).writeVarLong(diskIncarnation).writeLong(logPosition);
            writer.writeCollection(unstartedProcessIds, (id, output) -> output.writeLong(id));
            writer.writeBoolean(positionQueryComplete).writeBoolean(followsOrderlyStop);
        }
    }

    /**
     * States that the controllers which were silent at the registration of {@code incarnation} have answered. It needs feature level 3.
     *
     * @param diskCurrent none of them has received a position beyond the one that the node registered with
     */
    record CompletePositionQuery(String nodeName, long incarnation, boolean diskCurrent) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(31).writeString(nodeName).writeVarLong(incarnation).writeBoolean(diskCurrent);
        }
    }

    record SetNodeState(String nodeName, long incarnation, NodeState state) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(3).writeString(nodeName).writeVarLong(incarnation).writeEnum(state);
        }
    }

    record RecordLogPosition(String nodeName, long incarnation, long logPosition) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(4).writeString(nodeName).writeVarLong(incarnation).writeLong(logPosition);
        }
    }

    /**
     * States that {@code incarnation} has stopped, and acknowledged nothing beyond {@code logPosition}. The process sends it at a
     * shutdown. Otherwise its successor does, before it registers, if a record in memory has outlived the process.
     */
    record RecordFinalPosition(String nodeName, long incarnation, String diskId, long logPosition) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(20)
                    .writeString(nodeName)
                    .writeVarLong(incarnation)
                    .writeString(diskId)
                    .writeLong(logPosition);
        }
    }

    record ChangeInSyncSet(InSyncRequest request) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            request.writeTo(writer.writeByte(5));
        }
    }

    record ReportCopy(CopyReport report) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            report.writeTo(writer.writeByte(6));
        }
    }

    /** Clears the {@code indexBehind} flag of an in-sync copy. Only that flag causes it, so it is sent only from feature level 3. */
    record MarkSearchReady(ShardId shardId, String nodeName, long incarnation) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(17).writeShardId(shardId).writeString(nodeName).writeVarLong(incarnation);
        }
    }

    /** {@code transactionId} is random and identifies a retry. */
    record Transaction(long transactionId, List<MetadataChange> changes) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(7).writeLong(transactionId).writeCollection(changes, MetadataChange::writeTo);
        }
    }

    /**
     * Applies {@code command} at most once, and only if {@code conditions} hold, so a retry cannot undo a later command.
     *
     * @param requestId random, and identifies a retry; 0 from release 0.3.0
     */
    record OperatorRequest(EntryConditions conditions, Command command, long requestId) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            conditions.writeTo(writer.writeByte(30)).writeRecord(fields -> {
                command.writeFields(fields);
                if (command instanceof SetDraining) {
                    fields.writeLong(requestId); // Release 0.3.0 sends and reads the id only here.
                }
            });
            writer.writeLong(requestId);
        }
    }

    /** Precedes a request's addition or removal of a voter, and supersedes the earlier requests for that voter. */
    record RecordVoterChange(String voterName, long requestId) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(42).writeString(voterName).writeLong(requestId);
        }
    }

    /** Raises the cluster's feature level, if every registered node supports {@code level}. */
    record FinalizeFeatureLevel(int level) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(16).writeVarInt(level);
        }
    }

    record SetDraining(String nodeName, boolean draining) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(8).writeString(nodeName).writeBoolean(draining);
        }
    }

    record SetDiskState(String nodeName, DiskState diskState) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(9).writeString(nodeName).writeEnum(diskState);
        }
    }

    record SetLinksImpaired(String nodeName, boolean linksImpaired) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(15).writeString(nodeName).writeBoolean(linksImpaired);
        }
    }

    /** From feature level 4. */
    record SetCutOffFromPeers(String nodeName, boolean cutOff) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(43).writeString(nodeName).writeBoolean(cutOff);
        }
    }

    /** Declares an absent node lost, so that no promotion waits for it and its copies are rebuilt without further delay. */
    record RemoveNode(String nodeName) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(10).writeString(nodeName);
        }
    }

    /** Builds a copy on {@code targetNode}, then retires the one on {@code sourceNode}. */
    record MoveCopy(ShardId shardId, String sourceNode, String targetNode) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(11).writeShardId(shardId).writeString(sourceNode).writeString(targetNode);
        }
    }

    /** Asks the primary to hand off to the started copy on {@code targetNode}. */
    record MovePrimary(ShardId shardId, String targetNode) implements Command {
        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(12).writeShardId(shardId).writeString(targetNode);
        }
    }

    /**
     * Continues from metadata that may lack committed changes. It skips every number that those can have assigned, and
     * chooses each shard's primary again. {@code acceptanceId} is random and identifies a retry.
     */
    record AcceptMetadataLoss(long acceptanceId) implements Command {
        /** Exceeds the number of versions, incarnations, ids and terms that the lost changes can have assigned. */
        static final long SKIPPED_COUNT = 10_000_000;

        public static final String ENTRY_KIND = "accepted_metadata_loss";

        /** Returns whether {@code incarnation} was assigned before the last accepted loss. Each loss skips that many. */
        public static boolean precedesLastLoss(ClusterMetadata metadata, long incarnation) {
            return incarnation < SKIPPED_COUNT * metadata.getEntries(ENTRY_KIND).size();
        }

        /** Names the metadata entry that records this command. */
        EntryKey getEntryKey() {
            return new EntryKey(ENTRY_KIND, Long.toHexString(acceptanceId));
        }

        public boolean isAppliedIn(ClusterMetadata metadata) {
            return metadata.findEntry(getEntryKey().kind(), getEntryKey().name()) != null;
        }

        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(14).writeLong(acceptanceId);
        }
    }

    /**
     * Ends history {@code historyId} and starts a new one from whatever {@code nodeName} holds. May lose data.
     *
     * @param conditions null from the releases before 0.5.0
     */
    record PromoteStaleCopy(
            ShardId shardId,
            long historyId,
            String nodeName,
            @Nullable PromotionConditions conditions) implements Command {
        public PromoteStaleCopy(ShardId shardId, long historyId, String nodeName) {
            this(shardId, historyId, nodeName, null);
        }

        @Override
        public void writeFields(WireWriter writer) {
            writer.writeByte(13).writeShardId(shardId).writeVarLong(historyId).writeString(nodeName);
            if (conditions != null) {
                conditions.writeTo(writer);
            }
        }
    }
}
