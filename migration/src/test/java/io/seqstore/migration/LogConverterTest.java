package io.seqstore.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireReader;
import io.seqstore.migration.v1.ReplicatedState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class LogConverterTest {
    /**
     * The classes of commit 8bc1a31 wrote the fixture: 3,000 random entries with every kind of command on 20 nodes, each
     * followed by a snapshot that is empty except after every 200th.
     */
    @Test
    void reachesEveryStateThatTheReleaseReached() throws Exception {
        WireReader log;
        try (var input = new GZIPInputStream(getClass().getResourceAsStream("/commands-0.1.0.gz"))) {
            log = new WireReader(input.readAllBytes());
        }
        var fromStart = new ReplicatedState();
        var converter = new LogConverter(fromStart);
        var fromSnapshot = new ReplicatedState();
        int snapshotCount = 0;
        while (log.hasRemaining()) {
            byte[] entry = log.readByteArray();
            converter.convertCommands(entry);
            fromSnapshot.applyEntry(entry);
            byte[] snapshot = log.readByteArray();
            if (snapshot.length > 0) {
                var expected = new ReplicatedState(new WireReader(snapshot));
                assertThat(listParts(fromStart)).isEqualTo(listParts(expected));
                assertThat(listParts(fromSnapshot)).isEqualTo(listParts(expected));
                assertThat(converter.encodeState()).isEqualTo(new LogConverter(expected).encodeState());
                fromSnapshot = expected;
                snapshotCount++;
            }
        }
        assertThat(snapshotCount).isEqualTo(15);
    }

    private static List<Object> listParts(ReplicatedState state) {
        Map<Object, Boolean> pendingShards = new TreeMap<>();
        state.visitPendingShards(pendingShards::put);
        return List.of(
                state.exportMetadata(),
                state.getVersionChecksum(),
                state.getTimeMillis(),
                List.of(state.getLastIncarnation(), state.getLastCopyId(), state.getLastIndexId()),
                List.copyOf(state.getRegistrations()),
                pendingShards);
    }
}
