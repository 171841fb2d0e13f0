package io.seqstore.search.index.segment;

import static io.seqstore.search.index.format.ColumnReader.BLOCK_SIZE;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.TableReader;
import io.seqstore.common.column.PageBuffers;
import io.seqstore.search.index.format.ColumnReader;
import io.seqstore.search.index.format.FieldEntry;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of a numeric field that its segment omits, as {@link SourceNumberFinder} allowed. Each of their documents has
 * exactly one scalar at the field's path, so the result does not depend on how this copy has encoded the sources since. Not thread-safe.
 */
final class SourceNumbers implements ColumnReader.OmittedValues {
    /** A reader takes up to about 150 KB, and a query can have thousands of cursors. So those of one thread share a few. */
    private static final ScopedValue<IdentityHashMap<FieldEntry, BlockReader>> SHARED_READERS =
            ScopedValue.newInstance();

    private static final int MAX_SHARED_READER_COUNT = 32;

    private final SegmentLeaf leaf;
    private final FieldEntry field;

    /** Used outside of {@link #runWithSharedReaders}, as by a merge. */
    private @Nullable BlockReader ownReader;

    SourceNumbers(SegmentLeaf leaf, FieldEntry field) {
        this.leaf = leaf;
        this.field = field;
    }

    static void runWithSharedReaders(IORunnable action) throws IOException {
        ScopedValue.where(SHARED_READERS, new IdentityHashMap<>(4)).call(() -> {
            action.run();
            return null;
        });
    }

    @Override
    public void readValues(int start, int count, long[] target, long minimum, long maximum) {
        BlockReader reader = acquireReader();
        DecodedNumbers.Key key = new DecodedNumbers.Key(field.name(), start);
        DecodedNumbers cached = reader.isRepeated ? SegmentCache.findValue(leaf, key) : null;
        if (cached != null) {
            cached.copyValues(target);
            return;
        }
        BitSet absentIndices = reader.readValues(start, count, target);
        if (reader.isRepeated && absentIndices.isEmpty() && hasBounds(target, count, minimum, maximum)) {
            SegmentCache.putValue(leaf, key, new DecodedNumbers(target, count, minimum, maximum));
        }
        for (int index = absentIndices.nextSetBit(0); index >= 0; index = absentIndices.nextSetBit(index + 1)) {
            int document = reader.getDocument(start + index);
            if (leaf.liveDocuments == null || leaf.liveDocuments.get(document)) {
                throw StoreException.ofUnavailableShard("history has no value at path=" + reader.path + " for document="
                        + document + " of " + leaf.getInfo().fileName());
            }
            target[index] = minimum;
        }
    }

    /** An unreadable page of sequence numbers fails this search only later, and would give the values of other documents. */
    private static boolean hasBounds(long[] values, int count, long minimum, long maximum) {
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            lowest = Math.min(lowest, values[index]);
            highest = Math.max(highest, values[index]);
        }
        return lowest == minimum && highest == maximum;
    }

    private BlockReader acquireReader() {
        if (!SHARED_READERS.isBound()) {
            ownReader = Objects.requireNonNullElseGet(ownReader, BlockReader::new);
            return ownReader;
        }
        IdentityHashMap<FieldEntry, BlockReader> readers = SHARED_READERS.get();
        if (readers.size() == MAX_SHARED_READER_COUNT && !readers.containsKey(field)) {
            readers.clear();
        }
        return readers.computeIfAbsent(field, _ -> new BlockReader());
    }

    /** It does not depend on the deletions of its segment. */
    private final class BlockReader {
        private final NumberConversion conversion =
                Objects.requireNonNull(NumberConversion.findConversion(field.name()));
        private final String path = conversion.getPath(field.name());
        private final SourceStore store = leaf.segment.directory.getSources();
        private final ColumnReader documents = new ColumnReader(leaf.segment.data, field.documents());
        private final ColumnReader seqNoColumn = new ColumnReader(leaf.segment.data, leaf.getSeqNoColumn());
        private final long[] seqNos = new long[BLOCK_SIZE];
        private final PageBuffers buffers = new PageBuffers();
        private final SourceNumberReader numbers = new SourceNumberReader(
                store,
                (batch, sourceIndex) -> TableReader.openValues(batch.getSources(), sourceIndex, buffers),
                path,
                conversion);
        private @Nullable SourcePathReader texts;

        /** Blocks are cached from the second search of a field and segment on, as for a dashboard. */
        private final boolean isRepeated =
                SHARED_READERS.isBound() && SegmentCache.recordRequest(leaf, new DecodedNumbers.Key(field.name(), -1));

        /** Returns the indices of the values whose operations compaction has removed. */
        BitSet readValues(int start, int count, long[] target) {
            readSeqNos(start, count);
            return numbers.tryReadValues(seqNos, count, target) ? numbers.absentIndices : parseValues(count, target);
        }

        int getDocument(int valueIndex) {
            return field.isDense() ? valueIndex : (int) documents.getValue(valueIndex);
        }

        private void readSeqNos(int start, int count) {
            long firstSeqNo = seqNoColumn.getValue(getDocument(start));
            if (seqNoColumn.getValue(getDocument(start + count - 1)) - firstSeqNo == count - 1) {
                for (int index = 0; index < count; index++) {
                    seqNos[index] = firstSeqNo + index;
                }
            } else if (field.isDense()) {
                seqNoColumn.readValues(start, count, seqNos, 0);
            } else {
                documents.readValues(start, count, seqNos, 0);
                for (int index = 0; index < count; index++) {
                    seqNos[index] = seqNoColumn.getValue((int) seqNos[index]);
                }
            }
        }

        /** A later encoding can hold the numbers in rows, or as text beside a number with an exponent. */
        private BitSet parseValues(int count, long[] target) {
            if (texts == null) {
                texts = new SourcePathReader(store, path);
            }
            BitSet absentIndices = new BitSet();
            absentIndices.set(0, count);
            long[] blockSeqNos = Arrays.copyOf(seqNos, count);
            int next = 0;
            while (next < count) {
                next = texts.readValues(blockSeqNos, next);
                for (int index = 0; index < texts.values.count; index++) {
                    int owner = texts.values.owners[index];
                    target[owner] =
                            conversion.convertText(texts.values.getValue(index).utf8ToString());
                    absentIndices.clear(owner);
                }
            }
            return absentIndices;
        }
    }
}
