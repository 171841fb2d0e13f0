package io.seqstore.search.index.build;

import static io.seqstore.search.index.build.ArrayPool.HEADER_LENGTH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.apache.lucene.util.RamUsageEstimator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BuildBuffersTest {
    private static final int MEMORY_LIMIT_BYTES = 4 << 20;

    private final BuildBuffers buffers = BuildBuffers.acquireBuffers(MEMORY_LIMIT_BYTES);

    /** Other tests may have left free arrays, which an acquisition would reuse. */
    @BeforeEach
    void dropFreeArrays() {
        buffers.trimFreeArrays(0);
    }

    @AfterEach
    void releaseBuffers() {
        buffers.releaseAll();
    }

    @Test
    void dropsOutgrownArraysBeforeAnAllocationExceedsTheMemoryLimit() {
        byte[] array = buffers.bytes.acquireArray(0);
        while (array.length < MEMORY_LIMIT_BYTES / 2 - HEADER_LENGTH) {
            array = buffers.bytes.growArray(array, array.length + 1);
        }

        buffers.longs.acquireArray(MEMORY_LIMIT_BYTES / 4 / Long.BYTES - HEADER_LENGTH);

        assertThat(buffers.getUsedBytes()).isEqualTo(MEMORY_LIMIT_BYTES * 3L / 4);
        assertThat(buffers.getFreeBytes()).isLessThanOrEqualTo(MEMORY_LIMIT_BYTES / 4);
    }

    @Test
    void keepsFreeArraysWithinTheMemoryLimit() {
        byte[] array = buffers.bytes.acquireArray(MEMORY_LIMIT_BYTES / 2 - HEADER_LENGTH);
        buffers.bytes.releaseArray(array);

        buffers.longs.acquireArray(MEMORY_LIMIT_BYTES / 2 / Long.BYTES - HEADER_LENGTH);

        assertThat(buffers.bytes.acquireArray(array.length)).isSameAs(array);
    }

    @Test
    void aLargeArrayFitsAHeapRegionWithItsHeader() {
        int regionBytes = 1 << 20;
        int length = buffers.bytes.acquireArray(regionBytes / 2 + 1).length;

        assertThat(length + RamUsageEstimator.NUM_BYTES_ARRAY_HEADER).isLessThanOrEqualTo(regionBytes);
        assertThat(buffers.bytes.acquireArray(length + 1)).hasSizeGreaterThan(length);
    }

    /** A view can retain a written tail for long, and only its collected arrays are counted. */
    @Test
    void aWrittenTailKeepsOnlyItsCapturedArrays() throws IOException {
        SegmentBuilder builder = SegmentBuilder.createReadable(64 << 20);
        long capturedBytes;
        try (builder) {
            DocumentSink.BytesConsumer texts = builder.getBytesConsumer(MappedFields.createTextField("message", true));
            for (int number = 0; number < 10_000; number++) {
                byte[] text = ("token" + number).getBytes(UTF_8);
                texts.accept(Arrays.copyOf(text, text.length + DocumentSink.PADDING_BYTES), 0, text.length);
                builder.finishDocument();
            }
            var _ = builder.captureFields();
            capturedBytes = builder.getUsedBytes();
            builder.writeFields(new SegmentWriter(OutputStream.nullOutputStream()));
        }
        assertThat(builder.getUsedBytes() + builder.buffers.getFreeBytes()).isLessThanOrEqualTo(capturedBytes);
    }
}
