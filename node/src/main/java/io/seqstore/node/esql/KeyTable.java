package io.seqstore.node.esql;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Numbers the values of one grouping key densely from 0, null included. Not thread-safe. */
sealed interface KeyTable {
    int ENTRY_BYTES = 40;

    static KeyTable create(DataType type, Evaluation evaluation) {
        return type.isEncoded() ? new Numbers(type, evaluation) : new Strings(type, evaluation);
    }

    int getSize();

    /** Sets the id of each row. {@code block} has at most one value per row. */
    void assignIds(CellBlock block, int[] ids);

    int addValue(@Nullable Object value);

    @Nullable
    Object getValue(int id);

    void writeKey(int id, WireWriter writer);

    /** Adds the output of {@link #writeKey}, and returns its id. */
    int readKey(WireReader reader);

    final class Numbers implements KeyTable {
        private final DataType type;
        private final Evaluation evaluation;
        private final LongIntHashMap idsByNumber = new LongIntHashMap();
        private final LongArrayList numbers = new LongArrayList();
        private int nullId = -1;

        private Numbers(DataType type, Evaluation evaluation) {
            this.type = type;
            this.evaluation = evaluation;
        }

        @Override
        public int getSize() {
            return numbers.size();
        }

        @Override
        public void assignIds(CellBlock block, int[] ids) {
            long[] values = block.numbers;
            if (block.isDense()) {
                for (int row = 0; row < block.rowCount; row++) {
                    ids[row] = row > 0 && values[row] == values[row - 1] ? ids[row - 1] : addNumber(values[row]);
                }
                return;
            }
            for (int row = 0; row < block.rowCount; row++) {
                ids[row] = block.getValueCount(row) == 0 ? addValue(null) : addNumber(values[block.getStart(row)]);
            }
        }

        private int addNumber(long number) {
            int id = idsByNumber.getOrDefault(number, -1);
            if (id < 0) {
                // -0.0 belongs to the group of 0.0.
                id = type == DataType.DOUBLE && number == -1 ? addNumber(0) : appendNumber(number);
                idsByNumber.put(number, id);
            }
            return id;
        }

        private int appendNumber(long number) {
            evaluation.reserveRetainedBytes(ENTRY_BYTES);
            numbers.add(number);
            return numbers.size() - 1;
        }

        @Override
        public int addValue(@Nullable Object value) {
            if (value == null && nullId < 0) {
                nullId = appendNumber(0);
            }
            return value == null ? nullId : addNumber(type.encodeValue(value));
        }

        @Override
        public @Nullable Object getValue(int id) {
            return id == nullId ? null : type.decodeValue(numbers.get(id));
        }

        @Override
        public void writeKey(int id, WireWriter writer) {
            writer.writeBoolean(id == nullId).writeSignedVarLong(numbers.get(id));
        }

        @Override
        public int readKey(WireReader reader) {
            boolean isNull = reader.readBoolean();
            long number = reader.readSignedVarLong();
            return isNull ? addValue(null) : addNumber(number);
        }
    }

    /** Keeps terms in pooled bytes, because a million strings would occupy the garbage collector. */
    final class Strings implements KeyTable {
        /** Neither UTF-8 nor an address. */
        private static final BytesRef NULL_TERM = new BytesRef(new byte[] {-1});

        private final DataType type;
        private final Evaluation evaluation;
        private final BytesRefHash terms = new BytesRefHash();

        /** Terms that do not fit the pool. Each has a substitute there: the byte of {@link #NULL_TERM}, and then its id. */
        private final Map<BytesRef, Integer> idsByLongTerm = new HashMap<>();

        private final Map<Integer, BytesRef> longTermsById = new HashMap<>();
        private final BytesRef scratch = new BytesRef();
        private @Nullable TermDictionary dictionary;

        /** The id plus one of each ordinal of {@link #dictionary}; 0 if it has not occurred. */
        private int[] idsByOrdinal = new int[0];

        private Strings(DataType type, Evaluation evaluation) {
            this.type = type;
            this.evaluation = evaluation;
        }

        @Override
        public int getSize() {
            return terms.size();
        }

        private void selectDictionary(TermDictionary next) {
            if (!next.equals(dictionary)) {
                dictionary = next;
                evaluation.reserveRetainedBytes(4L * (next.getOrdinalCount() - idsByOrdinal.length));
                idsByOrdinal = new int[next.getOrdinalCount()];
            }
        }

        /** Each of {@code ordinals} must occur in a later block. */
        void addTerms(TermDictionary source, FixedBitSet ordinals) throws IOException {
            selectDictionary(source);
            ordinals.forEach(
                    0, ordinals.length(), 0, ordinal -> idsByOrdinal[ordinal] = addTerm(source.readTerm(ordinal)) + 1);
        }

        @Override
        public void assignIds(CellBlock block, int[] ids) {
            TermDictionary source = block.dictionary;
            if (source == null) {
                for (int row = 0; row < block.rowCount; row++) {
                    ids[row] = addValue(block.getCell(row));
                }
                return;
            }
            selectDictionary(source);
            int nullId = -1;
            for (int row = 0; row < block.rowCount; row++) {
                if (block.getValueCount(row) == 0) {
                    nullId = nullId < 0 ? addTerm(NULL_TERM) : nullId;
                    ids[row] = nullId;
                    continue;
                }
                int ordinal = (int) block.numbers[block.getStart(row)];
                if (idsByOrdinal[ordinal] == 0) {
                    idsByOrdinal[ordinal] = addTerm(source.readTerm(ordinal)) + 1;
                }
                ids[row] = idsByOrdinal[ordinal] - 1;
            }
        }

        private int addTerm(BytesRef term) {
            if (term.length > IndexWriter.MAX_TERM_LENGTH) {
                return idsByLongTerm.computeIfAbsent(BytesRef.deepCopyOf(term), this::appendLongTerm);
            }
            int id = terms.add(term);
            if (id >= 0) {
                evaluation.reserveRetainedBytes(ENTRY_BYTES + 2L * term.length);
            }
            return id >= 0 ? id : -id - 1;
        }

        private int appendLongTerm(BytesRef term) {
            evaluation.reserveRetainedBytes(term.length);
            longTermsById.put(getSize(), term);
            return addTerm(new BytesRef(ByteBuffer.allocate(1 + Integer.BYTES)
                    .put(NULL_TERM.bytes)
                    .putInt(getSize())
                    .array()));
        }

        private BytesRef getTerm(int id) {
            return longTermsById.isEmpty()
                    ? terms.get(id, scratch)
                    : longTermsById.getOrDefault(id, terms.get(id, scratch));
        }

        @Override
        public int addValue(@Nullable Object value) {
            return addTerm(value == null ? NULL_TERM : type.encodeTerm((String) value));
        }

        @Override
        public @Nullable Object getValue(int id) {
            BytesRef term = getTerm(id);
            return term.equals(NULL_TERM) ? null : type.decodeTerm(term);
        }

        @Override
        public void writeKey(int id, WireWriter writer) {
            BytesRef term = getTerm(id);
            writer.writeVarInt(term.length).writeRawBytes(term.bytes, term.offset, term.length);
        }

        @Override
        public int readKey(WireReader reader) {
            int length = reader.readVarInt();
            return addTerm(new BytesRef(reader.getBuffer(), reader.skipBytes(length), length));
        }
    }
}
