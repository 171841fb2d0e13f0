package io.seqstore.node.write;

import io.seqstore.node.shard.health.NodePressure;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.ToIntFunction;

/**
 * Limits the rate at which the primaries of one loop write to a node with an indexing backlog. Every index gets the same rate, which
 * falls as that node's pressure rises. The largest writers therefore wait first, and the small parts of a scattered bulk last.
 * Not thread-safe. See journal/926-pacing-by-rate.md.
 */
final class BacklogPacer {
    /** The pressure from which the health policy counts a node as loaded. */
    static final int REFERENCE_PERCENT = 70;

    private static final double REFERENCE_BYTES_PER_SECOND = 64 << 20;

    /** The rate at the limit of the backlog is then 128 KiB/s. */
    private static final double PERCENT_PER_HALVING = 30.0 / 9;

    /** Covers two ticks, and lets the requests of one scattered bulk start together. */
    private static final long BURST_MILLIS = 100;

    /** Below the limit of the backlog, one request of any size delays its successor by at most this long. */
    private static final long MAX_DEBT_MILLIS = 1_000;

    private static final int STOP_PERCENT = 100;

    private final ToIntFunction<String> backlogPercents;
    private final Map<FlowKey, Flow> flows = new HashMap<>();

    /** Exactly one of {@link #endPacing} and {@link #rejectForBacklog} is called once. Neither may call back into the pacer. */
    interface Write {
        long getCostBytes();

        long getDeadlineMillis();

        boolean isExempt(int backlogPercent);

        void endPacing(long delayMillis);

        void rejectForBacklog(String nodeName, int backlogPercent);
    }

    private record FlowKey(long indexId, String nodeName) {}

    private record WaitingWrite(Write write, long startMillis) {}

    private static final class Flow {
        final Queue<WaitingWrite> waitingWrites = new ArrayDeque<>();

        /** The started bytes that the rate had not yet covered at {@link #updateMillis}. */
        double debtBytes;

        long updateMillis;
    }

    /** @param backlogPercents returns the current pressure of a node */
    BacklogPacer(ToIntFunction<String> backlogPercents) {
        this.backlogPercents = backlogPercents;
    }

    static double computeBytesPerSecond(int backlogPercent) {
        return REFERENCE_BYTES_PER_SECOND
                * Math.pow(2, (REFERENCE_PERCENT - Math.min(backlogPercent, STOP_PERCENT)) / PERCENT_PER_HALVING);
    }

    /** @param nodeName the node with the highest pressure among those of the write's shard */
    void submitWrite(long indexId, String nodeName, Write write, long nowMillis) {
        Flow flow = flows.computeIfAbsent(new FlowKey(indexId, nodeName), _ -> new Flow());
        flow.waitingWrites.add(new WaitingWrite(write, nowMillis));
        startDueWrites(nodeName, flow, nowMillis);
    }

    boolean hasWaitingWrites() {
        for (Flow flow : flows.values()) {
            if (!flow.waitingWrites.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Call it on every tick. */
    void advanceFlows(long nowMillis) {
        flows.entrySet().removeIf(entry -> {
            String nodeName = entry.getKey().nodeName;
            Flow flow = entry.getValue();
            startDueWrites(nodeName, flow, nowMillis);
            flow.waitingWrites.removeIf(waiting -> {
                boolean isExpired = nowMillis >= waiting.write.getDeadlineMillis();
                if (isExpired) {
                    waiting.write.rejectForBacklog(nodeName, backlogPercents.applyAsInt(nodeName));
                }
                return isExpired;
            });
            return flow.waitingWrites.isEmpty() && flow.debtBytes == 0;
        });
    }

    private void startDueWrites(String nodeName, Flow flow, long nowMillis) {
        int backlogPercent = backlogPercents.applyAsInt(nodeName);
        double bytesPerMilli = computeBytesPerSecond(backlogPercent) / 1000;
        flow.debtBytes = Math.max(
                0,
                Math.min(flow.debtBytes, bytesPerMilli * MAX_DEBT_MILLIS)
                        - bytesPerMilli * (nowMillis - flow.updateMillis));
        flow.updateMillis = nowMillis;
        for (WaitingWrite next = flow.waitingWrites.peek(); next != null; next = flow.waitingWrites.peek()) {
            boolean isDue = backlogPercent <= NodePressure.DELAY_THRESHOLD_PERCENT
                    || (backlogPercent < STOP_PERCENT && flow.debtBytes <= bytesPerMilli * BURST_MILLIS);
            if (!isDue && !next.write.isExempt(backlogPercent)) {
                return;
            }
            flow.waitingWrites.remove();
            flow.debtBytes += next.write.getCostBytes();
            next.write.endPacing(nowMillis - next.startMillis);
        }
    }
}
