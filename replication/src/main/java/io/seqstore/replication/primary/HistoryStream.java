package io.seqstore.replication.primary;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.SharedWindow;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.port.CopyStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a copy the slots that it lacks and that the live stream does not bring: for reconciliation, catch-up and gap
 * repair alike. Stable history is read in the background, and unacknowledged bytes stay within a window.
 */
final class HistoryStream {
    /** What a message counts against the window besides its batches. */
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    private final CopyContext copy;
    private final CopyLog log;
    private final Target target;
    private final RangeSet unsentSlots;
    private final RangeSet heldSlots;
    private final List<SentRange> unacknowledgedRanges = new ArrayList<>();
    private SharedWindow.@Nullable Member windowMember;
    private boolean reading;
    private boolean closed;

    /** The session that owns the stream. */
    interface Target {
        void sendRange(long fromSeqNo, long toSeqNo, RangeSet keptRanges, List<Batch> batches);

        void onHistoryGone(long seqNo);

        void onReadFailure(Exception failure);
    }

    private record SentRange(long fromSeqNo, long toSeqNo, long byteCount) {}

    /** The copy needs no batch for {@code heldSlots}, which this stream takes over. */
    HistoryStream(CopyContext copy, Target target, long firstSeqNo, RangeSet heldSlots) {
        this.copy = copy;
        this.log = copy.getLog();
        this.target = target;
        this.heldSlots = heldSlots;
        unsentSlots = RangeSet.of(firstSeqNo, log.getMaxSeqNo());
    }

    void addUnsentRange(long fromSeqNo, long toSeqNo) {
        unsentSlots.addRange(fromSeqNo, toSeqNo);
    }

    /** Queues a lost range again, with its batches even if the copy reported holding them. */
    void resendRange(long fromSeqNo, long toSeqNo) {
        unsentSlots.addRange(fromSeqNo, toSeqNo);
        heldSlots.removeRange(fromSeqNo, toSeqNo);
        unacknowledgedRanges.removeIf(range -> range.fromSeqNo() <= toSeqNo && fromSeqNo <= range.toSeqNo());
    }

    boolean hasUnsentStableSlots() {
        return !unsentSlots.isEmpty() && unsentSlots.getFrom(0) <= log.getGlobalCheckpoint();
    }

    /** Returns the slots that the copy has once all messages sent so far, live ones included, have arrived. */
    RangeSet getSentSlots() {
        return unsentSlots.findGaps(0, log.getMaxSeqNo());
    }

    boolean isIdle() {
        return !reading && unsentSlots.isEmpty() && unacknowledgedRanges.isEmpty();
    }

    boolean hasUnacknowledgedRanges() {
        return !unacknowledgedRanges.isEmpty();
    }

    /** Returns whether the stream has nothing in transit, and waits for its turn in the shared window. */
    boolean isWaitingForTurn() {
        return windowMember != null && windowMember.isWaiting() && unacknowledgedRanges.isEmpty();
    }

    /** Sends to a required copy, which writes wait for and which therefore has its own window. */
    void sendWithinWindow(RangeSet acknowledgedSlots, int windowBytes) {
        leaveSharedWindow();
        while (!reading
                && releaseAcknowledged(acknowledgedSlots) < Math.max(1, windowBytes)
                && !unsentSlots.isEmpty()) {
            sendNextChunk(windowBytes);
        }
    }

    /** Sends to a copy that is catching up, in turns with the host's other replays to {@code nodeName}. */
    void sendWithinSharedWindow(RangeSet acknowledgedSlots, String nodeName, int shareBytes, boolean urgent) {
        if (releaseAcknowledged(acknowledgedSlots) == 0 && !reading && unsentSlots.isEmpty()) {
            leaveSharedWindow();
            return;
        }
        if (windowMember == null) {
            windowMember = copy.getHost()
                    .getSharedWindow(nodeName)
                    .addMember(() -> copy.getExecutor().runAndFlush(() -> {}));
        }
        while (true) {
            // A read returns at least one batch, however small its limit, so it counts as a whole chunk.
            long readingBytes = reading ? copy.getLimits().chunkBytes() : 0;
            windowMember.setUsage(shareBytes, releaseAcknowledged(acknowledgedSlots) + readingBytes);
            int windowBytes = reading || unsentSlots.isEmpty() ? 0 : windowMember.tryTakeTurn(urgent);
            if (windowBytes == 0) {
                return;
            }
            sendNextChunk(windowBytes);
        }
    }

