package io.seqstore.search.index.build;

import static org.assertj.core.api.Assertions.assertThat;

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
        while (array.length < MEMORY_LIMIT_BYTES / 2) {
            array = buffers.bytes.growArray(array, array.length + 1);
        }

        buffers.longs.acquireArray(MEMORY_LIMIT_BYTES / 4 / Long.BYTES);

        assertThat(buffers.getUsedBytes()).isEqualTo(MEMORY_LIMIT_BYTES * 3L / 4);
        assertThat(buffers.getFreeBytes()).isLessThanOrEqualTo(MEMORY_LIMIT_BYTES / 4);
    }

    @Test
    void keepsFreeArraysWithinTheMemoryLimit() {
        byte[] array = buffers.bytes.acquireArray(MEMORY_LIMIT_BYTES / 2);
        buffers.bytes.releaseArray(array);

        buffers.longs.acquireArray(MEMORY_LIMIT_BYTES / 2 / Long.BYTES);

        assertThat(buffers.bytes.acquireArray(array.length)).isSameAs(array);
    }
}
