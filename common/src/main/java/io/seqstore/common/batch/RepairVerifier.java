package io.seqstore.common.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.JsonValidator;
import io.seqstore.common.column.SourceAssembler;
import io.seqstore.common.column.SourceDigest;
import io.seqstore.common.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Verifies the candidates of {@link BatchRepair} by redundancy other than their CRC32C, which a wrong candidate also has. The input is
 * arbitrary, so any exception of a decoder rejects it.
 */
final class RepairVerifier {
    private RepairVerifier() {}

    static boolean isIntactBlock(SourceBlocks sources, int blockIndex) {
        Block block = sources.getBlock(blockIndex);
        try {
            return block.columns() != null
                    ? hasSourceDigest(block, block.columns().sourceDigest())
                    : hasValidRows(sources, blockIndex) && hasOriginalCompression(block);
        } catch (RuntimeException e) {
            return false;
        }
    }

    /** The digest folds a CRC32C per source, which misses a wrong repair within one uncompressed source, so each is parsed too. */
    private static boolean hasSourceDigest(Block block, long expectedDigest) {
        // The cache identifies pages by their checksums, so it must not see a wrong candidate.
        SourceAssembler assembler = new SourceAssembler(block.openColumns(/* isCached= */ false));
        SourceDigest digest = new SourceDigest();
        for (int row = 0; row < block.sourceCount(); row++) {
            int length = assembler.assembleSource(row);
            digest.addSource(assembler.getBuffer(), 0, length);
            validateSource(Arrays.copyOf(assembler.getBuffer(), length));
        }
        return digest.getValue() == expectedDigest;
    }

    private static boolean hasValidRows(SourceBlocks sources, int blockIndex) {
        Block block = sources.getBlock(blockIndex);
        SourceReader reader = new SourceReader();
        long payloadBytes = Integer.BYTES;
        for (int row = 0; row < block.sourceCount(); row++) {
            reader.seek(sources, sources.getFirstSourceIndex(blockIndex) + row);
            validateSource(reader.toByteArray());
            int lengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(reader.getLength() | 1);
            payloadBytes += reader.getLength() + Math.ceilDiv(lengthBits, 7);
        }
        return payloadBytes == block.rawLength();
    }

    /** A row block has no digest, but its frame is a function of its payload. A damaged frame is not the output of a compressor. */
    private static boolean hasOriginalCompression(Block block) {
        if (block.storedLength() == block.rawLength()) {
            return true;
        }
        WireReader stored = block.openStoredBytes();
        int offset = stored.getPosition();
        byte[] payload = new byte[block.rawLength()];
        BlockCodec.decompressBlock(stored.getBuffer(), offset, block.storedLength(), payload, 0, payload.length);
        byte[] frame = Arrays.copyOfRange(stored.getBuffer(), offset, offset + block.storedLength());
        return Arrays.stream(RowCompression.values())
                .anyMatch(compression -> Arrays.equals(frame, compression.compressRows(payload, payload.length)));
    }

    /** Throws unless {@code source} is a JSON object, or the empty source of a delete. */
    private static void validateSource(byte[] source) {
        if (source.length > 0) {
            JsonValidator validator = new JsonValidator(source, source.length, /* isLineDelimited= */ false);
            validator.validateDocument(validator.skipByteOrderMark(0));
        }
    }

    /** Returns whether the metadata has the invariants of every batch, which zeros or foreign bytes violate. */
    static boolean hasConsistentMetadata(Batch batch) {
        try {
            BitSet usedSources = new BitSet();
            SourceReader reader = new SourceReader();
            for (int index = 0; index < batch.getOperationCount(); index++) {
                Operation operation = batch.getOperation(index);
                if (!isInOrder(batch, index)
                        || !isText(batch.getExplicitIdBytes(index))
                        || !isText(batch.getRoutingBytes(index))) {
                    return false;
                }
                if (operation.type() == OperationType.INDEX) {
                    if (usedSources.get(batch.getSourceIndex(index)) || hasEmptySource(batch, index, reader)) {
                        return false;
                    }
                    usedSources.set(batch.getSourceIndex(index));
                }
            }
            return batch.getMetadataLength() + batch.getSources().getStoredBytes() == batch.getEncodedLength()
                    || BatchParity.hasParity(batch);
        } catch (RuntimeException e) {
            return false;
        }
    }

    private static boolean isInOrder(Batch batch, int index) {
        long seqNo = batch.getSeqNo(index);
        if (index == 0) {
            return seqNo >= batch.getFirstSeqNo() && seqNo <= batch.getLastSeqNo();
        }
        return seqNo > batch.getSeqNo(index - 1)
                && seqNo <= batch.getLastSeqNo()
                && (batch.getItemIndex(index) > batch.getItemIndex(index - 1)
                        || !batch.getRequestId(index).equals(batch.getRequestId(index - 1)));
    }

    /** Returns whether {@code key} is valid UTF-8 without a zero byte. */
    private static boolean isText(byte[] key) {
        String text = new String(key, UTF_8);
        return text.indexOf('\0') < 0 && Arrays.equals(text.getBytes(UTF_8), key);
    }

    private static boolean hasEmptySource(Batch batch, int index, SourceReader reader) {
        try {
            return reader.seek(batch, index).getLength() == 0;
        } catch (CorruptDataException e) {
            return false; // The block has damage of its own.
        }
    }
}
