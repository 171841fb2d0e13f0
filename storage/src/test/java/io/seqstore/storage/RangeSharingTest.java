package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.storage.sealed.RangeSealer;
import io.seqstore.storage.sealed.SharedRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Two copies receive the same batches. The first encodes the ranges, and offers them to the second. */
class RangeSharingTest {
    private final List<SharedRange> rangesInTransit = new ArrayList<>();
    private TestStorage encoder;
    private TestStorage receiver;
    private CopyModel model;
    private long nowMillis;

    @Test
    void receiverEncodesNothingWhileRangesArrive() throws IOException {
        createCopies(1);
        model.appendOnly = true;

        runRounds(200, true);

        assertThat(encoder.storage.getSealingStatistics().encodedRangeCount()).isGreaterThan(10);
        assertThat(receiver.storage.getSealingStatistics().encodedRangeCount()).isZero();
        assertThat(receiver.storage.getSealingStatistics().adoptedRangeCount())
                .isEqualTo(encoder.storage.getSealingStatistics().encodedRangeCount());
        model.verifyHistory(receiver.copy);
    }

    @Test
    void backlogOfRowSegmentsIsEncodedOnce() throws IOException {
        createCopies(3);
        model.appendOnly = true;
        for (int index = 0; index < 200; index++) {
            writeBatch();
            if (index % 7 == 0 || index % 11 == 0) {
                (index % 7 == 0 ? encoder : receiver).copy.flush();
            }
        }

        for (int pass = 0; pass < 30; pass++) {
            encoder.storage.runSealing(nowMillis += 100);
            rangesInTransit.forEach(receiver.copy::offerSealedRange);
            rangesInTransit.clear();
            receiver.storage.runSealing(nowMillis);
        }

        assertThat(receiver.storage.getSealingStatistics().adoptedRangeCount()).isGreaterThan(20);
        assertThat(receiver.storage.getSealingStatistics().encodedRangeCount()).isZero();
        model.verifyHistory(receiver.copy);
    }

    @Test
    void receiverEncodesLostRangesAndThenAdoptsAgain() throws IOException {
        createCopies(2);
        model.appendOnly = true;

        runRounds(100, false);
        assertThat(receiver.storage.getSealingStatistics().encodedRangeCount()).isGreaterThan(5);
        runRounds(30, true);
        SealingStatistics realigned = receiver.storage.getSealingStatistics();
        runRounds(100, true);

        assertThat(receiver.storage.getSealingStatistics().encodedRangeCount())
                .isEqualTo(realigned.encodedRangeCount());
        assertThat(receiver.storage.getSealingStatistics().adoptedRangeCount())
                .isGreaterThan(realigned.adoptedRangeCount() + 5);
        model.verifyHistory(receiver.copy);
    }

    @Test
    void noOfferChangesTheHistory() throws IOException {
        long adoptedCount = 0;
        for (int seed = 0; seed < 40; seed++) {
            createCopies(seed);
            SplittableRandom random = new SplittableRandom(seed);
            for (int step = 0; step < 200; step++) {
                model.appendOnly = random.nextInt(4) > 0;
                runRandomStep(random);
            }
            model.verifyHistory(encoder.copy);
            model.verifyHistory(receiver.copy);
            receiver.copy.scrubFiles(byteCount -> {});
            adoptedCount += receiver.storage.getSealingStatistics().adoptedRangeCount();
        }
        assertThat(adoptedCount).isGreaterThan(40);
    }

    @Test
    void rangeOfACompactedCopyDoesNotSplitARequest() throws IOException {
        for (int seed = 0; seed < 40; seed++) {
            createCopies(seed);
            for (int count = 0; count < 20; count++) {
                writeBatch();
            }
            encoder.copy.compact();
            encoder.storage.runSealing(nowMillis);
            encoder.storage.runSealing(nowMillis += 10_000);
            rangesInTransit.forEach(receiver.copy::offerSealedRange);

            receiver.storage.runSealing(nowMillis);

            model.verifyHistory(receiver.copy);
        }
    }

    /** The pool discards a sealer whose buffer has outgrown four ranges. */
    @Test
    void rangeOfACompactedCopyDoesNotLoadAllRowsThatItSpans() throws IOException {
        createCopies(5);
        writeBatch(model.generateOverwrite("cold", encoder.random));
        for (int count = 0; count < 300; count++) {
            writeBatch(model.generateOverwrite("hot", encoder.random));
        }
        encoder.copy.compact();
        encoder.storage.runSealing(nowMillis);
        encoder.storage.runSealing(nowMillis += 10_000);
        assertThat(rangesInTransit).hasSize(1);
        RangeSealer pooledSealer = receiver.storage.context.sealers.acquireSealer();
        pooledSealer.close();

        receiver.copy.offerSealedRange(rangesInTransit.getFirst());
        receiver.storage.runSealing(nowMillis);

        assertThat(receiver.storage.context.sealers.acquireSealer()).isSameAs(pooledSealer);
        model.verifyHistory(receiver.copy);
    }

