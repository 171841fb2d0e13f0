package io.seqstore.controller.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.MetadataPoll;
import org.junit.jupiter.api.Test;

class MetadataPublisherTest {
    @Test
    void failsThePollThatADelayedPollReplaces() {
        var publisher = new MetadataPublisher();
        var node = new NodeAddress("node-1", new Endpoint("node-1.invalid", 1));
        var current = publisher.handlePoll(node, new MetadataPoll(ClusterWitness.NONE, 0, 0), 0);

        var delayed = publisher.handlePoll(node, new MetadataPoll(ClusterWitness.NONE, 30, 7), 1);

        assertThat(current).isCompletedExceptionally();
        assertThat(StoreException.from(current.exceptionNow()).getStatus()).isEqualTo(503);
        assertThat(delayed).isNotDone();
    }
}
