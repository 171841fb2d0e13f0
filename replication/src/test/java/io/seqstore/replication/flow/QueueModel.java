package io.seqstore.replication.flow;

import io.seqstore.common.RangeSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Nodes with links, a log with group commit and an indexer, in steps of 1 ms. The production flow control admits their
 * writes. The verdicts of the production health policy are recorded, and remove nothing.
 */
final class QueueModel {
    private static final int COPY_COUNT = 3;
    private static final long BACKLOG_LIMIT_MILLIS = 2_500;

    final Random random;
    final List<Node> nodes;

    /** When a copy on each node was first overdue. */
    final Map<Node, Long> overdueMillisByNode = new HashMap<>();

    long nowMillis;

    private final List<Index> indices = new ArrayList<>();
    private final Map<Long, List<Runnable>> eventsByMillis = new HashMap<>();

    /** Draws 3 to 6 nodes whose capacities differ by up to a factor of 2. */
    QueueModel(long seed) {
        random = new Random(seed);
        int syncMillis = random.nextInt(1, 9);
        int diskBytesPerMilli = random.nextInt(40_000, 200_000);
        nodes = IntStream.range(0, random.nextInt(COPY_COUNT, 7))
                .mapToObj(number ->
                        new Node("node-" + number, syncMillis, diskBytesPerMilli + random.nextInt(diskBytesPerMilli)))
                .toList();
    }

    Index addIndex(int shardCount) {
        indices.add(new Index(indices.size(), shardCount));
        return indices.getLast();
    }

    Node drawNode() {
        return nodes.get(random.nextInt(nodes.size()));
    }

    /** Returns the share of the copies on {@code node} that have been overdue. */
    double computeOverdueShare(Node node) {
        return indices.stream()
                .flatMap(index -> index.shards.stream())
                .flatMap(shard -> shard.copies.stream())
                .filter(copy -> copy.node.equals(node))
                .mapToInt(copy -> copy.wasOverdue ? 1 : 0)
                .average()
                .orElseThrow();
    }

