package io.seqstore.node.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MappingHistoryTest {
    @Test
    void delayedRestoreKeepsTheMappingOfACompleteIndex() {
        assertThat(planVersions(Map.of(IndexSettings.RESTORE_SOURCE_KEY, "uuid/logs")))
                .isNotEmpty();
        assertThat(planVersions(Map.of())).isEmpty();
    }

    private static List<MetadataChange> planVersions(Map<String, String> targetSettings) {
        var source = new Snapshot.Index("logs", 1, Map.of(), "{\"dynamic\":false}", List.of("{}"), List.of());
        var target = new IndexMetadata(
                2,
                "logs",
                0,
                IndexSettings.parse(targetSettings),
                List.of(new MappingVersion("{\"dynamic\":\"strict\"}", 1000)));
        ClusterMetadata metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", List.of(), List.of(), List.of(target), List.of(), List.of(), List.of(), List.of()));
        return MappingHistory.planNextVersions(source, metadata, target.indexId());
    }
}
