package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.task.SearchTask;
import io.seqstore.transport.InboundMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the scrolls that this node coordinates. A scroll id names its coordinator, and other nodes forward to it. */
public final class Scrolls {
    private static final Duration MAX_KEEP_ALIVE = Duration.ofHours(24);
    private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(5);
    private static final String ALL_SCROLLS = "_all";

    /**
     * The JSON response for one page.
     *
     * @param lossReporter must be called if {@code body} does not reach the client. Its result fails unless a retry is safe.
     */
    public record Page(byte[] body, Supplier<CompletableFuture<?>> lossReporter) {}

    private static final class Scroll {
        final DistributedSearch search;
        final String owner;
        final SearchContexts.Reservation reservation;

        final AtomicBoolean inUse = new AtomicBoolean();
        final ScrollCursor cursor = new ScrollCursor();
        /** The page that {@link #search} returns next. Guarded by {@link #inUse}. */
        long nextPageIndex = 1;

        volatile Duration keepAlive;
        volatile long lastUseNanos = System.nanoTime();

        Scroll(DistributedSearch search, String owner, SearchContexts.Reservation reservation, Duration keepAlive) {
            this.owner = owner;
            this.search = search;
            this.reservation = reservation;
            this.keepAlive = keepAlive;
        }

        /** A scroll that is in use is closed by its user. */
        void closeUnlessInUse() {
            if (inUse.compareAndSet(false, true)) {
                search.close();
                reservation.close();
            }
        }
    }

    private final Peers peers;
    private final Supplier<SearchTask> taskFactory;
    private final SearchContexts contexts;
    private final SharedQuota quota;
    private final Map<String, Scroll> scrolls = new ConcurrentHashMap<>();

    Scrolls(Peers peers, SearchContexts contexts, Supplier<SearchTask> taskFactory, int maxScrollCount) {
        this.peers = peers;
        this.taskFactory = taskFactory;
        this.contexts = contexts;
        quota = new SharedQuota(maxScrollCount, "open scrolls", SearchSettings.MAX_OPEN_SCROLLS.key());
        SearchMessage.CONTINUE_SCROLL.registerHandler(
                peers, message -> Thread.startVirtualThread(() -> handleContinuation(message)));
        SearchMessage.LIST_SCROLL_INDICES.registerHandler(peers, message -> {
            Scroll scroll = scrolls.get(message.getPayload().readString());
            List<String> indexNames = scroll == null ? List.of() : scroll.search.getIndexNames();
            message.respond(new WireWriter().writeCollection(indexNames, (name, writer) -> writer.writeString(name)));
        });
        SearchMessage.CLEAR_SCROLL.registerHandler(peers, message -> {
            String key = message.getPayload().readString();
            Collection<String> keys = key.equals(ALL_SCROLLS) ? scrolls.keySet() : List.of(key);
            message.respond(new WireWriter()
                    .writeVarInt((int) keys.stream().filter(this::removeScroll).count()));
        });
        SearchMessage.REPORT_LOST_PAGE.registerHandler(peers, this::handleLostPage);
    }

    static void validateKeepAlive(String parameter, Duration keepAlive) {
        if (keepAlive.isNegative() || keepAlive.compareTo(MAX_KEEP_ALIVE) > 0) {
            throw StoreException.ofIllegalArgument("[" + parameter + "] must be between 0 and ["
                    + MAX_KEEP_ALIVE.toHours() + "h], but is [" + keepAlive.toSeconds() + "s]");
        }
    }

    /** Takes ownership of {@code search} and returns an id that cannot be guessed. */
    String registerScroll(DistributedSearch search, Duration keepAlive, String owner, long heapBytes) {
        SearchContexts.Reservation reservation = contexts.reserveRetention(quota, owner, heapBytes);
        String key = UUID.randomUUID().toString();
        scrolls.put(key, new Scroll(search, owner, reservation, keepAlive));
        return new ScrollId(1, key, peers.getLocalNodeName()).toString();
    }

    /** Returns the indices that a scroll reads, or none if it is not open. Blocks. */
    public List<String> listIndexNames(String scrollId) {
        ScrollId id = ScrollId.parse(scrollId);
        if (!peers.isReachable(id.coordinatorName())) {
            throw peers.getMetadata().findNode(id.coordinatorName()) == null
                    ? SearchContexts.createMissingError(scrollId)
                    : StoreException.ofUnavailableShard(
                            "node [" + id.coordinatorName() + "], which holds the scroll, is absent");
        }
        return SearchMessage.LIST_SCROLL_INDICES
                .sendRequest(peers, id.coordinatorName(), new WireWriter().writeString(id.key()), CONTROL_TIMEOUT)
                .join()
                .readList(WireReader::readString);
    }

