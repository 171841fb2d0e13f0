package io.seqstore.common.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Release;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, thread-safe view of an encoded batch: operations of one term and mapping version, in ascending sequence
 * order. Decoding takes no time per operation. A batch from a primary has one request and fills its range; one from a
 * segment may merge several requests, and has unfilled slots where compaction dropped operations.
 */
public final class Batch {
    /** The bytes that {@link #peekEncodedLength} and {@link #peekMetadataLength} need. */
    public static final int PREFIX_BYTES = 13;

    public static final int MAX_OPERATION_COUNT = 1 << 20;

    /** The format of every release. */
    static final int ROW_FORMAT_VERSION = 1;

    /** Adds flags, column blocks and columns of runs. Every sealed batch has it. */
    static final int COLUMN_FORMAT_VERSION = 2;

    /** Added to either version if a key ends with an {@linkplain Operation#inheritedWriteMillis inherited time}, which no earlier release may take for a routing. */
    static final int INHERITED_TIME_VERSION_OFFSET = 2;

    /** Precedes the time in a key. No UTF-8 text has this byte. */
    static final byte INHERITED_TIME_MARKER = (byte) 0xFF;

    private static final int INHERITED_TIME_BYTES = 1 + Long.BYTES;

    public static final int COLUMN_FORMAT_FEATURE_LEVEL = Release.FEATURE_LEVEL_0_4_0;

    static final int SEALED_FLAG = 1;
    static final int FORMAT_VERSION_OFFSET = 4;
    static final int ENCODED_LENGTH_OFFSET = 5;
    static final int METADATA_LENGTH_OFFSET = 9;

    /** What the array of a detached batch may hold besides the batch and a quarter of its length. */
    private static final int MAX_UNUSED_BYTES = 384;

    private static final int MAX_UNUSED_ENCODING_BYTES = 64;

    private final byte[] buffer;
    private final int offset;
    private final boolean metadataOnly;
    private final boolean sealed;
    private final long term;
    private final long firstSeqNo;
    private final long lastSeqNo;
    private final long mappingVersion;
    private final int operationCount;
    private final List<RequestId> requestIds;
    private final PackedColumn[] columns = new PackedColumn[BatchColumn.ALL.size()];
    private final int keysOffset;
    private final SourceBlocks sources;

    // A batch has left the processor's cache when it becomes stable. These fields save that step the loads of most
    // other objects.
    private final boolean hasOnlyGeneratedIds;
    private final boolean isAppendOnly;
    private final int plainSourceBytes;

    private Batch(byte[] buffer, int offset, int length, @Nullable BlockLoader loader, boolean areBlocksVerified) {
        this.buffer = buffer;
        this.offset = offset;
        metadataOnly = loader != null;
        int metadataLength = verifyMetadata(buffer, offset, length);
        if (!metadataOnly && peekEncodedLength(buffer, offset) != length) {
            throw new CorruptDataException(
                    "batch has encodedLength=" + peekEncodedLength(buffer, offset) + ", expected " + length);
        }
        WireReader reader = new WireReader(buffer, offset + PREFIX_BYTES, length - PREFIX_BYTES);
        sealed = hasColumnFormat() && (reader.readByte() & SEALED_FLAG) != 0;
        term = reader.readVarLong();
        firstSeqNo = reader.readVarLong();
        lastSeqNo = firstSeqNo + reader.readVarLong() - 1;
        mappingVersion = reader.readVarLong();
        operationCount = reader.readVarInt();
        requestIds = readRequestIds(reader);
        for (int index = 0; index < columns.length; index++) {
            columns[index] = PackedColumn.readFrom(reader, operationCount);
        }
        keysOffset = reader.skipBytes(reader.readVarInt());
        sources = SourceBlocks.readFrom(reader, loader, metadataLength, areBlocksVerified);
        hasOnlyGeneratedIds = columns[BatchColumn.ID_LENGTH.ordinal()].isAllZero();
        boolean hasNoDelete = columns[BatchColumn.DELETE_FLAG.ordinal()].isAllZero();
        isAppendOnly = hasNoDelete && columns[BatchColumn.PREVIOUS_DISTANCE.ordinal()].isAllZero();
        boolean ownsAllSources = hasNoDelete && sources.getSourceCount() == operationCount;
        plainSourceBytes = ownsAllSources && !metadataOnly && !areBlocksVerified ? sources.findPlainSourceBytes() : -1;
    }

    private static List<RequestId> readRequestIds(WireReader reader) {
        if (reader.hasRemaining() && reader.getBuffer()[reader.getPosition()] == 1) {
            reader.skipBytes(1);
            return List.of(RequestId.readFrom(reader));
        }
        return List.copyOf(reader.readList(RequestId::readFrom));
    }

