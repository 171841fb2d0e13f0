package io.seqstore.search.index;

import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** The terms of a cursor that start with a prefix, without it. It has no statistics, and one usable iterator at a time. */
final class UnprefixedTerms extends Terms {
    private final TermsEnum cursor;
    private final BytesRef prefix;

    UnprefixedTerms(TermsEnum cursor, BytesRef prefix) {
        this.cursor = cursor;
        this.prefix = prefix;
    }

    @Override
    public TermsEnum iterator() {
        return new FilterLeafReader.FilterTermsEnum(cursor) {
            private boolean isPositioned;

            @Override
            public SeekStatus seekCeil(BytesRef term) throws IOException {
                isPositioned = true;
                SeekStatus status = in.seekCeil(addPrefix(term));
                return status != SeekStatus.END && StringHelper.startsWith(in.term(), prefix) ? status : SeekStatus.END;
            }

            @Override
            public boolean seekExact(BytesRef term) throws IOException {
                isPositioned = true;
                return in.seekExact(addPrefix(term));
            }

            @Override
            public @Nullable BytesRef next() throws IOException {
                boolean hasTerm = isPositioned
                        ? in.next() != null && StringHelper.startsWith(in.term(), prefix)
                        : seekCeil(new BytesRef()) != SeekStatus.END;
                return hasTerm ? term() : null;
            }

            @Override
            public BytesRef term() throws IOException {
                BytesRef term = in.term();
                return new BytesRef(term.bytes, term.offset + prefix.length, term.length - prefix.length);
            }
        };
    }

    private BytesRef addPrefix(BytesRef term) {
        BytesRefBuilder prefixedTerm = new BytesRefBuilder();
        prefixedTerm.append(prefix);
        prefixedTerm.append(term);
        return prefixedTerm.get();
    }

    @Override
    public long size() {
        return -1;
    }

    @Override
    public long getSumTotalTermFreq() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getSumDocFreq() {
        throw new UnsupportedOperationException();
    }

    @Override
    public int getDocCount() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasFreqs() {
        return false;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPositions() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }
}
