package io.seqstore.search.index.format;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The run starts that the columns of a segment have written, by block number. Fields that change together, such as those
 * of a pod, refer to one copy.
 */
final class RunStarts {
    private static final int MAX_BITMAPS_PER_BLOCK = 8;

    /** The bits of one block, and its offset in the file. The first value starts a run, but has no bit. */
    static final class Bitmap {
        final long[] words;
        final int runCount;
        final int offset;

        Bitmap(long[] words, int runCount, int offset) {
            this.words = words;
            this.runCount = runCount;
            this.offset = offset;
        }
    }

    private final List<Deque<Bitmap>> bitmapsByBlock = new ArrayList<>();

    /** Returns the bitmap with the fewest runs, and at most {@code maxRunCount}, that has every bit of {@code words}. */
    @Nullable
    Bitmap findSuperset(int block, long[] words, int maxRunCount) {
        Bitmap best = null;
        for (Bitmap bitmap : getBitmaps(block)) {
            if (bitmap.runCount <= (best == null ? maxRunCount : best.runCount) && containsAll(bitmap.words, words)) {
                best = bitmap;
            }
        }
        return best;
    }

    void addBitmap(int block, Bitmap bitmap) {
        if (getBitmaps(block).size() == MAX_BITMAPS_PER_BLOCK) {
            getBitmaps(block).removeFirst();
        }
        getBitmaps(block).addLast(bitmap);
    }

    private Deque<Bitmap> getBitmaps(int block) {
        while (bitmapsByBlock.size() <= block) {
            bitmapsByBlock.add(new ArrayDeque<>(1));
        }
        return bitmapsByBlock.get(block);
    }

    private static boolean containsAll(long[] superset, long[] words) {
        long missing = superset.length ^ words.length;
        for (int index = 0; index < words.length && missing == 0; index++) {
            missing = words[index] & ~superset[index];
        }
        return missing == 0;
    }
}
