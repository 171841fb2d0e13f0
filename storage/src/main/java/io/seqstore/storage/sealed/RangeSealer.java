package io.seqstore.storage.sealed;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.seqstore.columnar.RangeEncoder;
import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes the rows that it has collected, and compares ranges with them. Closing returns it to its pool. Not thread-safe. */
public final class RangeSealer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeSealer.class);
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final Pool pool;
    private final RangeRows rows = new RangeRows();
    private RangeEncoder encoder = new RangeEncoder();

    /** The sealers of a node, whose buffers take several times the size of a range, and their counters. Thread-safe. */
    public static final class Pool {
        private final Deque<RangeSealer> idleSealers = new ConcurrentLinkedDeque<>();
        private final LongAdder encodedCount = new LongAdder();
        private final LongAdder failureCount = new LongAdder();
        private final int rangeBytes;

        public Pool(int rangeBytes) {
            this.rangeBytes = rangeBytes;
        }

        public RangeSealer acquireSealer() {
            RangeSealer sealer = idleSealers.pollFirst();
            return sealer != null ? sealer : new RangeSealer(this);
        }

        public void releaseBuffers() {
            idleSealers.clear();
        }

        public long getEncodedCount() {
            return encodedCount.sum();
        }

        /** Returns the number of ranges that this node encoded and then could not verify. */
        public long getFailureCount() {
            return failureCount.sum();
        }
    }

    private RangeSealer(Pool pool) {
        this.pool = pool;
    }

    public RangeRows getRows() {
        return rows;
    }

    /**
     * Returns the rows, of which there is at least one, as a verified range. Returns null after a defect of the codec; the
     * caller then keeps them as batches.
     */
    public byte @Nullable [] sealRows(Decoder decoder) {
        try {
            byte[] range = encodeRows(rows, encoder);
            verifySources(openVerifiedRange(range, decoder));
            pool.encodedCount.increment();
            return range;
        } catch (RuntimeException e) {
            encoder = new RangeEncoder();
            pool.failureCount.increment();
            LOGGER.error(
                    "cannot seal seqNo={}..{}; these operations stay rows",
                    rows.getOperation(0).seqNo(),
                    rows.getLastSeqNo(),
                    e);
            return null;
        }
    }

    /** Returns a range of the rows, with what lets other copies verify it without decompressing theirs. */
    public SharedRange describeRange(byte[] range) {
        return new SharedRange(range, rows.getStoredDigest(), computeSourceDigest(rows));
    }

    /** Returns whether {@code range}, which may be any bytes, holds exactly the rows. */
    public boolean matchesRows(byte[] range, Decoder decoder) {
        return passesVerification(() -> verifySources(openVerifiedRange(range, decoder)));
    }

    /** As {@link #matchesRows}, for rows without sources. Returns false if they were not stored as the encoder's were. */
    public boolean matchesDigests(SharedRange shared, Decoder decoder) {
        return rows.getStoredDigest() == shared.storedDigest()
                && passesVerification(() -> {
                    long actual = computeSourceDigest(openVerifiedRange(shared.range(), decoder));
                    if (actual != shared.sourceDigest()) {
                        throw new CorruptDataException(
                                "the range has sourceDigest=" + actual + ", expected " + shared.sourceDigest());
                    }
                });
    }

    /** Returns a digest of the bytes and boundaries of all sources, in order. */
    private static long computeSourceDigest(OperationView view) {
        long digest = 0;
        for (int index = 0; index < view.getOperationCount(); index++) {
            OperationView.Source source = view.readSource(index);
            digest = HASHER.hashLongLongToLong(
                    digest, HASHER.hashBytesToLong(source.buffer(), source.offset(), source.length()));
        }
        return digest;
    }

    private static boolean passesVerification(Runnable verification) {
        try {
            verification.run();
            return true;
        } catch (RuntimeException e) {
            LOGGER.debug("a range differs from the local operations, as it does when only one copy has compacted", e);
            return false;
        }
    }

    /** Returns an unverified range. */
    public static byte[] encodeRows(RangeRows rows, RangeEncoder encoder) {
        int operationCount = rows.getOperationCount();
        WireWriter payload = new WireWriter();
        List<RangeHeader.PageLocation> pages = new ArrayList<>();
        for (int index = 0; index < operationCount; index += OperationPage.MAX_OPERATION_COUNT) {
            int offset = payload.getLength();
            OperationPage.writePage(
                    rows, index, Math.min(operationCount, index + OperationPage.MAX_OPERATION_COUNT), payload);
            pages.add(new RangeHeader.PageLocation(
                    rows.getOperation(index).seqNo(),
                    payload.getLength(),
                    Checksums.computeCrc32c(payload.getBuffer(), offset, payload.getLength() - offset)));
        }
        for (int index = 0; index < operationCount; index++) {
            OperationView.Source source = rows.readSource(index);
            encoder.addSource(source.buffer(), source.offset(), source.length());
        }
        byte[] sources = encoder.finishRange();
        payload.writeRawBytes(sources, 0, sources.length);
        return new RangeHeader(
                        rows.getOperation(0).seqNo(),
                        rows.getLastSeqNo(),
                        operationCount,
                        rows.getRawBytes(),
                        rows.isAppendOnly(),
                        Checksums.computeCrc32c(payload.getBuffer(), 0, payload.getLength()),
                        pages)
                .encodeRange(payload);
    }

    /** Verifies everything but the sources, with the code that later reads use. */
    private RangeView openVerifiedRange(byte[] range, Decoder decoder) {
        RangeHeader header = RangeHeader.verifyRange(range);
        if (header.operationCount() != rows.getOperationCount()
                || header.firstSeqNo() != rows.getOperation(0).seqNo()
                || header.lastSeqNo() != rows.getLastSeqNo()
                || header.appendOnly() != rows.isAppendOnly()) {
            throw new CorruptDataException(
                    header + " does not describe the rows with operationCount=" + rows.getOperationCount());
        }
        RangeView view = RangeView.wrap(range, 0, decoder);
        for (int index = 0; index < rows.getOperationCount(); index++) {
            if (!view.getOperation(index).equals(rows.getOperation(index))
                    || view.getTerm(index) != rows.getTerm(index)
                    || view.getMappingVersion(index) != rows.getMappingVersion(index)) {
                throw new CorruptDataException("the range differs from " + rows.getOperation(index));
            }
        }
        return view;
    }

    private void verifySources(RangeView view) {
        for (int index = 0; index < rows.getOperationCount(); index++) {
            if (!view.readSource(index).hasSameBytes(rows.readSource(index))) {
                throw new CorruptDataException("the range has another source at seqNo="
                        + rows.getOperation(index).seqNo());
            }
        }
    }

    @Override
    public void close() {
        rows.clear();
        // A single large request must not keep its buffers for ever.
        if (rows.getCapacityBytes() <= 4L * pool.rangeBytes) {
            pool.idleSealers.addFirst(this);
        }
    }
}
