package io.seqstore.common.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one {@link Batch}. Operations are added in ascending sequence order. Not thread-safe. */
public final class BatchBuilder {
    private static final byte[] EMPTY_SOURCE = new byte[0];
    private static final long[] NO_VALUES = new long[0];

    // A batch of one operation fits the first buffer, and leaves little of it unused.
    private static final int METADATA_BYTES_PER_BATCH = 96;
    private static final int METADATA_BYTES_PER_REQUEST = 16;

    private final long term;
    private final long mappingVersion;
    private final SourceBlocks.Builder sources;
    private final List<RequestId> requestIds = new ArrayList<>();
    private final WireWriter keys = new WireWriter(0);
    private final long[][] columns = new long[BatchColumn.ALL.size()][];
    private int operationCount;
    private boolean sealed;
    private boolean hasInheritedTimes;
    private long firstAddedSeqNo = Operation.NO_SEQ_NO;
    private long lastAddedSeqNo = Operation.NO_SEQ_NO;

    public BatchBuilder(long term, long mappingVersion) {
        this(term, mappingVersion, 0);
    }

    /** @param expectedSourceBytes an estimate of what {@link #addSource} and {@link #copyOperation} will add */
    public BatchBuilder(long term, long mappingVersion, long expectedSourceBytes) {
        sources = new SourceBlocks.Builder(expectedSourceBytes);
        this.term = term;
        this.mappingVersion = mappingVersion;
        Arrays.fill(columns, NO_VALUES);
    }

    /** Stamps a request for which {@link WriteRequest#hasOnlyGeneratedIds} holds. Without routing there is no work per item. */
    public static Batch stampGenerated(WriteRequest request, long term, long firstSeqNo, long mappingVersion) {
        if (!request.hasOnlyGeneratedIds()) {
            throw new IllegalArgumentException("request " + request.getRequestId() + " has explicit ids");
        }
        BatchBuilder builder = new BatchBuilder(term, mappingVersion);
        builder.addBlocks(request.getSources());
        int itemCount = request.getItemCount();
        if (request.hasRouting()) {
            for (int index = 0; index < itemCount; index++) {
                builder.addOperation(
                        new Operation(
                                firstSeqNo + index,
                                OperationType.INDEX,
                                null,
                                request.getItem(index).routing(),
                                1,
                                Operation.NO_SEQ_NO,
                                request.getRequestId(),
                                index),
                        index);
            }
            return builder.build();
        }
        builder.requestIds.add(request.getRequestId());
        builder.operationCount = itemCount;
        return builder.encodeBatch(
                firstSeqNo,
                firstSeqNo + itemCount - 1,
                (column, _, writer) -> PackedColumn.writeLinear(writer, column.generatedBase, column.generatedSlope));
    }

    /**
     * Returns the part of {@code batch} within an inclusive range that overlaps it. It keeps the column blocks that lie within the
     * range, and encodes the other sources again, in the format of {@code batch}.
     */
    public static Batch sliceBatch(Batch batch, long fromSeqNo, long toSeqNo) {
        if (fromSeqNo <= batch.getFirstSeqNo() && toSeqNo >= batch.getLastSeqNo()) {
            return batch;
        }
        BatchBuilder builder = new BatchBuilder(batch.getTerm(), batch.getMappingVersion());
        long lastSeqNo = Math.min(toSeqNo, batch.getLastSeqNo());
        int startIndex = batch.findCeilingIndex(fromSeqNo);
        int endIndex = batch.findCeilingIndex(lastSeqNo + 1);
        if (batch.hasColumnFormat()) {
            long meanSourceBytes = batch.getSources().getRawBytes() / Math.max(1, batch.getOperationCount());
            ColumnBlocksBuilder sources = new ColumnBlocksBuilder(meanSourceBytes * (endIndex - startIndex));
            new OperationCopier(builder, sources).copyOperations(batch, startIndex, endIndex, _ -> true);
            builder.addBlocks(sources.build());
        } else {
            builder.copyOperations(batch, startIndex, endIndex);
        }
        return builder.build(Math.max(fromSeqNo, batch.getFirstSeqNo()), lastSeqNo);
    }

    /** Returns the operations of {@code batch} in format 1, which every release reads. */
    public static Batch convertToRows(Batch batch) {
        BatchBuilder builder = new BatchBuilder(batch.getTerm(), batch.getMappingVersion());
        builder.copyOperations(batch, 0, batch.getOperationCount());
        return builder.build(batch.getFirstSeqNo(), batch.getLastSeqNo());
    }

    private void copyOperations(Batch batch, int startIndex, int endIndex) {
        SourceReader reader = new SourceReader();
        for (int index = startIndex; index < endIndex; index++) {
            copyOperation(batch, index, reader);
        }
    }

    /** Makes the result a sealed batch. Only {@link BatchSealer}, and a salvage that restores its output, may call this. */
    public BatchBuilder markSealed() {
        sealed = true;
        return this;
    }

