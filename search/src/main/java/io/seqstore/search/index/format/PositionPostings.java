package io.seqstore.search.index.format;

import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Postings without offsets and payloads. */
public abstract class PositionPostings extends ImpactsEnum {
    @Override
    public final int startOffset() {
        return -1;
    }

    @Override
    public final int endOffset() {
        return -1;
    }

    @Override
    public final @Nullable BytesRef getPayload() {
        return null;
    }
}
