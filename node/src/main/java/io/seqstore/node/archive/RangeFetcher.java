package io.seqstore.node.archive;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.concurrent.BoundedExecutors;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.apache.lucene.util.IOFunction;

/** Runs the reads of searches and gets on threads of their repository, so that a hung store blocks no other thread. Thread-safe. */
final class RangeFetcher {
    private static final int THREAD_COUNT = 128;

    /** Bounds the responses in progress of one repository. */
    private static final int MAX_HEAP_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 64, 4 << 20, 128 << 20);

    private record Pool(ThreadPoolExecutor threads, Semaphore heapBytes, ReadTimeout timeout) {}

    private final BlobStores stores;
    private final Supplier<ClusterMetadata> metadata;
    private final Duration timeout;
    private final Map<String, Pool> poolsByLocation = new ConcurrentHashMap<>();

    final LongAdder requestCount = new LongAdder();
    final LongAdder fetchedBytes = new LongAdder();
    final LongAdder failureCount = new LongAdder();

    RangeFetcher(BlobStores stores, Supplier<ClusterMetadata> metadata, Duration timeout) {
        this.stores = stores;
        this.metadata = metadata;
        this.timeout = timeout;
    }

    /**
     * Runs {@code read}, which makes one request for {@code byteCount} bytes. The result fails with status 503, at the latest after the timeout.
     *
     * @param cleanup runs once {@code read} has ended or will not start, which can be long after the timeout
     */
    <T> CompletableFuture<T> startRead(
            String repositoryName, int byteCount, IOFunction<BlobStore, T> read, Runnable cleanup) {
        String location = Objects.requireNonNullElse(
                RepositoryLocations.ENTRIES.findValue(metadata.get(), repositoryName), repositoryName);

        Pool pool = poolsByLocation.computeIfAbsent(
                location,
                _ -> new Pool(
                        BoundedExecutors.createExecutor("archive-read", THREAD_COUNT),
                        new Semaphore(MAX_HEAP_BYTES, true),
                        new ReadTimeout(timeout)));
        ReadTimeout.Attempt attempt = pool.timeout.startAttempt();
        CompletableFuture<T> result =
                new CompletableFuture<T>().orTimeout(attempt.timeout().toMillis(), TimeUnit.MILLISECONDS);
        int permitCount = Math.min(byteCount, MAX_HEAP_BYTES);
        try {
            pool.threads.execute(() -> {
                pool.heapBytes.acquireUninterruptibly(permitCount);
                try {
                    if (!result.isDone()) {
                        requestCount.increment();
                        result.complete(read.apply(
                                stores.openStore(RepositoryLocations.getLocation(metadata.get(), repositoryName))));
                        fetchedBytes.add(byteCount);
                        pool.timeout.recordResponse();
                    }
                } catch (IOException | RuntimeException e) {
                    result.completeExceptionally(e);
                } finally {
                    pool.heapBytes.release(permitCount);
                    cleanup.run();
                }
            });
        } catch (StoreException fullQueue) {
            result.completeExceptionally(fullQueue);
            cleanup.run();
        }
        return result.exceptionally(failure -> {
            failureCount.increment();
            if (failure instanceof TimeoutException) {
                pool.timeout.recordTimeout(attempt);
            }
            throw StoreReads.createError(
                    location,
                    switch (failure) {
                        case TimeoutException _ ->
                            "no answer within " + attempt.timeout().toMillis() + "ms, with "
                                    + ArchiveSettings.READ_TIMEOUT.key() + "=" + timeout.toMillis() + "ms";
                        case StoreException error -> error.getReason();
                        default -> failure.toString();
                    });
        });
    }
}
