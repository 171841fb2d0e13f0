package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** A callback that sleeps past a limit stands for a pause of the process. */
class CpuBudgetTest {
    private final AtomicBoolean hasPaused = new AtomicBoolean();

    @Test
    void completesAPatternAcrossAPause() {
        String result = new BoundedRegex("a")
                .replaceMatches(
                        "a-a",
                        (output, _) -> {
                            pauseOnce(Duration.ofMillis(1100));
                            output.append('b');
                        },
                        _ -> {});

        assertThat(result).isEqualTo("b-b");
        assertThat(hasPaused).isTrue();
    }

    @Test
    void completesAScriptAcrossAPause() throws IOException {
        ObjectNode source = runProcessor(
                "{'script':{'source':'def l = []; for (int i = 0; i < 10000; i++) { l.add(i) } ctx.n = l.size()'}}",
                _ -> pauseOnce(Duration.ofMillis(1100)));

        assertThat(source.path("n").asInt()).isEqualTo(10_000);
        assertThat(hasPaused).isTrue();
    }

    @Test
    void completesAForEachAcrossAPause() throws IOException {
        ObjectNode source = runProcessor(
                "{'foreach':{'field':'a','processor':{'split':{'field':'_ingest._value','separator':'-'}}}}",
                _ -> pauseOnce(Duration.ofMillis(2100)));

        assertThat(source.path("a").toString()).isEqualTo("[[\"x\",\"y\"],[\"z\"]]");
        assertThat(hasPaused).isTrue();
    }

    @Test
    void interruptsAPatternOnAVirtualThread() {
        CompletableFuture<?> match = CompletableFuture.runAsync(
                () -> new BoundedRegex("^(a|aa|(?=a)a)+\\1$").findCaptures("a".repeat(200) + "!", _ -> {}),
                Thread::startVirtualThread);

        assertThatThrownBy(match::join).hasRootCauseMessage("a pattern was interrupted after 1000 ms of CPU time");
    }

    private void pauseOnce(Duration duration) {
        if (!hasPaused.getAndSet(true)) {
            try {
                Thread.sleep(duration);
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
        }
    }

    private static ObjectNode runProcessor(String processor, LongConsumer scratchReserver) throws IOException {
        ObjectNode source = Json.MAPPER.createObjectNode();
        source.putArray("a").add("x-y").add("z");
        new Pipeline(Json.MAPPER.readTree(("{'processors':[" + processor + "]}").replace('\'', '"')))
                .processDocument(
                        "test",
                        new IngestDocument(source, "logs", null, null, Instant.EPOCH, 1 << 20, scratchReserver));
        return source;
    }
}
