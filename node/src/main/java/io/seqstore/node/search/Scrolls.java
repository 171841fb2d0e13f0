package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.query.SearchTask;
import io.seqstore.transport.InboundMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the scrolls that this node coordinates. A scroll id names its coordinator, and other nodes forward to it. */
public final class Scrolls {
    private static final Duration MAX_KEEP_ALIVE = Duration.ofHours(24);
    private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(5);
    private static final String ALL_SCROLLS = "_all";

    private static final class Scroll {
        final DistributedSearch search;
        /** Holds the heap reservation of the request body. */
        final SearchTask reservation;

        final AtomicBoolean inUse = new AtomicBoolean();
        volatile Duration keepAlive;
        volatile long lastUseNanos = System.nanoTime();

        Scroll(DistributedSearch search, SearchTask reservation, Duration keepAlive) {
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
    private final int maxScrollCount;
    private final Map<String, Scroll> scrolls = new ConcurrentHashMap<>();

    Scrolls(Peers peers, Supplier<SearchTask> taskFactory, int maxScrollCount) {
        this.peers = peers;
        this.taskFactory = taskFactory;
        this.maxScrollCount = maxScrollCount;
        SearchMessage.CONTINUE_SCROLL.registerHandler(
                peers, message -> Thread.startVirtualThread(() -> handleContinuation(message)));
        SearchMessage.LIST_SCROLL_INDICES.registerHandler(peers, message -> {
            Scroll scroll = scrolls.get(message.getPayload().readString());
            List<String> indexNames = scroll == null ? List.of() : scroll.search.getIndexNames();
            message.respond(new WireWriter().writeCollection(indexNames, (name, writer) -> writer.writeString(name)));
        });
        SearchMessage.CLEAR_SCROLL.registerHandler(peers, message -> {
            String scrollId = message.getPayload().readString();
            Collection<String> scrollIds = scrollId.equals(ALL_SCROLLS) ? scrolls.keySet() : List.of(scrollId);
            message.respond(new WireWriter().writeVarInt((int)
                    scrollIds.stream().filter(this::removeScroll).count()));
        });
    }

    static void validateKeepAlive(Duration keepAlive) {
        if (keepAlive.isNegative() || keepAlive.compareTo(MAX_KEEP_ALIVE) > 0) {
            throw StoreException.ofIllegalArgument("[scroll] must be between 0 and [" + MAX_KEEP_ALIVE.toHours()
                    + "h], but is [" + keepAlive.toSeconds() + "s]");
        }
    }

    /** Takes ownership of {@code search} and returns an id that cannot be guessed. */
    synchronized String registerScroll(DistributedSearch search, Duration keepAlive, long heapBytes) {
        if (scrolls.size() >= maxScrollCount) {
            throw StoreException.ofOverload("this node has [" + scrolls.size()
                    + "] open scrolls, the limit of [search.max_open_scroll_context]");
        }
        SearchTask reservation = taskFactory.get();
        reservation.reserveBytes(heapBytes);
        String scrollId = UUID.randomUUID() + "_" + peers.getLocalNodeName();
        scrolls.put(scrollId, new Scroll(search, reservation, keepAlive));
        return scrollId;
    }

    /** Returns the indices that a scroll reads, or none if it is not open. Blocks. */
    public List<String> listIndexNames(String scrollId) {
        String nodeName = parseCoordinatorName(scrollId);
        if (!peers.isReachable(nodeName)) {
            throw SearchContexts.createMissingError(scrollId);
        }
        return SearchMessage.LIST_SCROLL_INDICES
                .sendRequest(peers, nodeName, new WireWriter().writeString(scrollId), CONTROL_TIMEOUT)
                .join()
                .readList(WireReader::readString);
    }

    /** Returns the JSON response for the next page. A null {@code keepAlive} keeps the previous value. */
    public CompletableFuture<byte[]> continueScroll(
            String scrollId, @Nullable Duration keepAlive, boolean totalAsNumber) {
        if (keepAlive != null) {
            validateKeepAlive(keepAlive);
        }
        String nodeName = parseCoordinatorName(scrollId);
        WireWriter payload = new WireWriter()
                .writeString(scrollId)
                .writeSignedVarLong(keepAlive == null ? -1 : keepAlive.toMillis())
                .writeBoolean(totalAsNumber);
        try (SearchTask task = taskFactory.get()) {
            task.reserveBytes(0); // Once the page has been read, it can no longer be refused.
            return SearchMessage.CONTINUE_SCROLL
                    .sendRequest(peers, nodeName, payload, task.getRemainingTime())
                    .thenApply(WireReader::readByteArray);
        }
    }

    /** Closes one scroll, or those of all nodes for {@code _all}, and returns how many were open. Blocks. */
    public int clearScroll(String scrollId) {
        Stream<String> nodeNames = scrollId.equals(ALL_SCROLLS)
                ? peers.getMetadata().getNodes().stream().map(NodeMetadata::name)
                : Stream.of(parseCoordinatorName(scrollId));
        List<CompletableFuture<WireReader>> responses = nodeNames
                .filter(peers::isReachable)
                .map(name -> SearchMessage.CLEAR_SCROLL.sendRequest(
                        peers, name, new WireWriter().writeString(scrollId), CONTROL_TIMEOUT))
                .toList();
        return responses.stream()
                .mapToInt(response -> response.join().readVarInt())
                .sum();
    }

    private static String parseCoordinatorName(String scrollId) {
        int separator = scrollId.indexOf('_');
        if (separator <= 0) {
            throw StoreException.ofIllegalArgument("cannot parse [scroll_id] value [" + scrollId + "]");
        }
        return scrollId.substring(separator + 1);
    }

    private void handleContinuation(InboundMessage message) {
        WireReader reader = message.getPayload();
        try (SearchTask task = taskFactory.get()) {
            message.respond(new WireWriter()
                    .writeByteArray(renderNextPage(
                            reader.readString(), reader.readSignedVarLong(), reader.readBoolean(), task)));
        } catch (IOException | InterruptedException | RuntimeException e) {
            message.respondWithFailure(e);
        }
    }

    private byte[] renderNextPage(String scrollId, long keepAliveMillis, boolean totalAsNumber, SearchTask task)
            throws IOException, InterruptedException {
        Scroll scroll = scrolls.get(scrollId);
        if (scroll == null) {
            throw SearchContexts.createMissingError(scrollId);
        }
        if (!scroll.inUse.compareAndSet(false, true)) {
            throw new StoreException(
                    409, "illegal_state_exception", "scroll [" + scrollId + "] is serving another request");
        }
        try {
            if (keepAliveMillis >= 0) {
                scroll.keepAlive = Duration.ofMillis(keepAliveMillis);
                scroll.search.setScrollKeepAlive(scroll.keepAlive);
            }
            SearchResult result = scroll.search.executePage(task);
            result.scrollId = scrollId;
            try {
                return RawJson.renderObject(task, generator -> result.renderFields(generator, false, totalAsNumber));
            } catch (StoreException e) {
                scroll.search.rewindPage();
                throw e;
            }
        } finally {
            scroll.lastUseNanos = System.nanoTime();
            scroll.inUse.set(false);
            if (!scrolls.containsKey(scrollId)) {
                scroll.closeUnlessInUse();
            }
        }
    }

    private boolean removeScroll(String scrollId) {
        Scroll scroll = scrolls.remove(scrollId);
        if (scroll != null) {
            scroll.closeUnlessInUse();
        }
        return scroll != null;
    }

    void removeExpiredScrolls() {
        scrolls.forEach((scrollId, scroll) -> {
            if (!scroll.inUse.get() && System.nanoTime() - scroll.lastUseNanos > scroll.keepAlive.toNanos()) {
                removeScroll(scrollId);
            }
        });
    }
}
