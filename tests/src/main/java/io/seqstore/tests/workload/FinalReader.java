package io.seqstore.tests.workload;

import static io.seqstore.tests.Polling.retryUntilSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.batch.ShardRouting;
import io.seqstore.tests.history.Action;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.history.Version;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.model.CopyComparison;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads every copy after the workload has ended and the faults are repaired. */
public final class FinalReader {
    private static final int MAX_GETS_PER_COPY = 1_000;
    private static final int IDS_PER_REQUEST = 100;
    private static final int CONCURRENT_COPY_COUNT = 8;

    private final List<String> urls;
    private final Event.Header header;
    private final List<Event> events = Collections.synchronizedList(new ArrayList<>());
    private final JsonNode convergedCopies;

    /** A copy has moved, so a request that is pinned to its former node cannot succeed. */
    private static final class CopiesChangedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private FinalReader(List<String> urls, Event.Header header) {
        this.urls = urls;
        this.header = header;
        convergedCopies = waitForConvergence();
    }

    /** Returns {@code history} followed by the final reads. Fails unless all copies get in sync and converge. */
    public static RecordedHistory appendFinalReads(RecordedHistory history, List<String> urls) {
        try {
            return readConvergedCopies(history, urls);
        } catch (CopiesChangedException _) {
            return appendFinalReads(history, urls);
        }
    }

