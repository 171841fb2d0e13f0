package io.seqstore.node.esql;

import com.carrotsearch.hppc.LongObjectHashMap;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.seqstore.search.aggregation.DistinctCounter;
import io.seqstore.search.value.TermHashes;
import io.seqstore.search.value.ValueColumn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The terms of one column in one segment, decoded on first use. Valid while that segment is open. Not thread-safe. */
final class TermDictionary {
    static final Hasher64 HASHER = Hashing.komihash5_0();

    private static final int MAX_CACHED_TERM_COUNT = 16_384;

    private final ValueColumn column;
    private final DataType type;
    private final Evaluation evaluation;
    private final LongObjectHashMap<String> termsByOrdinal = new LongObjectHashMap<>();
    private final Map<DistinctCounter, FixedBitSet> ordinalsByCounter = new HashMap<>();
    private @Nullable TermHashes hashes;
    private long termBytes;
    private long reservedBytes;

    TermDictionary(ValueColumn column, DataType type, Evaluation evaluation) {
        this.column = column;
        this.type = type;
        this.evaluation = evaluation;
    }

    int getOrdinalCount() {
        return column.getOrdinalCount();
    }

    static long hashTerm(BytesRef term) {
        return HASHER.hashBytesToLong(term.bytes, term.offset, term.length);
    }

    /** The result is valid until the next call. Reading in the order of ordinals is much faster than at random. */
    BytesRef readTerm(int ordinal) {
        try {
            return column.lookUpOrdinal(ordinal);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String getTerm(int ordinal) {
        String term = termsByOrdinal.get(ordinal);
        if (term == null) {
            if (termsByOrdinal.size() == MAX_CACHED_TERM_COUNT) {
                termsByOrdinal.clear();
                reserveBytes(-termBytes);
                termBytes = 0;
            }
            term = type.decodeTerm(readTerm(ordinal));
            termBytes += 32 + Cells.estimateBytes(term);
            reserveBytes(32 + Cells.estimateBytes(term));
            termsByOrdinal.put(ordinal, term);
        }
        return term;
    }

    long getHash(int ordinal) {
        if (hashes == null) {
            reserveBytes((long) Long.BYTES * getOrdinalCount());
            hashes = new TermHashes(getOrdinalCount(), next -> hashTerm(readTerm(next)));
        }
        try {
            return hashes.getHash(ordinal);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    FixedBitSet createOrdinalSet() {
        reserveBytes(getOrdinalCount() / Byte.SIZE);
        return new FixedBitSet(getOrdinalCount());
    }

    /** Returns the set of ordinals whose terms {@link #close} adds to {@code counter}. */
    FixedBitSet getCountedOrdinals(DistinctCounter counter) {
        return ordinalsByCounter.computeIfAbsent(counter, _ -> createOrdinalSet());
    }

    private void reserveBytes(long byteCount) {
        evaluation.reserveRetainedBytes(byteCount);
        reservedBytes += byteCount;
    }

    void close() throws IOException {
        for (Map.Entry<DistinctCounter, FixedBitSet> entry : ordinalsByCounter.entrySet()) {
            DistinctCounter counter = entry.getKey();
            long previousBytes = counter.getHeapBytes();
            entry.getValue().forEach(0, getOrdinalCount(), 0, ordinal -> counter.addHash(hashTerm(readTerm(ordinal))));
            evaluation.reserveRetainedBytes(counter.getHeapBytes() - previousBytes);
        }
        termsByOrdinal.release();
        hashes = null;
        reserveBytes(-reservedBytes);
    }
}
