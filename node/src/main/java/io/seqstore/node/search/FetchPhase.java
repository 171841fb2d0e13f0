package io.seqstore.node.search;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.query.SearchTask;
import io.seqstore.search.query.sort.Hit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;

/** Collects the rendered hits of one page from the contexts that found them. Single use, on the coordinator's thread. */
final class FetchPhase {
    /** How the search reacts to the nodes. */
    interface Observer {
        /** {@code context} has rendered its hits. */
        void recordCompletion(RemoteContext context);

        /** Returns the exception that ends the phase. */
        StoreException describeFailure(RemoteContext context, StoreException error);

        /** Returns whether the hits are no longer needed. */
        boolean handleTick(List<RemoteContext> lateContexts);
    }

    private final SearchTask task;
    private final Observer observer;
    private final PhaseRequests<RemoteContext> requests;
    private final Map<Integer, RemoteContext> contextsByShardIndex = new HashMap<>();
    /** Each node returns its hits in the order of the page. */
    private final Map<RemoteContext, WireReader> renderedHits = new HashMap<>();

    private boolean isAbandoned;

    FetchPhase(Peers peers, SearchTask task, Observer observer) {
        this.task = task;
        this.observer = observer;
        this.requests = new PhaseRequests<>(peers, task, Function.identity());
    }

    /** Reads the end of a query response, which may already have the node's hits. */
    void addContext(RemoteContext context, List<ShardTarget> targets, WireReader reader) {
        targets.forEach(target -> contextsByShardIndex.put(target.shardIndex(), context));
        if (reader.readBoolean()) {
            acceptHits(context, reader);
        }
    }

    /** Returns one JSON object per hit, or none if the observer has abandoned the phase. Blocks. */
    List<BytesRef> fetchHits(List<Hit> hits) throws InterruptedException {
        long startNanos = System.nanoTime();
        try {
            hits.stream()
                    .filter(hit -> !renderedHits.containsKey(getContext(hit)))
                    .collect(Collectors.groupingBy(this::getContext))
                    .forEach(this::sendRequest);
            ResponseListener listener = new ResponseListener();
            while (!requests.isEmpty() && !isAbandoned) {
                requests.awaitEvent(listener);
            }
        } finally {
            task.getTrace().recordSpan("fetch", System.nanoTime() - startNanos);
            requests.recordSpans("fetch-");
        }
        List<BytesRef> result = new ArrayList<>(hits.size());
        for (Hit hit : isAbandoned ? List.<Hit>of() : hits) {
            WireReader reader = requireNonNull(renderedHits.get(getContext(hit)));
            int length = reader.readVarInt();
            result.add(new BytesRef(reader.getBuffer(), reader.skipBytes(length), length));
        }
        return result;
    }

    private RemoteContext getContext(Hit hit) {
        return requireNonNull(contextsByShardIndex.get(hit.shardIndex()));
    }

    private void sendRequest(RemoteContext context, List<Hit> hits) {
        WireWriter payload = context.encodeId()
                .writeVarLong(task.getRemainingTime().toMillis())
                .writeCollection(
                        hits,
                        (hit, writer) -> writer.writeVarInt(hit.shardIndex())
                                .writeVarInt(hit.document())
                                .writeInt(Float.floatToRawIntBits(hit.score())));
        requests.sendRequest(context, /* isHedge= */ false, SearchMessage.FETCH, payload, task.getRemainingTime());
    }

    private void acceptHits(RemoteContext context, WireReader reader) {
        renderedHits.put(context, reader);
        observer.recordCompletion(context);
    }

    private final class ResponseListener implements PhaseRequests.Listener<RemoteContext> {
        @Override
        public void handleResponse(RemoteContext context, PhaseRequests.Response response) {
            requests.recordUse(response);
            acceptHits(context, response.payload());
        }

        @Override
        public void handleFailure(RemoteContext context, StoreException error) {
            throw observer.describeFailure(context, error);
        }

        @Override
        public void handleTick(List<RemoteContext> lateContexts) {
            isAbandoned = observer.handleTick(lateContexts);
        }
    }
}
