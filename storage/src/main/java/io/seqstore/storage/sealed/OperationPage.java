package io.seqstore.storage.sealed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.batch.BlockCodec;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.view.OperationView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The decoded metadata of consecutive operations of a sealed range. Each operation has a byte of flags, and a value only
 * where it differs from what a bulk of generated ids would have. docs/storage-format.md has the layout.
 */
record OperationPage(Operation[] operations, long[] terms, long[] mappingVersions) {
    /** A get decodes one page. */
    static final int MAX_OPERATION_COUNT = 512;

    private static final int NEW_REQUEST = 1;
    private static final int SKIPS_SEQ_NOS = 1 << 1;
    private static final int SKIPS_ITEMS = 1 << 2;
    private static final int HAS_ID = 1 << 3;
    private static final int HAS_ROUTING = 1 << 4;
    private static final int HAS_VERSION = 1 << 5;
    private static final int HAS_PREVIOUS = 1 << 6;
    private static final int IS_DELETE = 1 << 7;

    /** Values of one kind, which are compressed together. The random half of request ids is a stream of its own. */
    private enum Stream {
        FLAGS,
        NUMBERS,
        REQUEST_HEADERS,
        REQUEST_BITS,
        KEY_LENGTHS,
        KEY_BYTES
    }

    /** Writes the operations from {@code startIndex} to the exclusive {@code endIndex}, but not the first sequence number. */
    static void writePage(OperationView view, int startIndex, int endIndex, WireWriter output) {
        WireWriter[] streams = new WireWriter[Stream.values().length];
        Arrays.setAll(streams, index -> new WireWriter());
        WireWriter numbers = streams[Stream.NUMBERS.ordinal()];
        WireWriter headers = streams[Stream.REQUEST_HEADERS.ordinal()];
        KeyCodec ids = new KeyCodec();
        KeyCodec routings = new KeyCodec();
        RequestId requestId = new RequestId(0, 0);
        long nextSeqNo = view.getOperation(startIndex).seqNo();
        int nextItemIndex = 0;
        for (int index = startIndex; index < endIndex; index++) {
            Operation operation = view.getOperation(index);
            int flags = operation.type() == OperationType.DELETE ? IS_DELETE : 0;
            if (index == startIndex
                    || !operation.requestId().equals(requestId)
                    || view.getTerm(index) != view.getTerm(index - 1)
                    || view.getMappingVersion(index) != view.getMappingVersion(index - 1)) {
                flags |= NEW_REQUEST;
                long previousMillis = requestId.getTimestampMillis();
                requestId = operation.requestId();
                long millis = requestId.getTimestampMillis();
                headers.writeVarLong(view.getTerm(index)).writeVarLong(view.getMappingVersion(index));
                headers.writeVarLong(
                        requestId.high() ^ RequestId.of(millis, requestId.low()).high());
                numbers.writeSignedVarLong(millis - previousMillis);
                streams[Stream.REQUEST_BITS.ordinal()].writeLong(requestId.low());
                nextItemIndex = 0;
            }
            if (operation.seqNo() != nextSeqNo) {
                flags |= SKIPS_SEQ_NOS;
                numbers.writeVarLong(operation.seqNo() - nextSeqNo);
            }
            if (operation.itemIndex() != nextItemIndex) {
                flags |= SKIPS_ITEMS;
                numbers.writeSignedVarLong((long) operation.itemIndex() - nextItemIndex);
            }
            if (operation.version() != 1) {
                flags |= HAS_VERSION;
                numbers.writeSignedVarLong(operation.version());
            }
            if (operation.previousSeqNo() >= 0) {
                flags |= HAS_PREVIOUS;
                numbers.writeVarLong(operation.seqNo() - operation.previousSeqNo());
            }
            flags |= ids.writeKey(operation.explicitId(), streams) ? HAS_ID : 0;
            flags |= routings.writeKey(operation.routing(), streams) ? HAS_ROUTING : 0;
            streams[Stream.FLAGS.ordinal()].writeByte(flags);
            nextSeqNo = operation.seqNo() + 1;
            nextItemIndex = operation.itemIndex() + 1;
        }
        for (Stream stream : Stream.values()) {
            WireWriter raw = streams[stream.ordinal()];
            output.writeVarInt(raw.getLength())
                    .writeByteArray(
                            stream == Stream.REQUEST_BITS || raw.getLength() <= 16
                                    ? raw.toByteArray()
                                    : BlockCodec.compressBlock(raw.getBuffer(), raw.getLength()));
        }
    }

