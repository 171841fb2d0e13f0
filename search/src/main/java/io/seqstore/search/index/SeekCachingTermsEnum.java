package io.seqstore.search.index;

import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Answers a seek without moving if its target lies between the previous target and the term that this found. */
final class SeekCachingTermsEnum extends FilterLeafReader.FilterTermsEnum {
    private final BytesRefBuilder lastTarget = new BytesRefBuilder();

    /** Null if the cursor has moved since the seek to {@link #lastTarget}. Seeks by ordinal or state are not supported. */
    private @Nullable SeekStatus lastStatus;

    SeekCachingTermsEnum(TermsEnum terms) {
        super(terms);
    }

    @Override
    public SeekStatus seekCeil(BytesRef target) throws IOException {
        if (lastStatus != null && lastTarget.get().compareTo(target) <= 0) {
            if (lastStatus == SeekStatus.END) {
                return SeekStatus.END;
            }
            int order = target.compareTo(in.term());
            if (order <= 0) {
                return order == 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
            }
        }
        lastTarget.copyBytes(target);
        lastStatus = in.seekCeil(target);
        return lastStatus;
    }

    @Override
    public boolean seekExact(BytesRef target) throws IOException {
        return seekCeil(target) == SeekStatus.FOUND;
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        lastStatus = null;
        return in.next();
    }
}
