package io.seqstore.search.index;

import io.seqstore.common.DiskBudget;
import io.seqstore.common.MappingBudget;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * What a {@link ShardIndex} may use.
 *
 * @param bufferBytes the heap for one segment under construction
 * @param helpers runs parts of a large backlog in parallel; the caller itself runs each part that has not started
 * @param retainedTailBytes receives each change of the heap that open views retain for tails that have been replaced
 * @param buildMemory is shared by the indices of a node
 * @param dataDirectory takes the files that searches derive after the index is closed
 */
public record IndexResources(
        long bufferBytes,
        Executor helpers,
        LongConsumer retainedTailBytes,
        BuildMemory buildMemory,
        DiskBudget diskBudget,
        MappingBudget mappingBudget,
        Path dataDirectory) {
    private static final long MAX_SEGMENT_BYTES = 256 << 20;

    public IndexResources(long bufferBytes, Executor helpers) {
        this(bufferBytes, helpers, _ -> {}, new BuildMemory(Long.MAX_VALUE));
    }

    public IndexResources(long bufferBytes, Executor helpers, LongConsumer retainedTailBytes, BuildMemory buildMemory) {
        this(
                bufferBytes,
                helpers,
                retainedTailBytes,
                buildMemory,
                DiskBudget.createUnlimited(),
                MappingBudget.PROCESS,
                Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** Returns the size limit of a merged segment. A merge needs a fraction of that size as heap. */
    long getMaxSegmentBytes() {
        return Math.min(MAX_SEGMENT_BYTES, 4 * bufferBytes);
    }
}
