package io.seqstore.search.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.TableReader;
import io.seqstore.common.batch.TableReader.SourceTable;
import io.seqstore.common.column.ByteStrings;
import io.seqstore.common.column.Column;
import io.seqstore.common.column.ColumnTable;
import io.seqstore.common.column.DocumentSplitter;
import io.seqstore.common.column.JsonPath;
import io.seqstore.common.column.Schema;
import io.seqstore.common.column.ValueType;
import io.seqstore.common.column.bytes.Words;
import io.seqstore.search.index.document.RawValueDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads the scalars at one path of a shard's sources. The path joins keys with dots and ignores arrays. Many adjacent
 * operations are read from the path's columns, and others from their whole sources. Not thread-safe.
 */
final class SourcePathReader {
    /** Decoding a column of a stored block costs about as much as assembling this many sources. */
    private static final int MIN_COLUMN_READ_COUNT = 256;

    /** Operations that are further apart on average would each decode a page of the column in vain. */
    private static final int MAX_COLUMN_READ_GAP = 512;

    private static final int MAX_SOURCE_READ_COUNT = 32;

    /** Receives the text of a scalar as a keyword has it. It is padded, and valid only during the call. */
    interface ValueVisitor {
        void visitValue(int seqNoIndex, BytesRef value);
    }

    /** @param valueStarts the first value of each row, and then the value count */
    @SuppressWarnings("ArrayRecordComponent")
    private record PathColumn(Column values, int[] valueStarts) {}

    private final SourceStore store;
    private final String path;
    private final TableReader tableReader = new TableReader();
    private final RawValueDecoder decoder = new RawValueDecoder();
    private final BytesRef value = new BytesRef();
    private byte[] quotedText = new byte[0];

    // What the last read from columns has loaded. A scan continues in it.
    private @Nullable Batch batch;
    private int firstSourceIndex;
    private int endSourceIndex;
    private List<PathColumn> columns = List.of();

    SourcePathReader(SourceStore store, String path) {
        this.store = store;
        this.path = path;
    }

    /** Visits the scalars of each of the ascending {@code seqNos}. An operation that compaction has removed has none. */
    void readValues(long[] seqNos, ValueVisitor visitor) {
        long lastSeqNo = seqNos[seqNos.length - 1];
        if (seqNos.length < MIN_COLUMN_READ_COUNT
                || lastSeqNo - seqNos[0] > (long) MAX_COLUMN_READ_GAP * seqNos.length) {
            readFromSources(seqNos, visitor);
            return;
        }
        for (int index = 0; index < seqNos.length; index++) {
            if (batch == null || seqNos[index] < batch.getFirstSeqNo() || seqNos[index] > batch.getLastSeqNo()) {
                batch = store.readFirstBatch(seqNos[index], lastSeqNo);
                endSourceIndex = 0;
                if (batch == null) {
                    return;
                }
            }
            int operationIndex = findOperationIndex(batch, seqNos[index]);
            if (operationIndex >= 0) {
                int row = loadRow(batch, batch.getSourceIndex(operationIndex));
                visitRow(columns, row, index, visitor);
            }
        }
    }

    /** Returns -1 if the batch lacks the operation. One without gaps needs no search. */
    private static int findOperationIndex(Batch batch, long seqNo) {
        long offset = seqNo - batch.getFirstSeqNo();
        if (offset < 0) {
            return -1;
        }
        return offset < batch.getOperationCount() && batch.getSeqNo((int) offset) == seqNo
                ? (int) offset
                : batch.findOperationIndex(seqNo);
    }

    private void readFromSources(long[] seqNos, ValueVisitor visitor) {
        // Few sources are held at a time, because each can be large.
        for (int start = 0; start < seqNos.length; start += MAX_SOURCE_READ_COUNT) {
            int end = Math.min(seqNos.length, start + MAX_SOURCE_READ_COUNT);
            DocumentSplitter splitter = new DocumentSplitter(0);
            for (byte[] source : store.readSources(ArrayUtil.copyOfSubArray(seqNos, start, end))) {
                byte[] row = source == null ? BytesRef.EMPTY_BYTES : source;
                splitter.addSource(row, 0, row.length);
            }
            List<PathColumn> selected = selectColumns(splitter.buildTable());
            for (int index = start; index < end; index++) {
                visitRow(selected, index - start, index, visitor);
            }
        }
    }

