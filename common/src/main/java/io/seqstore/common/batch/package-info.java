/**
 * The batch encoding that the wire, the write-ahead log, segments and catch-up share.
 *
 * <p>Format version 1. Fixed-width integers are little-endian; {@code var} is LEB128 and {@code svar} is zigzag LEB128.
 *
 * <pre>
 * batch    = prefix metadata block*
 * prefix   = checksum:int32 formatVersion:int8 encodedLength:int32 metadataLength:int32
 * metadata = term:var firstSeqNo:var slotCount:var mappingVersion:var operationCount:var
 *            requestCount:var (requestIdHigh:int64 requestIdLow:int64)*
 *            column{9} keyByteCount:var keyBytes
 *            blockCount:var (sourceCount:var rawLength:var storedLength:var checksum:int32)*
 * column   = width:int8 base:svar slope:svar residual{operationCount}
 * block    = payload, as one zstd frame if storedLength is less than rawLength
 * payload  = source* sourceLength:var* sourceByteCount:int32
 * </pre>
 *
 * <p>Format version 2 needs feature level 3. A batch has it if it is sealed or has a column block, and adds:
 *
 * <pre>
 * metadata = flags:int8, then as above                        1: sealed
 * column   = 0x80 base:svar slope:svar runCount:var endRows:column residuals:column
 * entry    = 0 sourceCount:var rawLength:var storedLength:var checksum:int32
 *            directoryLength:var directoryChecksum:int32 sourceDigest:int64
 * </pre>
 *
 * <p>A block entry that starts with 0 describes a block of {@link io.seqstore.common.column}, whose {@code rawLength} is that of
 * its sources. Its {@link io.seqstore.common.column.SourceDigest} is computed from the sources as they were sent, and the digests
 * of consecutive blocks combine. So a sealed block is checked against the original bytes, and copies compare their batches without
 * decoding them. In a column of runs, the rows before each of {@code endRows} share one residual.
 *
 * <p>From feature level 4, a sealed batch of at least 64 KiB ends with the 4,096 bytes of {@link io.seqstore.common.batch.BatchParity}, which
 * {@code encodedLength} includes. No checksum covers them; each read of the whole batch from a segment computes them again.
 *
 * <p>Format versions 3 and 4 need feature level 4. They are versions 1 and 2 in which at least one key ends with {@code 0xFF
 * inheritedWriteMillis:int64}; see {@link io.seqstore.common.batch.Operation}.
 *
 * <p>Both lengths in the prefix count from the start of the batch. The prefix checksum (CRC32C) covers everything from
 * {@code formatVersion} to the end of the metadata; a block checksum covers the stored bytes of the block. Row {@code i} of a
 * column has the value {@code base + slope * i + residual[i]}, with unsigned residuals of {@code width} bytes. The columns
 * are those of {@link io.seqstore.common.batch.BatchColumn}, in order. All have width 0 in a batch of generated ids.
 */
package io.seqstore.common.batch;
