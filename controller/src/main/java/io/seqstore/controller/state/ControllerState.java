package io.seqstore.controller.state;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.RecordChecksum;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What the metadata log determines: the published metadata and the planner's unpublished records. Applying an entry runs no
 * policy, so every build reaches the same state or reports that it cannot. Immutable.
 */
public final class ControllerState {
    public static final ControllerState EMPTY =
            new ControllerState(0, 0, ClusterMetadata.EMPTY, TreePMap.empty(), 0, VersionHistory.EMPTY);

    /** The table of the latest request that added or removed each voter. */
    static final String VOTER_CHANGE_KIND = "voter_change";

    private final long sequence;
    private final long timeMillis;
    private final ClusterMetadata metadata;
    private final TreePMap<EntryKey, StateRecord> records;
    private final long recordChecksum;
    private final VersionHistory history;

    private ControllerState(
            long sequence,
            long timeMillis,
            ClusterMetadata metadata,
            TreePMap<EntryKey, StateRecord> records,
            long recordChecksum,
            VersionHistory history) {
        this.sequence = sequence;
        this.timeMillis = timeMillis;
        this.metadata = metadata;
        this.records = records;
        this.recordChecksum = recordChecksum;
        this.history = history;
    }

    static ControllerState of(
            long sequence,
            long timeMillis,
            ClusterMetadata metadata,
            List<StateRecord> records,
            VersionHistory history) {
        return EMPTY.updateRecords(sequence, timeMillis, metadata, records, List.of())
                .withHistory(history);
    }

    /** Returns the leader's clock at the last change. */
    public long getTimeMillis() {
        return timeMillis;
    }

    public ClusterMetadata getMetadata() {
        return metadata;
    }

    /** Returns the highest log position of {@code incarnation} that has been committed, or 0. */
    public long getRecordedLogPosition(String nodeName, long incarnation) {
        StateRecord record = records.get(new EntryKey(NodeRegistry.TABLE_KIND, nodeName));
        NodeMetadata node = metadata.findNode(nodeName);
        return record == null || node == null || node.incarnation() != incarnation
                ? 0
                : NodeRegistry.Registration.readFrom(new WireReader(record.copyBytes()))
                        .logPosition();
    }

    /** Returns whether {@code change} was recorded, and another request for its voter after it. */
    public boolean isVoterChangeSuperseded(Command.RecordVoterChange change) {
        StateRecord latest = records.get(new EntryKey(VOTER_CHANGE_KIND, change.voterName()));
        return latest != null
                && new WireReader(latest.copyBytes()).readLong() != change.requestId()
                && records.containsKey(new EntryKey(TransactionExecutor.TABLE_KIND, Long.toString(change.requestId())));
    }

    public VersionHistory getHistory() {
        return history;
    }

    /** Depends only on the content, not on the changes that led to it. */
    public long getChecksum() {
        return ((metadata.getChecksum() * 31 + recordChecksum) * 31 + timeMillis) * 31 + sequence;
    }

    /** Returns whether another change was committed after {@code change} was planned. Such an entry has no effect. */
    public boolean isSuperseded(StateChange change) {
        return change.baseSequence() < sequence;
    }

    /** Throws {@link DivergedStateException} unless this state and the result are the ones that the leader had. */
    public ControllerState applyChange(StateChange change) {
        if (isSuperseded(change)) {
            return this;
        }
        DivergedStateException.verifyChecksum(
                "the state before sequence=" + change.sequence(), getChecksum(), change.baseChecksum());
        MetadataDelta delta = change.delta();
        ControllerState result = updateRecords(
                change.sequence(),
                change.timeMillis(),
                delta == null ? metadata : metadata.applyDelta(delta),
                change.changedRecords(),
                change.deletedRecords());
        DivergedStateException.verifyChecksum(
                "the state after sequence=" + change.sequence(), result.getChecksum(), change.checksum());
        return delta == null
                ? result
                : result.withHistory(history.appendVersion(delta.version(), change.versionChecksum()));
    }

    /** Compares every record. */
    public StateChange computeChangeFrom(ControllerState base) {
        return new StateChange(
                base.sequence,
                base.getChecksum(),
                sequence,
                getChecksum(),
                timeMillis,
                metadata.getVersion() == base.metadata.getVersion() ? null : metadata.computeDeltaFrom(base.metadata),
                history.getLastChecksum(),
                records.values().stream()
                        .filter(record -> !record.equals(base.records.get(record.key())))
                        .toList(),
                base.records.keySet().stream()
                        .filter(key -> !records.containsKey(key))
                        .toList());
    }

    public void writeSnapshot(WireWriter writer) {
        history.writeTo(computeChangeFrom(EMPTY).writeTo(writer));
    }

    public static ControllerState readSnapshot(WireReader reader) {
        return EMPTY.applyChange(StateChange.readFrom(reader)).withHistory(VersionHistory.readFrom(reader));
    }

    /** Returns the next change. {@code updatedMetadata} is the result of {@code delta}. Unchanged records are omitted. */
    StateChange createChange(
            long nowMillis,
            ClusterMetadata updatedMetadata,
            @Nullable MetadataDelta delta,
            List<StateRecord> writtenRecords,
            List<EntryKey> removedKeys) {
        List<StateRecord> changed = writtenRecords.stream()
                .filter(record -> !record.equals(records.get(record.key())))
                .toList();
        List<EntryKey> deleted =
                removedKeys.stream().filter(records::containsKey).toList();
        long checksum = updateRecords(sequence + 1, nowMillis, updatedMetadata, changed, deleted)
                .getChecksum();
        int versionChecksum = delta == null ? history.getLastChecksum() : Long.hashCode(checksum);
        return new StateChange(
                sequence, getChecksum(), sequence + 1, checksum, nowMillis, delta, versionChecksum, changed, deleted);
    }

    Collection<StateRecord> getRecords() {
        return records.values();
    }

    private ControllerState updateRecords(
            long newSequence,
            long newTimeMillis,
            ClusterMetadata newMetadata,
            List<StateRecord> changed,
            List<EntryKey> deleted) {
        TreePMap<EntryKey, StateRecord> map = records;
        var checksum = new RecordChecksum(recordChecksum);
        for (EntryKey key : deleted) {
            checksum.replaceRecord(map.get(key), null, StateRecord::writeTo);
            map = map.minus(key);
        }
        for (StateRecord record : changed) {
            checksum.replaceRecord(map.get(record.key()), record, StateRecord::writeTo);
            map = map.plus(record.key(), record);
        }
        return new ControllerState(newSequence, newTimeMillis, newMetadata, map, checksum.getValue(), history);
    }

    private ControllerState withHistory(VersionHistory newHistory) {
        return new ControllerState(sequence, timeMillis, metadata, records, recordChecksum, newHistory);
    }
}
