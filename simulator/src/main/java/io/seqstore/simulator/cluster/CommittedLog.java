package io.seqstore.simulator.cluster;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.DivergedStateException;
import io.seqstore.controller.state.StateChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Records each entry that any controller applies, and compares every controller and node with the resulting states. */
final class CommittedLog {
    private final Scheduler scheduler;
    private final BiConsumer<ClusterMetadata, MetadataDelta> deltaListener;
    private final List<Entry> entries = new ArrayList<>(List.of(new Entry(new byte[0], ControllerState.EMPTY)));
    private final Map<Long, ClusterMetadata> metadataByVersion = new HashMap<>();

    private record Entry(byte[] payload, ControllerState result) {}

    /** {@code deltaListener} receives each committed delta once, with the metadata before it. */
    CommittedLog(Scheduler scheduler, BiConsumer<ClusterMetadata, MetadataDelta> deltaListener) {
        this.scheduler = scheduler;
        this.deltaListener = deltaListener;
    }

    ControllerState getState() {
        return entries.getLast().result;
    }

    long getLastIndex() {
        return entries.size() - 1L;
    }

    void recordEntry(long index, byte[] payload) {
        if (index <= getLastIndex()) {
            checkRule(
                    Arrays.equals(entries.get((int) index).payload, payload),
                    "a committed decision was replaced",
                    index);
            return;
        }
        checkRule(index == getLastIndex() + 1, "a controller skipped an entry", index);
        ControllerState previous = getState();
        StateChange change = payload.length == 0 ? null : StateChange.readFrom(new WireReader(payload));
        boolean current = change != null && change.baseChecksum() == previous.getChecksum();
        try {
            entries.add(new Entry(payload, change == null ? previous : previous.applyChange(change)));
        } catch (DivergedStateException | IllegalArgumentException failure) {
            checkRule(false, "a committed decision cannot be applied", index, failure);
        }
        checkRule(
                current || getState().equals(previous),
                "a decision was applied to a state that it was not planned from",
                index);
        MetadataDelta delta = change == null ? null : change.delta();
        if (current && delta != null) {
            metadataByVersion.put(delta.version(), getState().getMetadata());
            scheduler.traceEvent(
                    "commit", index, "version", delta.version(), delta.changedNodes(), delta.changedShards());
            deltaListener.accept(previous.getMetadata(), delta);
        }
    }

    void checkSnapshot(String controllerName, long index, byte[] snapshot) {
        WireWriter expected = new WireWriter();
        entries.get((int) index).result.writeSnapshot(expected);
        checkRule(
                Arrays.equals(expected.toByteArray(), snapshot),
                "controllers have different states at one index",
                controllerName,
                index);
    }

    void checkMetadata(String nodeName, ClusterMetadata metadata) {
        ClusterMetadata committed = metadataByVersion.get(metadata.getVersion());
        checkRule(
                committed != null && metadata.computeDeltaFrom(committed).equals(committed.computeDeltaFrom(committed)),
                "a node has metadata that was not committed",
                nodeName,
                metadata.getVersion());
    }
}
