package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RegexMemoryTest {
    private final Pipeline pipeline = new Pipeline(Json.MAPPER.valueToTree(Map.of(
            "processors", List.of(Map.of("grok", Map.of("field", "line", "patterns", List.of(".*")))),
            "on_failure", List.of(Map.of("set", Map.of("field", "isUnparsed", "value", true))))));

    @Test
    void passesOverloadToTheClientInsteadOfTheFailureHandler() {
        StoreException overload = StoreException.ofOverload("no memory");

        assertThatThrownBy(() -> pipeline.processDocument("test", createDocument(overload)))
                .isSameAs(overload);
    }

    @Test
    void handlesALineThatNeverFitsAsAFailure() {
        IngestDocument document = createDocument(new StoreException(413, "content_too_long_exception", "too long"));

        pipeline.processDocument("test", document);

        assertThat(document.getSource().has("isUnparsed")).isTrue();
    }

    @Test
    void refusesGroupsThatOverflowTheStack() {
        assertThatThrownBy(() -> new BoundedRegex("(".repeat(90_000) + ")".repeat(90_000)))
                .isInstanceOf(StoreException.class);
    }

    @Test
    void reservesTheBacktrackingStackAsItGrows() {
        AtomicLong reservedBytes = new AtomicLong();

        List<BoundedRegex.Capture> captures = new BoundedRegex("(?=.*)".repeat(10) + "(?<first>.)")
                .findCaptures("a".repeat(10_000), byteCount -> reservedBytes.accumulateAndGet(byteCount, Math::max));

        assertThat(captures).containsExactly(new BoundedRegex.Capture("first", "a"));
        assertThat(reservedBytes.get() / BoundedRegex.SCRATCH_BYTES_PER_CHARACTER)
                .isBetween(100_000L, 200_000L);
    }

    @Test
    void boundsTheBacktrackingStack() {
        assertThatThrownBy(() -> new BoundedRegex("(?=.*)".repeat(700)).findCaptures("a".repeat(10_000), _ -> {}))
                .hasMessageContaining("backtracking entries");
    }

    @Test
    void reservesOverlappingCaptures() {
        AtomicLong reservedBytes = new AtomicLong();

        new BoundedRegex("(?<g>".repeat(100) + ".*" + ")".repeat(100))
                .findCaptures("a".repeat(10_000), byteCount -> reservedBytes.accumulateAndGet(byteCount, Math::max));

        assertThat(reservedBytes.get()).isGreaterThan(100 * 10_000L * Character.BYTES);
    }

    private static IngestDocument createDocument(StoreException reservationFailure) {
        return new IngestDocument(
                Json.MAPPER.createObjectNode().put("line", "text"), "logs", null, null, Instant.EPOCH, 1000, _ -> {
                    throw reservationFailure;
                });
    }
}