    public static Batch wrap(byte[] buffer) {
        return wrap(buffer, 0, buffer.length);
    }

    /** Verifies all checksums, or throws {@link CorruptDataException}. The batch shares {@code buffer}. */
    public static Batch wrap(byte[] buffer, int offset, int length) {
        return new Batch(buffer, offset, length, null, /* areBlocksVerified= */ false);
    }

    /** Decodes the result of {@link #detachEncoding}, without loading its blocks into the processor's cache to verify them again. */
    public static Batch wrapDetachedEncoding(byte[] encoding) {
        return new Batch(encoding, 0, peekEncodedLength(encoding, 0), null, /* areBlocksVerified= */ true);
    }

    /** Wraps at least the first {@link #getMetadataLength} bytes of a batch. Blocks are loaded and verified on use. */
    public static Batch wrapMetadata(byte[] buffer, int offset, int length, BlockLoader loader) {
        return new Batch(buffer, offset, length, loader, /* areBlocksVerified= */ false);
    }

    /** As {@link #wrap}; the batch shares the reader's array. */
    public static Batch readFrom(WireReader reader) {
        int offset = reader.skipBytes(PREFIX_BYTES);
        int length = peekEncodedLength(reader.getBuffer(), offset);
        reader.skipBytes(length - PREFIX_BYTES);
        return wrap(reader.getBuffer(), offset, length);
    }

    /** As {@link #readFrom} and {@link #detachBuffer}, but decodes the batch once. */
    public static Batch readDetached(WireReader reader) {
        int offset = reader.skipBytes(PREFIX_BYTES);
        int length = peekEncodedLength(reader.getBuffer(), offset);
        reader.skipBytes(length - PREFIX_BYTES);
        return isCompact(reader.getBuffer(), length)
                ? wrap(reader.getBuffer(), offset, length)
                : wrap(Arrays.copyOfRange(reader.getBuffer(), offset, offset + length));
    }

    /** Returns this batch, or a copy if it shares a much larger array, such as a message for many shards. */
    public Batch detachBuffer() {
        int length = getEncodedLength();
        return isCompact(getBuffer(), length) ? this : wrap(Arrays.copyOfRange(buffer, offset, offset + length));
    }

    /** Returns an array that starts with the encoding and holds little else. Callers must not modify it. */
    public byte[] detachEncoding() {
        int length = getEncodedLength();
        boolean isShareable = offset == 0 && getBuffer().length - length <= MAX_UNUSED_ENCODING_BYTES;
        return isShareable ? buffer : Arrays.copyOfRange(getBuffer(), offset, offset + length);
    }

    private static boolean isCompact(byte[] buffer, int length) {
        return buffer.length - length <= length / 4 + MAX_UNUSED_BYTES;
    }

    /** Returns the unverified length of the batch that starts at {@code offset}. */
    public static int peekEncodedLength(byte[] buffer, int offset) {
        return LittleEndian.getInt(buffer, offset + ENCODED_LENGTH_OFFSET);
    }

    /** Returns the unverified length of everything before the first block. */
    public static int peekMetadataLength(byte[] buffer, int offset) {
        return LittleEndian.getInt(buffer, offset + METADATA_LENGTH_OFFSET);
    }

    /** Returns whether a whole batch can start at {@code offset}, without computing a checksum. */
    public static boolean hasPlausiblePrefix(byte[] buffer, int offset) {
        return hasPlausiblePrefix(buffer, offset, buffer.length - offset);
    }

    /** As {@link #hasPlausiblePrefix(byte[], int)}, for a batch of up to {@code maxLength} bytes, of which {@code buffer} has the prefix. */
    public static boolean hasPlausiblePrefix(byte[] buffer, int offset, int maxLength) {
        return maxLength >= PREFIX_BYTES
                && isKnownFormat(buffer[offset + FORMAT_VERSION_OFFSET])
                && peekMetadataLength(buffer, offset) >= PREFIX_BYTES
                && peekMetadataLength(buffer, offset) <= peekEncodedLength(buffer, offset)
                && peekEncodedLength(buffer, offset) <= maxLength;
    }

    private static int verifyMetadata(byte[] buffer, int offset, int length) {
        int metadataLength = length < PREFIX_BYTES ? -1 : peekMetadataLength(buffer, offset);
        if (metadataLength < PREFIX_BYTES || metadataLength > length) {
            throw new CorruptDataException("batch of " + length + " bytes has metadataLength=" + metadataLength);
        }
        Checksums.verifyCrc32c(
                buffer,
                offset + FORMAT_VERSION_OFFSET,
                metadataLength - FORMAT_VERSION_OFFSET,
                LittleEndian.getInt(buffer, offset),
                "batch metadata");
        int formatVersion = buffer[offset + FORMAT_VERSION_OFFSET];
        if (!isKnownFormat(formatVersion)) {
            throw new CorruptDataException("batch has formatVersion=" + formatVersion + ", this release reads at most "
                    + (COLUMN_FORMAT_VERSION + INHERITED_TIME_VERSION_OFFSET));
        }
        return metadataLength;
    }

