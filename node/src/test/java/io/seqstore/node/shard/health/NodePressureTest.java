package io.seqstore.node.shard.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.health.NodeLoad;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodePressureTest {
    @Test
    void keepsEachFlagAndHasItsNodePolled() {
        for (NodeLoad load : List.of(
                new NodeLoad(7, true, false, false),
                new NodeLoad(7, false, true, false),
                new NodeLoad(7, false, false, true))) {
            NodePressure pressure = new NodePressure(7, null, load, 250);
            assertThat(NodePressure.readFrom(pressure.writeTo(new WireWriter()).toReader()))
                    .isEqualTo(pressure);
            assertThat(pressure.isElevated()).isTrue();
        }
    }

    @Test
    void exchangesStarvationWithRelease030() {
        WireWriter oldFrame = new WireWriter();
        oldFrame.writeRecord(
                fields -> fields.writeVarInt(7).writeOptionalString(null).writeBoolean(true));
        assertThat(NodePressure.readFrom(oldFrame.toReader()).load()).isEqualTo(new NodeLoad(7, true, false, false));

        WireWriter newFrame =
                new NodePressure(7, null, new NodeLoad(7, false, true, false), 0).writeTo(new WireWriter());
        List<Object> oldFields = newFrame.toReader()
                .readRecord(fields ->
                        Arrays.asList(fields.readVarInt(), fields.readOptionalString(), fields.readBoolean()));
        assertThat(oldFields).containsExactly(7, null, true);
    }
}
