package io.seqstore.tests.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.seqstore.common.Json;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Times requests, classifies their responses and writes the history file. Thread-safe. */
public final class Recorder implements AutoCloseable {
    private static final int NOT_SENT = -1;
    private static final int NO_RESPONSE = 0;

    private final Event.Header header;
    private final SequenceWriter writer;
    private final long originNanos = System.nanoTime();
    private final AtomicLong nextValue = new AtomicLong();
    private final Set<String> modelCheckKinds = new HashSet<>();
    private final Set<String> notedErrors = ConcurrentHashMap.newKeySet();
    private final Queue<Exchange> failures = new ConcurrentLinkedQueue<>();
    private volatile List<JsonClient> failoverClients = List.of();

    public record Exchange(Event.Call call, int status, JsonNode body) {
        /** Returns the item's own result, or the failure of the whole bulk. */
        public Exchange getBulkItem(int itemIndex) {
            if (status != 200) {
                return this;
            }
            JsonNode item =
                    body.required("items").required(itemIndex).elements().next();
            return new Exchange(call, item.required("status").asInt(), item);
        }
    }

    public Recorder(Path historyFile, Event.Header header) throws IOException {
        this.header = header;
        writer = Json.MAPPER.writerFor(Event.class).withRootValueSeparator("\n").writeValues(historyFile.toFile());
        recordEvent(header);
    }

    public Event.Header getHeader() {
        return header;
    }

    /** Returns the first of {@code count} consecutive values that no other request item has. */
    public long reserveValues(int count) {
        return nextValue.getAndAdd(count);
    }

    public long getTimeNanos() {
        return System.nanoTime() - originNanos;
    }

    /**
     * From now on, a request whose connection is refused goes to the next of {@code clients}, as with any Elasticsearch
     * client, and the failures that remain are kept. A request that a node may have received is never repeated.
     */
    public void enableFailover(List<JsonClient> clients) {
        failoverClients = clients;
    }

    public List<Exchange> getFailures() {
        return List.copyOf(failures);
    }

    public Exchange sendRequest(JsonClient client, String method, String path, @Nullable Object body) {
        Exchange exchange = sendOnce(client, method, path, body);
        for (Iterator<JsonClient> next = failoverClients.iterator(); exchange.status == NOT_SENT && next.hasNext(); ) {
            exchange = sendOnce(next.next(), method, path, body);
        }
        return exchange;
    }

    private Exchange sendOnce(JsonClient client, String method, String path, @Nullable Object body) {
        long startNanos = getTimeNanos();
        int status;
        JsonNode responseBody = MissingNode.getInstance();
        try {
            JsonResponse response = client.send(method, path, body);
            status = response.status();
            responseBody = response.getJson();
        } catch (UncheckedIOException exception) {
            status = exception.getCause() instanceof ConnectException ? NOT_SENT : NO_RESPONSE;
        }
        return new Exchange(
                new Event.Call(startNanos, getTimeNanos(), client.getBaseUrl() + path), status, responseBody);
    }

    /** Classifies a response to a document request, or one item of a bulk response. */
    public Outcome classifyResponse(Exchange exchange) {
        int status = exchange.status;
        JsonNode body = exchange.body;
        String errorType = body.path("error").path("type").asText();
        if (status == 200 || status == 201) {
            return switch (body.path("result").asText()) {
                case "created" -> Outcome.CREATED;
                case "updated" -> Outcome.UPDATED;
                case "deleted" -> Outcome.DELETED;
                default -> Outcome.FOUND;
            };
        }
        if (status == 409) {
            return Outcome.CONFLICT;
        }
        if (status == 404 && (errorType.isEmpty() || errorType.equals("document_missing_exception"))) {
            return Outcome.NOT_FOUND;
        }
        recordFailure(exchange);
        return status == 429 || status == NOT_SENT ? Outcome.REJECTED : Outcome.UNKNOWN;
    }

    /** Returns whether every shard was refreshed, and records the refresh if so. */
    public boolean refreshIndex(JsonClient client, String index) {
        Exchange refresh = sendRequest(client, "POST", "/" + index + "/_refresh", null);
        boolean refreshed = refresh.status == 200
                && refresh.body.requiredAt("/_shards/failed").asInt() == 0;
        if (refreshed) {
            recordEvent(new Event.Refresh(refresh.call, index));
        }
        recordFailure(refresh);
        return refreshed;
    }

    /** Records a failure, or how the body differs from a model. Returns whether the request was answered. */
    public boolean checkResponse(Exchange exchange, String kind, Function<JsonNode, @Nullable String> findDifference) {
        if (exchange.status != 200) {
            recordFailure(exchange);
            return false;
        }
        recordEvent(new Event.ModelCheck(exchange.call, kind, findDifference.apply(exchange.body)));
        return true;
    }

    /** All requests are valid and their indices exist, so only statuses 429, 503 and 504 are acceptable errors. */
    public void recordFailure(Exchange exchange) {
        int status = exchange.status;
        if (status != 200 && !failoverClients.isEmpty()) {
            failures.add(exchange);
        }
        if (status >= 400 && status != 429 && status != 503 && status != 504) {
            recordEvent(new Event.InvalidResponse(exchange.toString()));
        } else if (status >= 429
                && notedErrors.add(status
                        + exchange.body.path("error").path("reason").asText().replaceAll("\\[.*?]|\\d+", ""))) {
            recordEvent(new Event.Note(getTimeNanos(), "first error of its kind: " + exchange));
        }
    }

    public synchronized boolean hasModelCheck(String kind) {
        return modelCheckKinds.contains(kind);
    }

    public synchronized void recordEvent(Event event) {
        if (event instanceof Event.ModelCheck check) {
            modelCheckKinds.add(check.kind());
        }
        try {
            writer.write(event);
        } catch (IOException exception) {
            throw new AssertionError("cannot write the history file", exception);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }
}