    private static boolean isKnownFormat(int formatVersion) {
        return formatVersion >= ROW_FORMAT_VERSION
                && formatVersion <= COLUMN_FORMAT_VERSION + INHERITED_TIME_VERSION_OFFSET;
    }

    /** Returns whether the batch has format 2 or 4, which only nodes at feature level 3 may store. */
    public boolean hasColumnFormat() {
        int formatVersion = buffer[offset + FORMAT_VERSION_OFFSET];
        return formatVersion == COLUMN_FORMAT_VERSION
                || formatVersion == COLUMN_FORMAT_VERSION + INHERITED_TIME_VERSION_OFFSET;
    }

    /** Returns whether {@link BatchSealer} built the batch. A slice of a sealed batch is not sealed. */
    public boolean isSealed() {
        return sealed;
    }

    public void writeTo(WireWriter writer) {
        writer.writeRawBytes(getBuffer(), offset, getEncodedLength());
    }

    /** Returns the array that holds the encoding at {@link #getOffset}. Callers must not modify it. */
    public byte[] getBuffer() {
        if (metadataOnly) {
            throw new IllegalStateException(this + " was wrapped without its blocks");
        }
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getEncodedLength() {
        return peekEncodedLength(buffer, offset);
    }

    public int getMetadataLength() {
        return peekMetadataLength(buffer, offset);
    }

    /** Returns a checksum that covers the whole encoding, through the block checksums. */
    public int getChecksum() {
        return LittleEndian.getInt(buffer, offset);
    }

    public long getTerm() {
        return term;
    }

    public long getFirstSeqNo() {
        return firstSeqNo;
    }

    /** Returns the inclusive end of the range. */
    public long getLastSeqNo() {
        return lastSeqNo;
    }

    public long getMappingVersion() {
        return mappingVersion;
    }

    public int getOperationCount() {
        return operationCount;
    }

    /** Returns the request id of each run of operations, in order. */
    public List<RequestId> getRequestIds() {
        return requestIds;
    }

    /** Returns the sources, which may include some that no operation refers to. */
    public SourceBlocks getSources() {
        return sources;
    }

    /** Returns whether every operation generated its id. */
    public boolean hasOnlyGeneratedIds() {
        return hasOnlyGeneratedIds;
    }

    /** Returns whether no operation is a delete or supersedes a live version. */
    public boolean isAppendOnly() {
        return isAppendOnly;
    }

    /** Returns the length of the sources if every operation indexes one of a single uncompressed block, and otherwise or if unknown -1. */
    int getPlainSourceBytes() {
        return plainSourceBytes;
    }

    /** Returns the index of the operation with {@code seqNo}, or -1. A batch without gaps needs no search. */
    public int findOperationIndex(long seqNo) {
        long offset = seqNo - firstSeqNo;
        if (offset >= 0 && offset < operationCount && getSeqNo((int) offset) == seqNo) {
            return (int) offset;
        }
        int index = findCeilingIndex(seqNo);
        return index < operationCount && getSeqNo(index) == seqNo ? index : -1;
    }

    /** Returns the index of the first operation at or above {@code seqNo}, or the operation count. */
    public int findCeilingIndex(long seqNo) {
        int low = 0;
        int high = operationCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getSeqNo(middle) < seqNo) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    public long getSeqNo(int index) {
        return firstSeqNo + getValue(BatchColumn.SEQ_NO_OFFSET, index);
    }

    public OperationType getType(int index) {
        return getValue(BatchColumn.DELETE_FLAG, index) == 0 ? OperationType.INDEX : OperationType.DELETE;
    }

    public long getVersion(int index) {
        return getValue(BatchColumn.VERSION, index);
    }

    /** See {@link Operation#previousSeqNo}. */
    public long getPreviousSeqNo(int index) {
        long distance = getValue(BatchColumn.PREVIOUS_DISTANCE, index);
        return distance == 0 ? Operation.NO_SEQ_NO : getSeqNo(index) - distance;
    }

    public RequestId getRequestId(int index) {
        return requestIds.get((int) getValue(BatchColumn.REQUEST_INDEX, index));
    }

    public int getItemIndex(int index) {
        return (int) getValue(BatchColumn.ITEM_INDEX, index);
    }

    public int getSourceIndex(int index) {
        return (int) getValue(BatchColumn.SOURCE_INDEX, index);
    }

    /** Returns whether this operation generated its id. A later operation on that id names it explicitly. */
    public boolean hasGeneratedId(int index) {
        return getIdLength(index) == 0;
    }

    public String getId(int index) {
        return hasGeneratedId(index)
                ? GeneratedIds.formatId(getRequestId(index), getItemIndex(index))
                : new String(buffer, getKeyOffset(index), getIdLength(index), UTF_8);
    }

    /** Returns the id in UTF-8, or an empty array if the operation generated it. */
    public byte[] getExplicitIdBytes(int index) {
        int start = getKeyOffset(index);
        return Arrays.copyOfRange(buffer, start, start + getIdLength(index));
    }

    byte[] getRoutingBytes(int index) {
        return Arrays.copyOfRange(buffer, getKeyOffset(index) + getIdLength(index), getRoutingEnd(index));
    }

    public @Nullable String getRouting(int index) {
        int start = getKeyOffset(index) + getIdLength(index);
        int length = getRoutingEnd(index) - start;
        return length == 0 ? null : new String(buffer, start, length, UTF_8);
    }

    private int getRoutingEnd(int index) {
        return getKeyOffset(index + 1) - (hasInheritedTime(index) ? INHERITED_TIME_BYTES : 0);
    }

    boolean hasInheritedTime(int index) {
        if (buffer[offset + FORMAT_VERSION_OFFSET] <= COLUMN_FORMAT_VERSION) {
            return false;
        }
        int markerOffset = getKeyOffset(index + 1) - INHERITED_TIME_BYTES;
        return markerOffset >= getKeyOffset(index) && buffer[markerOffset] == INHERITED_TIME_MARKER;
    }

    public Operation getOperation(int index) {
        return new Operation(
                getSeqNo(index),
                getType(index),
                hasGeneratedId(index) ? null : getId(index),
                getRouting(index),
                getVersion(index),
                getPreviousSeqNo(index),
                getRequestId(index),
                getItemIndex(index),
                hasInheritedTime(index)
                        ? LittleEndian.getLong(buffer, getKeyOffset(index + 1) - Long.BYTES)
                        : Operation.NO_TIME);
    }

    /** Returns whether {@link #getOperation} is equal for both, without decoding their keys. */
    boolean hasSameOperation(int index, Batch other, int otherIndex) {
        for (BatchColumn column : BatchColumn.OF_OPERATION) {
            if (getValue(column, index) != other.getValue(column, otherIndex)) {
                return false;
            }
        }
        return getSeqNo(index) == other.getSeqNo(otherIndex)
                && getRequestId(index).equals(other.getRequestId(otherIndex))
                && Arrays.equals(
                        buffer,
                        getKeyOffset(index),
                        getKeyOffset(index + 1),
                        other.buffer,
                        other.getKeyOffset(otherIndex),
                        other.getKeyOffset(otherIndex + 1));
    }

    /** Appends the id, the routing and the inherited time of an operation, as they are stored. */
    void writeKey(int index, WireWriter writer) {
        int start = getKeyOffset(index);
        writer.writeRawBytes(buffer, start, getKeyOffset(index + 1) - start);
    }

    /**
     * Returns a number of operations from {@code index} on, at least 1, that differ only in their consecutive sequence numbers, item
     * indices and source indices. It takes no time per operation, and may be less than the true length.
     */
    public int getRunLength(int index) {
        if (getKeyOffset(index + 1) != getKeyOffset(index)) {
            return 1;
        }
        int endIndex = operationCount;
        for (int ordinal = 0; ordinal < columns.length && endIndex > index + 1; ordinal++) {
            endIndex =
                    Math.min(endIndex, columns[ordinal].findRunEnd(index, BatchColumn.ALL.get(ordinal).generatedSlope));
        }
        return endIndex - index;
    }

    /** As {@link #getRunLength}, for operations of any kind with consecutive sequence numbers and source indices. */
    public int getSourceRunLength(int index) {
        int endIndex = Math.min(
                columns[BatchColumn.SEQ_NO_OFFSET.ordinal()].findRunEnd(index, 1),
                columns[BatchColumn.SOURCE_INDEX.ordinal()].findRunEnd(index, 1));
        return Math.min(operationCount, endIndex) - index;
    }

    private int getIdLength(int index) {
        return (int) getValue(BatchColumn.ID_LENGTH, index);
    }

    private int getKeyOffset(int index) {
        return keysOffset + (index == 0 ? 0 : (int) getValue(BatchColumn.KEY_END, index - 1));
    }

    long getValue(BatchColumn column, int index) {
        return columns[column.ordinal()].getValue(Objects.checkIndex(index, operationCount));
    }

    @Override
    public String toString() {
        return "Batch[term=" + term + ", seqNo=" + firstSeqNo + ".." + lastSeqNo + ", operationCount=" + operationCount
                + "]";
    }
}
