package io.seqstore.common.column;

import io.seqstore.common.batch.SourceBlocks;
import org.jspecify.annotations.Nullable;

/**
 * Validates the documents of a bulk body exactly as {@link JsonValidator} does, and splits them in the same scan. A fragment is
 * learned only from a document that the validator has accepted, and the validator reports every error. Not thread-safe.
 */
public final class LineSplitter {
    // A value takes 4 to 12 bytes, so these keep the result within the memory that a request reserves for its encoding.
    private static final int MAX_SPLIT_BYTES = 16 << 20;
    private static final int MIN_BYTES_PER_VALUE = 12;

    private final byte[] bytes;
    private final int splitEnd;
    private final int expectedBytes;
    private final JsonValidator validator;
    private final @Nullable FragmentMatcher matcher;
    private boolean isSplitting;

    /** Documents in the last {@link ByteStrings#PADDING_BYTES} of the array are not split. */
    public LineSplitter(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        validator = new JsonValidator(bytes, end, /* isLineDelimited= */ true);
        splitEnd = Math.min(end, bytes.length - ByteStrings.PADDING_BYTES);
        expectedBytes = Math.min(splitEnd - start, MAX_SPLIT_BYTES);
        isSplitting = expectedBytes >= SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES;
        matcher = isSplitting
                ? new FragmentMatcher(/* isLineDelimited= */ true, expectedBytes, expectedBytes / MIN_BYTES_PER_VALUE)
                : null;
    }

    /** See {@link JsonValidator#skipByteOrderMark}. */
    public int skipByteOrderMark(int position) {
        return validator.skipByteOrderMark(position);
    }

    /** See {@link JsonValidator#validateDocument}. Calls have ascending {@code start}. */
    public int validateDocument(int start) {
        if (!isSplitting || matcher == null || start >= splitEnd) {
            return validator.validateDocument(start);
        }
        int sourceEnd = matcher.addDocument(bytes, start, splitEnd, /* isNewFragmentPermitted= */ false);
        // The line may continue after splitEnd.
        if (sourceEnd >= 0 && sourceEnd + 1 < splitEnd) {
            return bytes[sourceEnd] == '\r' ? sourceEnd + 1 : sourceEnd;
        }
        isSplitting = matcher.hasRepeatedFields(expectedBytes);
        int lineEnd = validator.validateDocument(start);
        if (sourceEnd == FragmentMatcher.NEW_FRAGMENT && lineEnd - start <= SplitSources.MAX_SOURCE_BYTES) {
            sourceEnd = matcher.addDocument(bytes, start, splitEnd, /* isNewFragmentPermitted= */ true);
        }
        // A valid document that could not be split has exceeded a limit.
        isSplitting &= sourceEnd != FragmentMatcher.INVALID;
        return lineEnd;
    }

    /** Returns the documents that were split, or null if there are none. */
    public @Nullable SplitSources build() {
        return matcher == null || matcher.getRowCount() == 0 ? null : matcher.build();
    }
}
