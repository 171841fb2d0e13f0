package io.seqstore.common.metadata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingCodecTest {
    private static final String SHARED_JSON = "{\"shared\":1}";

    /** Release 0.2.0 reads level 1, and would take a reference for an empty mapping. */
    @ParameterizedTest
    @CsvSource({"1, 6", "2, 1"})
    void encodesEqualMappingsOnceOnlyFromFeatureLevelTwo(int level, long expectedCount) {
        List<IndexMetadata> indices = LongStream.rangeClosed(1, 3)
                .mapToObj(id -> new IndexMetadata(
                        id,
                        "index-" + id,
                        0,
                        IndexSettings.parse(Map.of()),
                        List.of(
                                new MappingVersion("{\"own\":" + id + "}", 10),
                                new MappingVersion(SHARED_JSON, 10),
                                new MappingVersion(SHARED_JSON, 20))))
                .toList();
        ClusterMetadata metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0,
                1,
                "uuid",
                List.of(),
                List.of(),
                indices,
                List.of(),
                List.of(),
                List.of(FeatureLevels.createEntry(level, 1)),
                List.of()));

        WireWriter encoded = new WireWriter();
        metadata.computeDeltaFrom(ClusterMetadata.EMPTY).writeTo(encoded);

        assertThat(Pattern.compile(SHARED_JSON, Pattern.LITERAL)
                        .matcher(new String(encoded.toByteArray(), ISO_8859_1))
                        .results()
                        .count())
                .isEqualTo(expectedCount);
        ClusterMetadata decoded = ClusterMetadata.EMPTY.applyDelta(MetadataDelta.readFrom(encoded.toReader()));
        assertThat(decoded.getIndices()).containsExactlyElementsOf(indices);
        assertThat(decoded.getChecksum()).isEqualTo(metadata.getChecksum());
    }
}