    /** Compresses rows for speed instead of size, because sealing will replace the batch. */
    public void markTemporary() {
        sources.markTemporary();
    }

    /** See {@link SourceBlocks.Builder#addBlocks}. */
    public int addBlocks(SourceBlocks blocks) {
        return sources.addBlocks(blocks);
    }

    /** See {@link SourceBlocks.Builder#addSource}. */
    public int addSource(byte[] bytes, int offset, int length) {
        return sources.addSource(bytes, offset, length);
    }

    /** Adds an operation. The {@code sourceIndex} of a delete is never read. */
    public void addOperation(Operation operation, int sourceIndex) {
        long seqNo = operation.seqNo();
        if (operation.previousSeqNo() >= seqNo || "".equals(operation.explicitId())) {
            throw new IllegalArgumentException("invalid " + operation);
        }
        startOperation(seqNo, operation.requestId(), sourceIndex);
        setValue(BatchColumn.DELETE_FLAG, operation.type() == OperationType.DELETE ? 1 : 0);
        setValue(BatchColumn.VERSION, operation.version());
        setValue(BatchColumn.PREVIOUS_DISTANCE, operation.previousSeqNo() < 0 ? 0 : seqNo - operation.previousSeqNo());
        setValue(BatchColumn.ITEM_INDEX, operation.itemIndex());
        setValue(BatchColumn.ID_LENGTH, appendKeyPart(operation.explicitId()));
        appendKeyPart(operation.routing());
        if (operation.inheritedWriteMillis() != Operation.NO_TIME) {
            keys.writeByte(Batch.INHERITED_TIME_MARKER).writeLong(operation.inheritedWriteMillis());
            hasInheritedTimes = true;
        }
        finishOperation();
    }

    /** As {@link #addOperation(Operation, int)}, without decoding the operation. */
    private void addOperation(Batch batch, int index, int sourceIndex) {
        startOperation(batch.getSeqNo(index), batch.getRequestId(index), sourceIndex);
        for (BatchColumn column : BatchColumn.OF_OPERATION) {
            setValue(column, batch.getValue(column, index));
        }
        batch.writeKey(index, keys);
        hasInheritedTimes |= batch.hasInheritedTime(index);
        finishOperation();
    }

    private void startOperation(long seqNo, RequestId requestId, int sourceIndex) {
        if (seqNo <= lastAddedSeqNo) {
            throw new IllegalArgumentException("invalid seqNo=" + seqNo + " after seqNo=" + lastAddedSeqNo);
        }
        if (operationCount == 0) {
            firstAddedSeqNo = seqNo;
        }
        lastAddedSeqNo = seqNo;
        reserveOperations(1);
        if (requestIds.isEmpty() || !requestIds.getLast().equals(requestId)) {
            requestIds.add(requestId);
        }
        setValue(BatchColumn.SEQ_NO_OFFSET, seqNo);
        setValue(BatchColumn.REQUEST_INDEX, requestIds.size() - 1L);
        setValue(BatchColumn.SOURCE_INDEX, sourceIndex);
    }

    private void finishOperation() {
        setValue(BatchColumn.KEY_END, keys.getLength());
        operationCount++;
    }

    /** Adds {@code count} operations of {@code batch}, with consecutive source indices. */
    void addOperations(Batch batch, int startIndex, int count, int firstSourceIndex) {
        for (int position = 0; position < count; ) {
            int repeatCount = Math.min(batch.getRunLength(startIndex + position), count - position) - 1;
            addOperation(batch, startIndex + position, firstSourceIndex + position);
            reserveOperations(repeatCount);
            for (int ordinal = 0; repeatCount > 0 && ordinal < columns.length; ordinal++) {
                long[] values = columns[ordinal];
                long first = values[operationCount - 1];
                long slope = BatchColumn.ALL.get(ordinal).generatedSlope;
                for (int repeat = 1; repeat <= repeatCount; repeat++) {
                    values[operationCount - 1 + repeat] = first + slope * repeat;
                }
            }
            operationCount += repeatCount;
            lastAddedSeqNo += repeatCount;
            position += repeatCount + 1;
        }
    }

    void requireSameVersions(Batch batch) {
        if (batch.getTerm() != term || batch.getMappingVersion() != mappingVersion) {
            throw new IllegalArgumentException(
                    batch + " differs from term=" + term + ", mappingVersion=" + mappingVersion);
        }
    }

    /** Copies one operation of {@code batch} with its source, which is compressed again as a row. */
    public void copyOperation(Batch batch, int operationIndex, SourceReader reader) {
        requireSameVersions(batch);
        if (batch.getType(operationIndex) == OperationType.DELETE) {
            addOperation(batch, operationIndex, addSource(EMPTY_SOURCE, 0, 0));
        } else {
            reader.seek(batch, operationIndex);
            addOperation(batch, operationIndex, addSource(reader.getBuffer(), reader.getOffset(), reader.getLength()));
        }
    }

