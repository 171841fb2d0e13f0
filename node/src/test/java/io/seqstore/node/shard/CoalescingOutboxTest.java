package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.health.NodePressure;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.transport.Lane;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoalescingOutboxTest {
    private record Frame(String nodeName, List<ShardMessage> messages) {}

    private final List<Frame> frames = new ArrayList<>();
    private long nowMillis;
    private final CoalescingOutbox outbox =
            new CoalescingOutbox(this::recordFrame, () -> NodePressure.NONE, () -> nowMillis);

    @Test
    void lazyMessagesShareTheNextFrameToTheirNodeInOrder() {
        outbox.sendMessageLazily("a", createMessage(1));
        outbox.sendMessageLazily("b", createMessage(2));
        runTick();
        assertThat(frames).isEmpty();

        outbox.sendMessage("a", createMessage(3));
        outbox.sendMessageLazily("a", createMessage(4));
        outbox.flushFrames();
        assertThat(frames)
                .containsExactly(new Frame("a", List.of(createMessage(1), createMessage(3), createMessage(4))));
    }

    @Test
    void laterLazyMessagesDoNotExtendTheDeadline() {
        outbox.sendMessageLazily("a", createMessage(1));
        nowMillis = 100;
        outbox.sendMessageLazily("a", createMessage(2));
        outbox.sendMessageLazily("b", createMessage(3));

        nowMillis = Timeouts.LAZY_SEND_MILLIS;
        runTick();
        assertThat(frames).containsExactly(new Frame("a", List.of(createMessage(1), createMessage(2))));

        nowMillis += 100;
        runTick();
        assertThat(frames).hasSize(2).endsWith(new Frame("b", List.of(createMessage(3))));
    }

    private void runTick() {
        outbox.releaseDueMessages();
        outbox.flushFrames();
    }

    private static ShardMessage createMessage(int shardNumber) {
        return new ShardMessage(new ShardId(1, shardNumber), 1, 1, 1, new ToReplica.Checkpoint(7, 0));
    }

    private void recordFrame(String nodeName, Lane lane, WireWriter frame) {
        assertThat(lane).isEqualTo(Lane.DATA);
        WireReader reader = new WireReader(frame.toByteArray());
        assertThat(NodePressure.readFrom(reader)).isEqualTo(NodePressure.NONE);
        List<ShardMessage> messages = new ArrayList<>();
        while (reader.hasRemaining()) {
            messages.add(ShardMessage.readFrom(reader));
        }
        frames.add(new Frame(nodeName, messages));
    }
}
