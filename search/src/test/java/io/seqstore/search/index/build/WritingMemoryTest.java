package io.seqstore.search.index.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writing a text without templates takes several times the memory of collecting it. */
class WritingMemoryTest {
    private static final int MEMORY_LIMIT_BYTES = 16 << 20;
    private static final int TOKENS_PER_DOCUMENT = 1000;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {10_000, Integer.MAX_VALUE})
    void reservesTheArraysThatWritingATailUses(int vocabularySize) throws IOException {
        try (SegmentBuilder builder = SegmentBuilder.createReadable(MEMORY_LIMIT_BYTES)) {
            addDocuments(builder, 100, vocabularySize);
            var _ = builder.captureFields();

            long reservedBytes = builder.limitMemoryForWriting();
            builder.buffers.overflowHandler = () -> {
                throw new AssertionError("writing exceeds reservedBytes=" + reservedBytes);
            };
            builder.writeFields(new SegmentWriter(OutputStream.nullOutputStream()));

            assertThat(reservedBytes).isLessThan(MEMORY_LIMIT_BYTES);
            assertThat(builder.getUsedBytes() + builder.buffers.getFreeBytes())
                    .isBetween(reservedBytes / 2, reservedBytes);
        }
    }

    @Test
    void stopsTakingDistinctTokensWhileTheirWritingFits() throws IOException {
        try (SegmentBuilder builder = SegmentBuilder.createReadable(MEMORY_LIMIT_BYTES)) {
            while (builder.getMaxNextSourceBytes() > 0) {
                addDocuments(builder, 1, Integer.MAX_VALUE);
            }
            builder.buffers.setMemoryLimit(Long.MAX_VALUE);
            builder.writeFields(new SegmentWriter(OutputStream.nullOutputStream()));

            // The pools have kept every array, including the outgrown ones.
            assertThat(builder.getUsedBytes() + builder.buffers.getFreeBytes()).isLessThan(2L * MEMORY_LIMIT_BYTES);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTheLockOnlyToExceedItsLimit(boolean exceedsLimit) throws Exception {
        FutureTask<Boolean> write = new FutureTask<>(() -> {
            try (SegmentBuilder builder = SegmentBuilder.createReadable(MEMORY_LIMIT_BYTES)) {
                addDocuments(builder, exceedsLimit ? 300 : 100, Integer.MAX_VALUE);
                builder.writeFieldsWithinLimit(new SegmentWriter(OutputStream.nullOutputStream()));
                return SegmentBuilder.LARGE_DOCUMENT_LOCK.isHeldByCurrentThread();
            }
        });
        SegmentBuilder.LARGE_DOCUMENT_LOCK.lock();
        try {
            Thread writer = Thread.ofPlatform().start(write);
            while (!SegmentBuilder.LARGE_DOCUMENT_LOCK.hasQueuedThread(writer) && !write.isDone()) {
                Thread.onSpinWait();
            }
            assertThat(write.isDone()).isNotEqualTo(exceedsLimit);
        } finally {
            SegmentBuilder.LARGE_DOCUMENT_LOCK.unlock();
        }
        assertThat(write.get()).as("holds the lock after writing").isFalse();
    }

    private void addDocuments(SegmentBuilder builder, int documentCount, int vocabularySize) {
        DocumentSink.BytesConsumer texts = builder.getBytesConsumer(MappedFields.createTextField("message", true));
        for (int number = 0; number < documentCount; number++) {
            byte[] text = random.ints(TOKENS_PER_DOCUMENT, 0, vocabularySize)
                    .mapToObj(token -> Integer.toString(token, Character.MAX_RADIX))
                    .collect(Collectors.joining(" "))
                    .getBytes(UTF_8);
            texts.accept(Arrays.copyOf(text, text.length + DocumentSink.PADDING_BYTES), 0, text.length);
            builder.finishDocument();
        }
    }
}