    /** Returns the page that {@link ScrollCursor} selects. A null {@code keepAlive} keeps the previous value. */
    public CompletableFuture<Page> continueScroll(
            String scrollId, @Nullable Duration keepAlive, boolean totalAsNumber) {
        if (keepAlive != null) {
            validateKeepAlive("scroll", keepAlive);
        }
        ScrollId id = ScrollId.parse(scrollId);
        long requestId = ThreadLocalRandom.current().nextLong();
        WireWriter payload = new WireWriter()
                .writeString(scrollId)
                .writeLong(requestId)
                .writeSignedVarLong(keepAlive == null ? -1 : keepAlive.toMillis())
                .writeBoolean(totalAsNumber);
        try (SearchTask task = taskFactory.get()) {
            task.reserveBytes(0); // Once the page has been read, it can no longer be refused.
            return SearchMessage.CONTINUE_SCROLL
                    .sendRequest(peers, id.coordinatorName(), payload, task.getRemainingTime())
                    .thenApply(reader -> new Page(reader.readByteArray(), () -> reportLostPage(id, requestId, true)))
                    .exceptionallyCompose(failure -> reportLostPage(id, requestId, false)
                            .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
        }
    }

    /** Fails with status 404, which clients do not retry, unless a retry with {@code id} returns the lost page. */
    private CompletableFuture<?> reportLostPage(ScrollId id, long requestId, boolean wasPageReceived) {
        if (!id.isFirst()) {
            return CompletableFuture.completedFuture(id);
        }
        WireWriter payload =
                new WireWriter().writeString(id.key()).writeLong(requestId).writeBoolean(wasPageReceived);
        return SearchMessage.REPORT_LOST_PAGE
                .sendRequest(peers, id.coordinatorName(), payload, CONTROL_TIMEOUT)
                .exceptionally(_ -> {
                    throw SearchContexts.createMissingError(id.toString());
                });
    }

    private void handleLostPage(InboundMessage message) {
        WireReader reader = message.getPayload();
        String key = reader.readString();
        long requestId = reader.readLong();
        boolean wasPageReceived = reader.readBoolean();
        Scroll scroll = scrolls.get(key);
        // A request without a page may have been refused before it reached the cursor.
        if (scroll != null && (scroll.cursor.recordLostPage(requestId) || !wasPageReceived)) {
            message.respond(new WireWriter());
        } else {
            removeScroll(key);
            message.respondWithFailure(SearchContexts.createMissingError(key));
        }
    }

    /** Closes one scroll, or those of all nodes for {@code _all}, and returns how many were open. Blocks. */
    public int clearScroll(String scrollId) {
        ScrollId id = scrollId.equals(ALL_SCROLLS) ? null : ScrollId.parse(scrollId);
        String key = id == null ? ALL_SCROLLS : id.key();
        Stream<String> nodeNames = id == null
                ? peers.getMetadata().getNodes().stream().map(NodeMetadata::name)
                : Stream.of(id.coordinatorName());
        List<CompletableFuture<WireReader>> responses = nodeNames
                .filter(peers::isReachable)
                .map(name -> SearchMessage.CLEAR_SCROLL.sendRequest(
                        peers, name, new WireWriter().writeString(key), CONTROL_TIMEOUT))
                .toList();
        return responses.stream()
                .mapToInt(response -> response.join().readVarInt())
                .sum();
    }

    private void handleContinuation(InboundMessage message) {
        WireReader reader = message.getPayload();
        try (SearchTask task = taskFactory.get()) {
            message.respond(new WireWriter()
                    .writeByteArray(renderPage(
                            ScrollId.parse(reader.readString()),
                            reader.readLong(),
                            reader.readSignedVarLong(),
                            reader.readBoolean(),
                            task)));
        } catch (IOException | InterruptedException | RuntimeException e) {
            message.respondWithFailure(e);
        }
    }

    private byte[] renderPage(ScrollId id, long requestId, long keepAliveMillis, boolean totalAsNumber, SearchTask task)
            throws IOException, InterruptedException {
        Scroll scroll = scrolls.get(id.key());
        if (scroll == null) {
            throw SearchContexts.createMissingError(id.toString());
        }
        if (!scroll.inUse.compareAndSet(false, true)) {
            throw ScrollCursor.createConflict(id, "is serving another request");
        }
        try {
            long pageIndex = scroll.cursor.selectPage(id, requestId);
            if (pageIndex < scroll.nextPageIndex) {
                scroll.search.rewindPage();
                scroll.nextPageIndex--;
            } else if (pageIndex > scroll.nextPageIndex) {
                throw ScrollCursor.createConflict(id, "has not returned page [" + scroll.nextPageIndex + "]");
            }
            if (keepAliveMillis >= 0) {
                scroll.keepAlive = Duration.ofMillis(keepAliveMillis);
                scroll.search.setScrollKeepAlive(scroll.keepAlive);
            }
            SearchResult result = scroll.search.executePage(task);
            scroll.cursor.checkPage(id, !result.getRenderedHits().isEmpty());
            scroll.nextPageIndex++;
            result.scrollId = id.withPageIndex(scroll.nextPageIndex).toString();
            return RawJson.renderObject(task, generator -> result.renderFields(generator, false, totalAsNumber));
        } finally {
            scroll.lastUseNanos = System.nanoTime();
            scroll.inUse.set(false);
            if (!scrolls.containsKey(id.key())) {
                scroll.closeUnlessInUse();
            }
        }
    }

    private boolean removeScroll(String key) {
        Scroll scroll = scrolls.remove(key);
        if (scroll != null) {
            scroll.closeUnlessInUse();
        }
        return scroll != null;
    }

    void removeScrollsOfOwner(String owner) {
        scrolls.forEach((key, scroll) -> {
            if (scroll.owner.equals(owner)) {
                removeScroll(key);
            }
        });
    }

    void removeExpiredScrolls() {
        scrolls.forEach((key, scroll) -> {
            if (!scroll.inUse.get() && System.nanoTime() - scroll.lastUseNanos > scroll.keepAlive.toNanos()) {
                removeScroll(key);
            }
        });
    }
}