    /** Decodes a page whose checksum was verified. */
    static OperationPage readPage(WireReader input, long firstSeqNo) {
        WireReader[] streams = new WireReader[Stream.values().length];
        for (int index = 0; index < streams.length; index++) {
            streams[index] = readStream(input);
        }
        WireReader numbers = streams[Stream.NUMBERS.ordinal()];
        WireReader headers = streams[Stream.REQUEST_HEADERS.ordinal()];
        int count = streams[Stream.FLAGS.ordinal()].getRemainingBytes();
        OperationPage page = new OperationPage(new Operation[count], new long[count], new long[count]);
        KeyCodec ids = new KeyCodec();
        KeyCodec routings = new KeyCodec();
        RequestId requestId = new RequestId(0, 0);
        long term = 0;
        long mappingVersion = 0;
        long seqNo = firstSeqNo;
        int itemIndex = 0;
        for (int index = 0; index < count; index++, seqNo++, itemIndex++) {
            int flags = streams[Stream.FLAGS.ordinal()].readByte();
            if ((flags & NEW_REQUEST) != 0) {
                term = headers.readVarLong();
                mappingVersion = headers.readVarLong();
                RequestId regular = RequestId.of(
                        requestId.getTimestampMillis() + numbers.readSignedVarLong(),
                        streams[Stream.REQUEST_BITS.ordinal()].readLong());
                requestId = new RequestId(regular.high() ^ headers.readVarLong(), regular.low());
                itemIndex = 0;
            }
            seqNo += (flags & SKIPS_SEQ_NOS) != 0 ? numbers.readVarLong() : 0;
            itemIndex += (flags & SKIPS_ITEMS) != 0 ? (int) numbers.readSignedVarLong() : 0;
            long version = (flags & HAS_VERSION) != 0 ? numbers.readSignedVarLong() : 1;
            long previousSeqNo = (flags & HAS_PREVIOUS) != 0 ? seqNo - numbers.readVarLong() : Operation.NO_SEQ_NO;
            page.operations[index] = new Operation(
                    seqNo,
                    (flags & IS_DELETE) != 0 ? OperationType.DELETE : OperationType.INDEX,
                    (flags & HAS_ID) != 0 ? ids.readKey(streams) : null,
                    (flags & HAS_ROUTING) != 0 ? routings.readKey(streams) : null,
                    version,
                    previousSeqNo,
                    requestId,
                    itemIndex);
            page.terms[index] = term;
            page.mappingVersions[index] = mappingVersion;
        }
        return page;
    }

    private static WireReader readStream(WireReader input) {
        int rawLength = input.readVarInt();
        int storedLength = input.readVarInt();
        int offset = input.skipBytes(storedLength);
        if (storedLength == rawLength) {
            return new WireReader(input.getBuffer(), offset, storedLength);
        }
        byte[] raw = new byte[rawLength];
        BlockCodec.decompressBlock(input.getBuffer(), offset, storedLength, raw, rawLength);
        return new WireReader(raw);
    }

    /** Stores each key as the length of the prefix that it shares with the previous one, and the rest. */
    private static final class KeyCodec {
        private byte[] previous = new byte[0];

        /** Returns false, and writes nothing, for null. */
        boolean writeKey(@Nullable String key, WireWriter[] streams) {
            if (key == null) {
                return false;
            }
            byte[] bytes = key.getBytes(UTF_8);
            int mismatchIndex = Arrays.mismatch(bytes, previous);
            int sharedLength = mismatchIndex < 0 ? bytes.length : mismatchIndex;
            streams[Stream.KEY_LENGTHS.ordinal()].writeVarInt(sharedLength).writeVarInt(bytes.length);
            streams[Stream.KEY_BYTES.ordinal()].writeRawBytes(bytes, sharedLength, bytes.length - sharedLength);
            previous = bytes;
            return true;
        }

        String readKey(WireReader[] streams) {
            int sharedLength = streams[Stream.KEY_LENGTHS.ordinal()].readVarInt();
            previous = Arrays.copyOf(previous, streams[Stream.KEY_LENGTHS.ordinal()].readVarInt());
            WireReader suffixes = streams[Stream.KEY_BYTES.ordinal()];
            int suffixLength = previous.length - sharedLength;
            System.arraycopy(
                    suffixes.getBuffer(), suffixes.skipBytes(suffixLength), previous, sharedLength, suffixLength);
            return new String(previous, UTF_8);
        }
    }
}