    @Test
    void sealingRunsConcurrentlyWithWritesFlushesCompactionsAndReads() throws Exception {
        createCopies(4);
        encoder.copy.setRangeSharing(new Sharing(true, receiver.copy::offerSealedRange));
        AtomicLong clock = new AtomicLong();
        for (int round = 0; round < 30; round++) {
            model.appendOnly = round % 4 > 0;
            CopyModel expected = model.copyModel();
            AtomicBoolean writing = new AtomicBoolean(true);
            try (ExecutorService executor = Executors.newCachedThreadPool()) {
                List<Future<?>> tasks = new ArrayList<>();
                for (TestStorage node : List.of(encoder, receiver)) {
                    for (CopyGuard.IoAction action : List.<CopyGuard.IoAction>of(
                            () -> node.storage.runSealing(clock.addAndGet(20)),
                            round % 2 == 0 ? node.copy::flush : node.copy.writer::writeBatches,
                            () -> node.storage.runCompactions(clock.get()),
                            node.storage::runMerges,
                            () -> verifyRecentOperations(node.copy, expected))) {
                        tasks.add(executor.submit(() -> {
                            do {
                                action.run();
                                LockSupport.parkNanos(1000);
                            } while (writing.get());
                            return true;
                        }));
                    }
                }
                try {
                    for (int index = 0; index < 20; index++) {
                        writeBatch();
                    }
                } finally {
                    writing.set(false);
                }
                for (Future<?> task : tasks) {
                    task.get();
                }
            }
        }

        for (TestStorage node : List.of(encoder, receiver)) {
            model.verifyHistory(node.copy);
            node.restartAfterPowerLoss();
            model.verifyHistory(node.copy);
        }
    }

    /** A version may be absent only if a later operation on its document has let a compaction drop it. */
    private static void verifyRecentOperations(StoredCopy copy, CopyModel expected) {
        expected.entries.tailMap(expected.checkpoint - 60).forEach((seqNo, entry) -> {
            StoredOperation stored = copy.getHistory().readOperation(seqNo);
            if (stored == null) {
                assertThat(copy.getUnreplayableSeqNo()).isGreaterThanOrEqualTo(seqNo);
            } else {
                assertThat(stored.source()).asString(UTF_8).isEqualTo(entry.source());
            }
        });
    }

    private void runRandomStep(SplittableRandom random) throws IOException {
        TestStorage node = random.nextBoolean() ? encoder : receiver;
        switch (random.nextInt(40)) {
            case 0 -> node.copy.compact();
            case 1, 2 -> node.copy.flush();
            case 3, 4 -> node.copy.writer.writeBatches();
            case 5 -> nowMillis += 11_000;
            case 6 -> {
                model.verifyHistory(node.copy);
                node.restartAfterPowerLoss();
                attachCopies();
            }
            default -> {
                if (random.nextBoolean()) {
                    writeBatch();
                } else {
                    node.storage.runMaintenance(nowMillis += 100);
                }
            }
        }
        if (!rangesInTransit.isEmpty() && random.nextBoolean()) {
            int index = random.nextInt(rangesInTransit.size());
            SharedRange shared = random.nextInt(4) == 0 ? rangesInTransit.get(index) : rangesInTransit.remove(index);
            byte[] range = shared.range().clone();
            range[random.nextInt(range.length)] ^= (byte) (random.nextInt(8) == 0 ? 1 : 0);
            receiver.copy.offerSealedRange(shared.withRange(range));
        }
    }

    private void runRounds(int roundCount, boolean delivers) throws IOException {
        for (int round = 0; round < roundCount; round++) {
            writeBatch();
            encoder.storage.runMaintenance(nowMillis += 100);
            if (delivers) {
                rangesInTransit.forEach(receiver.copy::offerSealedRange);
            }
            rangesInTransit.clear();
            receiver.storage.runMaintenance(nowMillis);
        }
    }

    private void writeBatch() throws IOException {
        writeBatch(model.generateBatch(encoder.random));
    }

    private void writeBatch(Batch batch) throws IOException {
        model.checkpoint = model.maxSeqNo;
        model.retentionFloor = model.checkpoint;
        for (TestStorage node : List.of(encoder, receiver)) {
            node.copy.expireTombstones(Long.MAX_VALUE);
            node.copy.appendBatch(batch);
            node.copy.advanceGlobalCheckpoint(model.checkpoint);
            model.appendState(node.copy);
            node.storage.commitLog();
        }
    }

    private void createCopies(long seed) throws IOException {
        encoder = new TestStorage(seed);
        receiver = new TestStorage(seed);
        model = encoder.model;
        rangesInTransit.clear();
        attachCopies();
    }

    private void attachCopies() {
        for (TestStorage node : List.of(encoder, receiver)) {
            node.copy.expireTombstones(Long.MAX_VALUE);
            node.copy.setRangeSharing(new Sharing(node.equals(encoder), rangesInTransit::add));
        }
    }

    private record Sharing(boolean isEncoder, Consumer<SharedRange> receiver) implements RangeSharing {
        @Override
        public void sendRange(SharedRange range) {
            receiver.accept(range);
        }
    }
}
