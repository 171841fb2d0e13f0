package io.seqstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.client.generator.DocumentShape;
import io.seqstore.client.generator.LogGenerator;
import io.seqstore.common.Json;
import io.seqstore.common.batch.SourceBlocks;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class GeneratedLogsTest {
    @Test
    void documentsAreValidAndReproducible() throws IOException {
        for (DocumentShape shape : DocumentShape.values()) {
            LogGenerator generator = new LogGenerator(1, shape);
            for (long number = 0; number < 200; number++) {
                JsonNode document = Json.MAPPER.readTree(generator.getDocument(number));
                assertThat(document.at("/trace/id").asText()).isEqualTo(generator.getTraceId(number));
                assertThat(document.at("/log/level").asText())
                        .isEqualTo(LogGenerator.LEVELS.get(generator.getLevelIndex(number)));
            }
            assertThat(generator.getDocument(7))
                    .isEqualTo(new LogGenerator(1, shape).getDocument(7))
                    .isNotEqualTo(new LogGenerator(2, shape).getDocument(7));
        }
    }

    /** Documents built from real system logs average 501 bytes and compress to 110. Generated ones must be no easier. */
    @Test
    void referenceDocumentsAreAsHardToCompressAsRealLogs() {
        LogGenerator generator = new LogGenerator(1, DocumentShape.REFERENCE);
        SourceBlocks.Builder builder = new SourceBlocks.Builder();
        for (long number = 0; number < 10_000; number++) {
            byte[] source = generator.getDocument(number).getBytes(UTF_8);
            builder.addSource(source, 0, source.length);
        }
        SourceBlocks blocks = builder.build();
        assertThat(blocks.getRawBytes() / 10_000).isBetween(503L, 530L);
        assertThat(blocks.getStoredBytes() / 10_000).isGreaterThanOrEqualTo(110);
    }
}