    private static RecordedHistory readConvergedCopies(RecordedHistory history, List<String> urls) {
        FinalReader reader = new FinalReader(urls, history.getHeader());
        JsonNode copies = reader.convergedCopies;
        copies.valueStream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_COPY_COUNT, reader::readCopy))
                .forEach(reader.events::add);
        List<Long> bulks = history.getEvents(Event.Bulk.class).stream()
                .map(Event.Bulk::firstValue)
                .sorted()
                .toList();
        for (String index : List.of(reader.header.logIndex(), reader.header.registerIndex())) {
            reader.searchIndex(index, copies, bulks);
            JsonNode digests = reader.sendRequest("POST", "/" + index + "/_verify", null);
            if (!digests.path("consistent").asBoolean()) {
                reader.events.add(new Event.InvalidResponse("_verify returned " + digests));
            }
        }
        reader.events.addAll(ReadRequests.parseRecoveries(
                reader.sendRequest("GET", ReadRequests.formatRecoveryPath(reader.header), null)));
        // A coordinator may still have been retrying a write whose client had timed out.
        return reader.waitForConvergence().equals(copies)
                ? history.append(reader.events).append(CopyComparison.compareCopies(history, reader.selectClient()))
                : appendFinalReads(history, urls);
    }

    private JsonNode waitForConvergence() {
        return retryUntilSuccess("every copy is in sync, with both checkpoints at seq_no.max (P6)", () -> {
            JsonNode copies =
                    selectClient().get(ReadRequests.formatShardsPath(header)).requireSuccess();
            for (JsonNode copy : copies) {
                if (!copy.path("state").asText().equals("STARTED")
                        || !copy.hasNonNull("seq_no.max")
                        || !copy.path("seq_no.max").equals(copy.path("seq_no.global_checkpoint"))) {
                    throw new IllegalStateException("one copy is " + copy);
                }
            }
            return copies;
        });
    }

    private Event.FinalCopy readCopy(JsonNode copy) {
        long maxSeqNo = copy.path("seq_no.max").asLong();
        Event.FeedPage history = readHistory(
                copy.path("index").asText(),
                copy.path("shard").asInt(),
                copy.path("node").asText(),
                maxSeqNo);
        if (history.index().equals(header.logIndex())) {
            readLogDocuments(history);
        } else {
            readRegisters(history);
        }
        return new Event.FinalCopy(
                history, maxSeqNo, copy.path("seq_no.local_checkpoint").asLong());
    }

    private Event.FeedPage readHistory(String index, int shardNumber, String node, long maxSeqNo) {
        List<Version> operations = new ArrayList<>();
        long firstSeqNo = 0;
        long nextSeqNo = 0;
        long globalCheckpoint = maxSeqNo;
        while (nextSeqNo <= maxSeqNo) {
            long fromSeqNo = nextSeqNo;
            String path = ReadRequests.formatFeedPath(index, shardNumber, node, fromSeqNo);
            JsonNode response = retryUnlessCopiesMove(path, () -> {
                JsonResponse attempt = selectClient().get(path);
                return attempt.status() == 410 ? attempt.getJson() : attempt.requireSuccess();
            });
            if (response.has("operations")) {
                Event.FeedPage page = ReadRequests.parseFeedPage(index, shardNumber, node, fromSeqNo, response);
                operations.addAll(page.operations());
                nextSeqNo = page.nextSeqNo();
                globalCheckpoint = page.globalCheckpoint();
            } else {
                operations.clear();
                firstSeqNo = ReadRequests.parseOldestSeqNo(response);
                nextSeqNo = firstSeqNo;
            }
            if (nextSeqNo <= fromSeqNo) {
                throw new AssertionError(path + " does not advance toward seq_no.max=" + maxSeqNo + ": " + response);
            }
        }
        return new Event.FeedPage(index, shardNumber, node, firstSeqNo, nextSeqNo, globalCheckpoint, operations);
    }

    private void readLogDocuments(Event.FeedPage copy) {
        List<Version> shuffled = new ArrayList<>(copy.operations());
        Collections.shuffle(shuffled);
        List<Version> sample = shuffled.stream().limit(MAX_GETS_PER_COPY).toList();
        List<JsonNode> documents =
                getDocuments(copy, sample.stream().map(Version::id).toList());
        for (int index = 0; index < sample.size(); index++) {
            events.add(new Event.LogGet(
                    Event.Call.createFinalRead(copy.node()),
                    sample.get(index),
                    Documents.parseGetResult(documents.get(index))));
        }
    }

    private void readRegisters(Event.FeedPage copy) {
        List<String> keys = IntStream.range(0, header.keyCount())
                .mapToObj(Documents::formatKey)
                .filter(key -> ShardRouting.getShardNumber(key, header.shardCount()) == copy.shard())
                .toList();
        List<JsonNode> documents = getDocuments(copy, keys);
        for (int index = 0; index < keys.size(); index++) {
            Version result = Documents.parseGetResult(documents.get(index));
            Outcome outcome = result == null ? Outcome.NOT_FOUND : Outcome.FOUND;
            events.add(new Event.RegisterRequest(
                    Event.Call.createFinalRead(copy.node()),
                    keys.get(index),
                    Action.GET,
                    Version.UNKNOWN,
                    null,
                    outcome,
                    result));
        }
    }

    private List<JsonNode> getDocuments(Event.FeedPage copy, List<String> ids) {
        return ids.stream()
                .gather(Gatherers.windowFixed(IDS_PER_REQUEST))
                .flatMap(window -> sendMultiGet(copy, window).stream())
                .toList();
    }

    private List<JsonNode> sendMultiGet(Event.FeedPage copy, List<String> ids) {
        String path = "/" + copy.index() + "/_mget?preference=_only_nodes:" + copy.node();
        return retryUnlessCopiesMove(path, () -> {
            JsonNode documents = selectClient()
                    .post(path, Map.of("ids", ids))
                    .requireSuccess()
                    .required("docs");
            JsonNode error = documents.findValue("error");
            if (error != null) {
                throw new IllegalStateException(error.toString());
            }
            return documents.valueStream().toList();
        });
    }

    /** Searches once without a preference, and once on each node that holds a copy of every shard. */
    private void searchIndex(String index, JsonNode copies, List<Long> bulks) {
        retryUntilSuccess(index + " is refreshed", () -> {
            JsonNode response = selectClient().post("/" + index + "/_refresh").requireSuccess();
            if (response.requiredAt("/_shards/failed").asInt() > 0) {
                throw new IllegalStateException(response.toString());
            }
            return response;
        });
        List<String> parameters = new ArrayList<>(List.of(""));
        copies.valueStream()
                .filter(copy -> copy.path("index").asText().equals(index))
                .collect(Collectors.groupingBy(copy -> copy.path("node").asText(), Collectors.counting()))
                .forEach((node, copyCount) -> {
                    if (copyCount == header.shardCount()) {
                        parameters.add("?preference=_only_nodes:" + node);
                    }
                });
        for (String parameter : parameters) {
            String path = "/" + index + "/_search" + parameter;
            if (index.equals(header.registerIndex())) {
                events.add(ReadRequests.parseRegisterSearch(
                        Event.Call.createFinalRead(path), sendRequest("POST", path, ReadRequests.REGISTER_SEARCH)));
                continue;
            }
            bulks.stream().gather(Gatherers.windowFixed(2_000)).forEach(window -> {
                JsonNode response =
                        sendRequest("POST", path, ReadRequests.formatLogSearch(window.getFirst(), window.getLast()));
                events.add(ReadRequests.parseLogSearch(
                        Event.Call.createFinalRead(path), window.getFirst(), window.getLast(), response));
            });
        }
    }

    private JsonNode sendRequest(String method, String path, @Nullable Object body) {
        return retryUnlessCopiesMove(
                path, () -> selectClient().send(method, path, body).requireSuccess());
    }

    private <T> T retryUnlessCopiesMove(String path, Supplier<T> request) {
        return retryUntilSuccess(path + " succeeds", () -> {
            try {
                return request.get();
            } catch (IllegalStateException failure) {
                if (hasCopyMoved()) {
                    throw new CopiesChangedException();
                }
                throw failure;
            }
        });
    }

    /** The failure of a node during the final reads is no move, even if its copies are rebuilt elsewhere. */
    private boolean hasCopyMoved() {
        JsonNode copies =
                selectClient().get(ReadRequests.formatShardsPath(header)).requireSuccess();
        return !listPlacement(copies).containsAll(listPlacement(convergedCopies))
                && selectClient()
                        .get("/_cat/nodes?format=json&h=name")
                        .requireSuccess()
                        .findValuesAsText("name")
                        .containsAll(convergedCopies.findValuesAsText("node"));
    }

    private static Set<String> listPlacement(JsonNode copies) {
        return copies.valueStream()
                .map(copy -> copy.path("index") + "/" + copy.path("shard") + "/" + copy.path("node"))
                .collect(Collectors.toSet());
    }

    private JsonClient selectClient() {
        return new JsonClient(urls.get(ThreadLocalRandom.current().nextInt(urls.size())))
                .withTimeout(Duration.ofSeconds(45));
    }
}
