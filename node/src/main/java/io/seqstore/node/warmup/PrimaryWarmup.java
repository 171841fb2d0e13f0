package io.seqstore.node.warmup;

import io.seqstore.common.ShardId;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.shard.LocalCopies;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica only stores what its primary has built, so a restarted JVM never compiles the indexer, the sealer or searches. This runs them
 * once per process, on the recent operations of one copy, and discards the results. No copy is search-ready meanwhile. Thread-safe.
 */
public final class PrimaryWarmup implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PrimaryWarmup.class);

    /** A node with fewer documents has no load that its cold code would delay. */
    private static final long MIN_DOCUMENT_COUNT = 100_000;

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final LocalCopies copies;
    private final IndexingService indexing;
    private final WarmupSteps steps;
    private final AtomicBoolean started = new AtomicBoolean();
    private final CompletableFuture<WarmupSchedule.Outcome> outcome = new CompletableFuture<>();

    public PrimaryWarmup(Peers peers, LocalCopies copies, IndexingService indexing, SearchService searches) {
        this.copies = copies;
        this.indexing = indexing;
        steps = new WarmupSteps(peers, copies, indexing, searches);
    }

    /** As {@link IndexingService#getCatchUpBacklog}, but at least 1 during the warm-up, which the first call for an in-sync copy starts. */
    public long getCatchUpBacklog(ShardId shardId) {
        if (!started.get() && isWorthwhile() && started.compareAndSet(false, true)) {
            // A step can block, on a disk for example.
            outcome.completeOnTimeout(
                    WarmupSchedule.Outcome.TIMED_OUT, WarmupSchedule.MAX_DURATION_MILLIS, TimeUnit.MILLISECONDS);
            Thread.ofPlatform().name("warmup").daemon().start(this::runWarmup);
        }
        return Math.max(indexing.getCatchUpBacklog(shardId), started.get() && !outcome.isDone() ? 1 : 0);
    }

    @Override
    public void close() {
        outcome.complete(WarmupSchedule.Outcome.STOPPED);
    }

    private boolean isWorthwhile() {
        return !indexing.hasHadPrimaryRole()
                && copies.getCopies().stream()
                                .mapToLong(copy -> copy.history().getLiveDocumentCount())
                                .sum()
                        >= MIN_DOCUMENT_COUNT;
    }

    private void runWarmup() {
        WarmupSchedule.Sample first = takeSample();
        WarmupSchedule schedule = new WarmupSchedule(first);
        steps.updateBusiestCopy();
        try {
            while (!outcome.isDone()) {
                WarmupSchedule.Sample sample = takeSample();
                schedule.evaluateSample(sample).ifPresent(outcome::complete);
                // The first window shows the write rate. Clients arrive meanwhile, and their code is compiled first.
                if (sample.nowMillis() - first.nowMillis() < WarmupSchedule.WINDOW_MILLIS) {
                    Thread.sleep(RETRY_DELAY);
                } else if (!outcome.isDone()) {
                    runStep();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            close();
        }
        LOG.info(
                "the warm-up ended after {} ms with {}: {}",
                takeSample().nowMillis() - first.nowMillis(),
                steps.describeWork(),
                outcome.join());
    }

    private WarmupSchedule.Sample takeSample() {
        return new WarmupSchedule.Sample(
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                copies.getCopies().stream()
                        .mapToLong(copy -> copy.history().getStableCheckpoint())
                        .sum(),
                steps.getBuildCpuNanos(),
                steps.getSearchCount(),
                indexing.hasHadPrimaryRole());
    }

    /** A step is followed by a pause of its own length, which leaves the processor to the compilers and to live writes. */
    private void runStep() throws InterruptedException {
        long startNanos = System.nanoTime();
        try {
            Thread.sleep(steps.runNextStep() ? Duration.ofNanos(System.nanoTime() - startNanos) : RETRY_DELAY);
        } catch (IOException | RuntimeException e) {
            // The copy may have closed, or left the in-sync set.
            LOG.info("a step of the warm-up failed: {}", e.toString());
            Thread.sleep(RETRY_DELAY);
        }
    }
}