    void close() {
        closed = true;
        leaveSharedWindow();
    }

    private void leaveSharedWindow() {
        if (windowMember != null) {
            windowMember.leave();
            windowMember = null;
        }
    }

    private void sendNextChunk(int windowBytes) {
        long fromSeqNo = unsentSlots.getFrom(0);
        long toSeqNo = unsentSlots.getTo(0);
        // Several messages per window keep the read, the network and the copy's fsync busy together.
        int maxBytes = Math.clamp(windowBytes / 2, 1, copy.getLimits().chunkBytes());
        if (fromSeqNo > log.getGlobalCheckpoint()) {
            sendChunk(HistoryChunk.cutBatches(
                    fromSeqNo, toSeqNo, maxBytes, log.readBatches(fromSeqNo, toSeqNo, maxBytes), heldSlots));
        } else {
            readStableBatches(
                    fromSeqNo,
                    findReadEnd(fromSeqNo, Math.min(toSeqNo, log.getGlobalCheckpoint())),
                    maxBytes,
                    Math.max(SourceBlocks.TARGET_BLOCK_BYTES, copy.getLimits().getMaxBatchWindowCount() * windowBytes));
        }
    }

    /** Returns the bytes that remain unacknowledged. */
    private long releaseAcknowledged(RangeSet acknowledgedSlots) {
        if (unacknowledgedRanges.isEmpty()) {
            return 0;
        }
        unacknowledgedRanges.removeIf(range -> acknowledgedSlots.containsRange(range.fromSeqNo(), range.toSeqNo()));
        return unacknowledgedRanges.stream().mapToLong(SentRange::byteCount).sum();
    }

    private void readStableBatches(long fromSeqNo, long toSeqNo, int maxBytes, int maxBatchBytes) {
        reading = true;
        CopyStore store = log.getStore();
        // A copy that lacks one of these does not confirm it, so a probe has it resent.
        RangeSet held = heldSlots.findOverlap(fromSeqNo, toSeqNo);
        copy.getExecutor()
                .execute(
                        // Only an empty result proves that the rest of the range is void.
                        () -> HistoryChunk.cutBatches(
                                fromSeqNo,
                                toSeqNo,
                                1,
                                store.readBatches(fromSeqNo, toSeqNo, maxBytes, maxBatchBytes),
                                held),
                        chunk -> {
                            reading = false;
                            if (closed) {
                                return;
                            }
                            // Checked after the read: an operation that compaction dropped must never be sent as a
                            // void.
                            if (fromSeqNo <= store.getUnreplayableSeqNo()) {
                                target.onHistoryGone(fromSeqNo);
                            } else {
                                FaultPoints.hit("catch_up.range_read");
                                sendChunk(chunk);
                            }
                        },
                        failure -> {
                            if (!closed) {
                                target.onReadFailure(failure);
                            }
                        });
    }

    /** Held slots at the start are read by themselves. Otherwise the store and then the chunk would each cut the batch after them. */
    private long findReadEnd(long fromSeqNo, long toSeqNo) {
        RangeSet held = heldSlots.findOverlap(fromSeqNo, toSeqNo);
        return !held.isEmpty() && held.getFrom(0) == fromSeqNo ? held.getTo(0) : toSeqNo;
    }

    private void sendChunk(HistoryChunk chunk) {
        unsentSlots.removeRange(chunk.fromSeqNo(), chunk.toSeqNo());
        unacknowledgedRanges.add(new SentRange(
                chunk.fromSeqNo(), chunk.toSeqNo(), MESSAGE_OVERHEAD_BYTES + countBytes(chunk.batches())));
        target.sendRange(chunk.fromSeqNo(), chunk.toSeqNo(), chunk.keptRanges(), chunk.batches());
    }

    static long countBytes(List<Batch> batches) {
        return batches.stream().mapToLong(Batch::getEncodedLength).sum();
    }
}