    void runFor(long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            eventsByMillis.getOrDefault(nowMillis, List.of()).forEach(Runnable::run);
            eventsByMillis.remove(nowMillis);
            indices.forEach(Index::startWrites);
            nodes.forEach(Node::runStep);
        }
    }

    private void scheduleEvent(long delayMillis, Runnable event) {
        eventsByMillis
                .computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>())
                .add(event);
    }

    private record Write(long byteCount, long arrivalMillis, boolean closedLoop) {}

    private record LogRecord(Copy copy, long seqNo, long byteCount) {}

    final class Node {
        int syncMillis;
        int linkMillis = 1;
        long indexedBytesPerMilli = Integer.MAX_VALUE;
        long pauseEndMillis;
        int maxBacklogPercent;
        final long diskBytesPerMilli;

        private final String name;
        private final FlowControl flowControl = new FlowControl(1 << 30);
        private final LoadMeter loadMeter = new LoadMeter(this::computeBacklogPercent);
        private final HealthPolicy healthPolicy = new HealthPolicy();
        private final List<Shard> primaries = new ArrayList<>();
        private List<LogRecord> uncommittedRecords = new ArrayList<>();
        private List<LogRecord> committingRecords = List.of();
        private long commitEndMillis;
        private long unindexedBytes;

        Node(String name, int syncMillis, long diskBytesPerMilli) {
            this.name = name;
            this.syncMillis = syncMillis;
            this.diskBytesPerMilli = diskBytesPerMilli;
        }

        @Override
        public String toString() {
            return name;
        }

        private int computeBacklogPercent() {
            return (int) (100 * unindexedBytes / indexedBytesPerMilli / BACKLOG_LIMIT_MILLIS);
        }

        private void runStep() {
            if (nowMillis >= Math.max(commitEndMillis, pauseEndMillis)) {
                committingRecords.forEach(this::acknowledgeRecord);
                committingRecords = uncommittedRecords;
                uncommittedRecords = new ArrayList<>();
                long byteCount = committingRecords.stream()
                        .mapToLong(LogRecord::byteCount)
                        .sum();
                commitEndMillis = byteCount == 0 ? 0 : nowMillis + syncMillis + byteCount / diskBytesPerMilli;
            }
            unindexedBytes = Math.max(0, unindexedBytes - indexedBytesPerMilli);
            maxBacklogPercent = Math.max(maxBacklogPercent, computeBacklogPercent());
            primaries.forEach(Shard::flush);
            flowControl.serveWaitingShards(nowMillis, () -> {});
        }

        private void acknowledgeRecord(LogRecord record) {
            unindexedBytes += record.byteCount();
            NodeLoad load = loadMeter.sampleLoad(nowMillis);
            Copy copy = record.copy();
            scheduleEvent(copy.getLinkMillis(), () -> {
                copy.durableSlots.addRange(record.seqNo(), record.seqNo());
                copy.progress.recordDurableSlots(copy.durableSlots, load, nowMillis);
            });
        }
    }

    /** A tenant with open-loop and closed-loop writers. Each write goes to a random shard. */
    final class Index {
        double writesPerSecond;
        int writerCount;
        long writeBytes = 200_000;
        long acknowledgedBytes;
        int pendingCount;

        private final List<Shard> shards;
        private final List<Long> latenciesMillis = new ArrayList<>();
        private int busyWriterCount;

        Index(long indexId, int shardCount) {
            int offset = random.nextInt(nodes.size());
            shards = IntStream.range(0, shardCount)
                    .mapToObj(number -> new Shard(this, indexId, offset + number))
                    .toList();
        }

        void resetStatistics() {
            latenciesMillis.clear();
            acknowledgedBytes = 0;
        }

        long computeP99Millis() {
            Collections.sort(latenciesMillis);
            return latenciesMillis.get(latenciesMillis.size() * 99 / 100);
        }

        private void startWrites() {
            for (; busyWriterCount < writerCount; busyWriterCount++) {
                startWrite(true);
            }
            if (random.nextDouble(1_000) < writesPerSecond) {
                startWrite(false);
            }
        }

        private void startWrite(boolean closedLoop) {
            pendingCount++;
            shards.get(random.nextInt(shards.size())).queuedWrites.add(new Write(writeBytes, nowMillis, closedLoop));
        }

        private void finishWrite(Write write) {
            pendingCount--;
            busyWriterCount -= write.closedLoop() ? 1 : 0;
            acknowledgedBytes += write.byteCount();
            latenciesMillis.add(nowMillis - write.arrivalMillis());
        }
    }

    private final class Shard {
        final Queue<Write> queuedWrites = new ArrayDeque<>();
        final Queue<Write> stampedWrites = new ArrayDeque<>();
        final List<Copy> copies = new ArrayList<>();
        final Index index;
        final ShardFlow flow;
        long maxSeqNo = -1;

        Shard(Index index, long indexId, int firstNodeNumber) {
            this.index = index;
            Node primary = nodes.get(firstNodeNumber % nodes.size());
            primary.primaries.add(this);
            flow = new ShardFlow(primary.flowControl, primary.healthPolicy, indexId, primary.name, this::stampWrites);
            copies.add(new Copy(primary, primary, flow.getOwnCopy()));
            for (int offset = 1; offset < COPY_COUNT; offset++) {
                Node node = nodes.get((firstNodeNumber + offset) % nodes.size());
                copies.add(new Copy(primary, node, flow.addCopy(node.name, 1, () -> true)));
            }
        }

        void flush() {
            long minCheckpoint = maxSeqNo;
            long maxCheckpoint = -1;
            for (Copy copy : copies) {
                minCheckpoint = Math.min(minCheckpoint, copy.durableSlots.getCheckpoint());
                maxCheckpoint = Math.max(maxCheckpoint, copy.durableSlots.getCheckpoint());
            }
            for (Copy copy : copies) {
                copy.progress.recordCheckpoint(copy.durableSlots.getCheckpoint(), maxCheckpoint, nowMillis);
                if (copy.progress.isOverdue(nowMillis)) {
                    overdueMillisByNode.putIfAbsent(copy.node, nowMillis);
                    copy.wasOverdue = true;
                }
            }
            while (stampedWrites.size() > maxSeqNo - minCheckpoint) {
                index.finishWrite(stampedWrites.remove());
            }
            stampWrites();
        }

        void stampWrites() {
            while (!queuedWrites.isEmpty()
                    && flow.tryStartWrite(queuedWrites.element().arrivalMillis(), nowMillis)) {
                Write write = queuedWrites.remove();
                stampedWrites.add(write);
                flow.recordCreditWait(nowMillis - write.arrivalMillis(), nowMillis);
                flow.recordBatch(++maxSeqNo, write.byteCount(), nowMillis);
                for (Copy copy : copies) {
                    LogRecord record = new LogRecord(copy, maxSeqNo, write.byteCount());
                    scheduleEvent(copy.getLinkMillis(), () -> copy.node.uncommittedRecords.add(record));
                }
            }
        }
    }

    private static final class Copy {
        final Node primary;
        final Node node;
        final CopyProgress progress;
        final RangeSet durableSlots = new RangeSet();
        boolean wasOverdue;

        Copy(Node primary, Node node, CopyProgress progress) {
            this.primary = primary;
            this.node = node;
            this.progress = progress;
        }

        long getLinkMillis() {
            return node.equals(primary) ? 1 : node.linkMillis;
        }
    }
}
