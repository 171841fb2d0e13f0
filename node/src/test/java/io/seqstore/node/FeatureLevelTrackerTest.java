package io.seqstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.settings.Settings;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeatureLevelTrackerTest {
    /** The node was rolled back, and connected, just before the upgrade was finalized. */
    @Test
    void stopsANodeThatLearnsOfALevelThatItDoesNotSupport(@TempDir Path directory) throws IOException {
        int level = Release.CURRENT.maxFeatureLevel() + 1;
        Release next = new Release("99.0.0", level - 1, level);
        Endpoint endpoint = new Endpoint("peer", 1);
        var descriptor = new NodeDescriptor("peer", "rack", "host", endpoint, endpoint, true, true, next);
        ClusterMetadata metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0,
                1,
                "uuid",
                List.of(new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false)),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(FeatureLevels.createEntry(level, 1)),
                List.of()));
        List<Throwable> fatalFailures = new ArrayList<>();
        Settings settings = Settings.EMPTY.withValue("transport.port", 0).withValue("node.processors", 1);
        try (Transport transport = Transport.start(settings, null);
                var tracker = new FeatureLevelTracker(
                        new FeatureLevelFile(new LocalDisk(), directory, Release.CURRENT),
                        transport,
                        fatalFailures::add)) {
            tracker.observeMetadata(metadata);
        }
        assertThat(fatalFailures).hasSize(1);
        assertThat(fatalFailures.getFirst()).hasMessageContainingAll(Release.CURRENT.toString(), next.toString());
        assertThat(directory).isEmptyDirectory();
    }
}
