package io.seqstore.node.indexing;

import io.seqstore.search.index.SegmentBytesSource;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** The offers of one kind that a replica has received, and how long it has waited for a usable one. Thread-safe. */
final class OfferQueue<T> {
    /** A replica does work that is due itself if it can import nothing for this long. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int CAPACITY = 64;

    private final Queue<SegmentOffer<T>> offers = new ArrayBlockingQueue<>(CAPACITY);
    private final SegmentExchange exchange;
    private volatile long waitStartNanos = System.nanoTime();

    OfferQueue(SegmentExchange exchange) {
        this.exchange = exchange;
    }

    /** Drops the offer if the queue is full. */
    void addOffer(SegmentOffer<T> offer) {
        offers.offer(offer);
    }

    void removeOffers(Predicate<? super SegmentOffer<T>> condition) {
        offers.removeIf(condition);
    }

    @Nullable
    SegmentOffer<T> peekOffer() {
        return offers.peek();
    }

    Stream<T> streamDescriptions() {
        return offers.stream().map(SegmentOffer::description);
    }

    /** Makes the only attempt to import {@code offer}. {@code importer} returns whether the offer was usable. */
    void importOffer(SegmentOffer<T> offer, IOFunction<SegmentBytesSource, Boolean> importer) throws IOException {
        try {
            if (importer.apply((file, target) -> exchange.fetchFile(offer.nodeName(), offer.shardId(), file, target))) {
                restartTimeout();
            }
        } finally {
            offers.remove(offer);
        }
    }

    /** Call it whenever no work is due. */
    void restartTimeout() {
        waitStartNanos = System.nanoTime();
    }

    boolean isWaiting() {
        return System.nanoTime() - waitStartNanos < TIMEOUT_NANOS;
    }
}
