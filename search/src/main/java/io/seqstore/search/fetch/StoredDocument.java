package io.seqstore.search.fetch;

import io.seqstore.common.batch.Operation;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A hit's operation and source, read from the copy's history by sequence number. */
public record StoredDocument(Operation operation, long term, byte[] source) {
    private static final int MAX_CHUNK_SIZE = 1024;

    /**
     * Returns the documents of a non-empty prefix of {@code seqNos} from the index {@code start} to before {@code end}. The loader
     * selects the prefix, since only it can bound the bytes of the sources.
     */
    public static List<StoredDocument> loadChunk(
            Function<long[], List<StoredDocument>> loader, long[] seqNos, int start, int end) {
        return loader.apply(Arrays.copyOfRange(seqNos, start, Math.min(end, start + MAX_CHUNK_SIZE)));
    }
}
