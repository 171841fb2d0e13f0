package io.seqstore.common.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The totals that {@link ClusterMetadata} maintains per delta. */
class SharedMappingTest {
    private static final IndexSettings SETTINGS = IndexSettings.parse(Map.of());

    @Test
    void countsAMappingOnce() {
        var mapping = MappingVersion.of("x".repeat(312_000), SETTINGS);
        List<IndexMetadata> indices = LongStream.range(0, 60_000)
                .mapToObj(id -> new IndexMetadata(id, "index-" + id, 0, SETTINGS, List.of(mapping)))
                .toList();
        ClusterMetadata metadata = applyChanges(ClusterMetadata.EMPTY, indices, List.of(), 3);

        WireWriter writer = new WireWriter();
        metadata.computeDeltaFrom(ClusterMetadata.EMPTY).writeTo(writer);

        assertThat(metadata.getRepeatedMappingBytes()).isZero();
        assertThat(metadata.getEncodedBytes()).isBetween(312_000L, 3_000_000L);
        assertThat(writer.getLength()).isLessThanOrEqualTo(metadata.estimateEncodedBytes());
        assertThat(ClusterMetadata.EMPTY
                        .applyDelta(MetadataDelta.readFrom(new WireReader(writer.toByteArray())))
                        .getChecksum())
                .isEqualTo(metadata.getChecksum());
    }

    @Test
    void checksumCoversTheMapping() {
        assertThat(applyChanges(ClusterMetadata.EMPTY, List.of(createIndex(1, "{\"a\":1}")), List.of(), 3)
                        .getChecksum())
                .isNotEqualTo(applyChanges(ClusterMetadata.EMPTY, List.of(createIndex(1, "{\"a\":2}")), List.of(), 3)
                        .getChecksum());
    }

    @Test
    void totalsDependOnlyOnTheContentAtEveryLevel() {
        Random random = new Random(1);
        ClusterMetadata metadata = ClusterMetadata.EMPTY;
        for (int step = 0; step < 600; step++) {
            IndexMetadata changed = createIndex(random.nextInt(12), "m".repeat(100 * (1 + random.nextInt(5))));
            metadata = applyChanges(metadata, List.of(changed), List.of(random.nextLong(12)), 1 + step / 200);

            ClusterMetadata loaded = ClusterMetadata.EMPTY.applyDelta(metadata.computeDeltaFrom(ClusterMetadata.EMPTY));
            assertThat(listTotals(metadata)).isEqualTo(listTotals(loaded));
            assertThat(metadata.getCopyCount())
                    .isEqualTo(3L * metadata.getIndices().size());
            assertThat(metadata.getJsonLength("feature_level")).isOne();
        }
    }

    private static List<Long> listTotals(ClusterMetadata metadata) {
        return List.of(metadata.getChecksum(), metadata.getEncodedBytes(), metadata.getRepeatedMappingBytes());
    }

    private static IndexMetadata createIndex(long indexId, String mappingJson) {
        return new IndexMetadata(
                indexId, "index-" + indexId, 0, SETTINGS, List.of(MappingVersion.of(mappingJson, SETTINGS)));
    }

    private static ClusterMetadata applyChanges(
            ClusterMetadata base, List<IndexMetadata> indices, List<Long> deletedIds, int featureLevel) {
        long version = base.getVersion() + 1;
        return base.applyDelta(new MetadataDelta(
                base.getVersion(),
                version,
                "uuid",
                List.of(),
                List.of(),
                indices,
                deletedIds,
                List.of(),
                List.of(FeatureLevels.createEntry(featureLevel, version)),
                List.of()));
    }
}
