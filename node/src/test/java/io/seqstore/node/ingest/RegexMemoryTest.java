package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegexMemoryTest {
    private final Pipeline pipeline = new Pipeline(Json.MAPPER.valueToTree(Map.of(
            "processors", List.of(Map.of("grok", Map.of("field", "line", "patterns", List.of(".*")))),
            "on_failure", List.of(Map.of("set", Map.of("field", "isUnparsed", "value", true))))));

    @Test
    void passesOverloadToTheClientInsteadOfTheFailureHandler() {
        StoreException overload = StoreException.ofOverload("no memory");

        assertThatThrownBy(() -> pipeline.processDocument(createDocument(overload)))
                .isSameAs(overload);
    }

    @Test
    void handlesALineThatNeverFitsAsAFailure() {
        IngestDocument document = createDocument(new StoreException(413, "content_too_long_exception", "too long"));

        pipeline.processDocument(document);

        assertThat(document.getSource().has("isUnparsed")).isTrue();
    }

    @Test
    void refusesGroupsThatOverflowTheStack() {
        assertThatThrownBy(() -> new BoundedRegex("(".repeat(90_000) + ")".repeat(90_000)))
                .isInstanceOf(StoreException.class);
    }

    private static IngestDocument createDocument(StoreException reservationFailure) {
        return new IngestDocument(
                Json.MAPPER.createObjectNode().put("line", "text"), "logs", null, null, Instant.EPOCH, 1000, _ -> {
                    throw reservationFailure;
                });
    }
}