    public int getOperationCount() {
        return operationCount;
    }

    /** Builds a batch whose range runs from its first operation to its last. */
    public Batch build() {
        return build(firstAddedSeqNo, lastAddedSeqNo);
    }

    /** Builds a batch with an inclusive range that contains all its operations, of which there may be none. Call it once. */
    public Batch build(long firstSeqNo, long lastSeqNo) {
        if (operationCount > 0 && (firstAddedSeqNo < firstSeqNo || lastAddedSeqNo > lastSeqNo)) {
            throw new IllegalArgumentException("range " + firstSeqNo + ".." + lastSeqNo + " excludes operations "
                    + firstAddedSeqNo + ".." + lastAddedSeqNo);
        }
        long[] seqNos = columns[BatchColumn.SEQ_NO_OFFSET.ordinal()];
        for (int index = 0; index < operationCount; index++) {
            seqNos[index] -= firstSeqNo;
        }
        return encodeBatch(firstSeqNo, lastSeqNo, (column, hasColumnFormat, writer) -> {
            long[] values = columns[column.ordinal()];
            if (hasColumnFormat) {
                PackedColumn.writeRuns(writer, values, operationCount, column.generatedSlope);
            } else {
                PackedColumn.writeValues(writer, values, operationCount);
            }
        });
    }

    @FunctionalInterface
    private interface ColumnEncoder {
        void writeColumn(BatchColumn column, boolean hasColumnFormat, WireWriter writer);
    }

    /** Makes room for {@code count} more operations. */
    void reserveOperations(int count) {
        if (operationCount + count > columns[0].length) {
            int capacity =
                    Math.max(operationCount + count, Math.max(4, operationCount * (operationCount < 1024 ? 4 : 2)));
            for (int index = 0; index < columns.length; index++) {
                columns[index] = Arrays.copyOf(columns[index], capacity);
            }
        }
    }

    private Batch encodeBatch(long firstSeqNo, long lastSeqNo, ColumnEncoder columnEncoder) {
        if (firstSeqNo < 0 || lastSeqNo < firstSeqNo) {
            throw new IllegalArgumentException("invalid range: firstSeqNo=" + firstSeqNo + ", lastSeqNo=" + lastSeqNo);
        }
        SourceBlocks blocks = sources.build();
        WireWriter writer = new WireWriter(METADATA_BYTES_PER_BATCH
                + METADATA_BYTES_PER_REQUEST * requestIds.size()
                + keys.getLength()
                + (operationCount == 1 ? blocks.getStoredBytes() : 0));
        writer.reserveBytes(Batch.PREFIX_BYTES);
        boolean hasColumnFormat = sealed || blocks.hasColumnBlock();
        if (hasColumnFormat) {
            writer.writeByte(sealed ? Batch.SEALED_FLAG : 0);
        }
        writer.writeVarLong(term).writeVarLong(firstSeqNo).writeVarLong(lastSeqNo - firstSeqNo + 1);
        writer.writeVarLong(mappingVersion).writeVarInt(operationCount).writeCollection(requestIds, RequestId::writeTo);
        for (BatchColumn column : BatchColumn.ALL) {
            columnEncoder.writeColumn(column, hasColumnFormat, writer);
        }
        writer.writeVarInt(keys.getLength()).writeRawBytes(keys.getBuffer(), 0, keys.getLength());
        blocks.writeTable(writer);
        int metadataLength = writer.getLength();
        blocks.writeBlocks(writer);

        byte[] buffer = writer.getBuffer();
        buffer[Batch.FORMAT_VERSION_OFFSET] =
                (byte) ((hasColumnFormat ? Batch.COLUMN_FORMAT_VERSION : Batch.ROW_FORMAT_VERSION)
                        + (hasInheritedTimes ? Batch.INHERITED_TIME_VERSION_OFFSET : 0));
        LittleEndian.putInt(buffer, Batch.ENCODED_LENGTH_OFFSET, writer.getLength());
        LittleEndian.putInt(buffer, Batch.METADATA_LENGTH_OFFSET, metadataLength);
        LittleEndian.putInt(
                buffer,
                0,
                Checksums.computeCrc32c(
                        buffer, Batch.FORMAT_VERSION_OFFSET, metadataLength - Batch.FORMAT_VERSION_OFFSET));
        return Batch.wrap(buffer, 0, writer.getLength());
    }

    private void setValue(BatchColumn column, long value) {
        columns[column.ordinal()][operationCount] = value;
    }

    /** Returns the byte length of {@code text}. */
    private int appendKeyPart(@Nullable String text) {
        if (text == null) {
            return 0;
        }
        byte[] bytes = text.getBytes(UTF_8);
        keys.writeRawBytes(bytes, 0, bytes.length);
        return bytes.length;
    }
}