    private int loadRow(Batch sourceBatch, int sourceIndex) {
        if (sourceIndex < firstSourceIndex || sourceIndex >= endSourceIndex) {
            SourceTable loaded = tableReader.readTable(sourceBatch.getSources(), sourceIndex);
            columns = selectColumns(loaded.table());
            firstSourceIndex = loaded.firstSourceIndex();
            endSourceIndex = loaded.getEndSourceIndex();
        }
        return sourceIndex - firstSourceIndex;
    }

    private List<PathColumn> selectColumns(ColumnTable table) {
        Schema schema = table.getSchema();
        List<PathColumn> selected = new ArrayList<>();
        for (int column = 0; column < schema.getColumnCount(); column++) {
            if (schema.getKind(column).hasText() && path.equals(joinKeys(schema.getPath(column)))) {
                selected.add(new PathColumn(table.getColumn(column), computeValueStarts(table, column)));
            }
        }
        return selected;
    }

    /** Returns null for a path without a key. */
    private @Nullable String joinKeys(JsonPath jsonPath) {
        String prefix = jsonPath.parent() == null ? null : joinKeys(jsonPath.parent());
        if (jsonPath.name() == null) {
            return prefix;
        }
        byte[] name = jsonPath.name().getBytes(UTF_8);
        BytesRef key = unescapeText(name, 0, name.length);
        return (prefix == null ? "" : prefix + ".") + new String(key.bytes, key.offset, key.length, UTF_8);
    }

    private static int[] computeValueStarts(ColumnTable table, int column) {
        Schema schema = table.getSchema();
        int[] countsBySkeleton = new int[schema.getSkeletonCount()];
        for (int skeleton = 0; skeleton < countsBySkeleton.length; skeleton++) {
            for (int slot = 0; slot < schema.getSlotCount(skeleton); slot++) {
                countsBySkeleton[skeleton] += schema.getColumnIndex(skeleton, slot) == column ? 1 : 0;
            }
        }
        int[] starts = new int[table.getRowCount() + 1];
        for (int row = 0; row < table.getRowCount(); row++) {
            starts[row + 1] = starts[row] + countsBySkeleton[table.getSkeletonIndex(row)];
        }
        return starts;
    }

    private void visitRow(List<PathColumn> rowColumns, int row, int seqNoIndex, ValueVisitor visitor) {
        for (PathColumn column : rowColumns) {
            for (int index = column.valueStarts[row]; index < column.valueStarts[row + 1]; index++) {
                visitor.visitValue(seqNoIndex, decodeValue(column.values, index));
            }
        }
    }

    private BytesRef decodeValue(Column column, int valueIndex) {
        if (column.isNumeric()) {
            byte[] text = column.formatValue(valueIndex).getBytes(UTF_8);
            return unescapeText(text, 0, text.length);
        }
        ByteStrings strings = column.getStrings();
        int entry = column.getType() == ValueType.DICTIONARY ? column.getOrdinals()[valueIndex] : valueIndex;
        value.bytes = strings.getBytes();
        value.offset = strings.getStart(entry);
        value.length = strings.getLength(entry);
        int end = strings.getEnd(entry);
        return Words.findByte(value.bytes, value.offset, end, '\\') < end
                ? unescapeText(value.bytes, value.offset, value.length)
                : value;
    }

    private BytesRef unescapeText(byte[] bytes, int offset, int length) {
        quotedText = ArrayUtil.growNoCopy(quotedText, length + 2);
        quotedText[0] = '"';
        System.arraycopy(bytes, offset, quotedText, 1, length);
        quotedText[length + 1] = '"';
        return Objects.requireNonNull(decoder.decodeValue(quotedText, 0, length + 2));
    }
}
