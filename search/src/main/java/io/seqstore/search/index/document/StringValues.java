package io.seqstore.search.index.document;

import org.jspecify.annotations.Nullable;

/**
 * The strings of one column. Value {@code i} is entry {@code ordinals[i]}, or entry {@code i} if there are no ordinals.
 *
 * @param bytes has {@link DocumentSink#PADDING_BYTES} after each entry
 * @param bounds the start and the end of each entry
 */
@SuppressWarnings("ArrayRecordComponent")
public record StringValues(byte[] bytes, int[] bounds, int @Nullable [] ordinals) {
    public int getEntryCount() {
        return bounds.length / 2;
    }

    public int getStart(int entry) {
        return bounds[2 * entry];
    }

    public int getLength(int entry) {
        return bounds[2 * entry + 1] - bounds[2 * entry];
    }
}
