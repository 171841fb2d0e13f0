package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.LiveDocument;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sequential client that is the only writer of its documents, so it can predict every response exactly. A write with
 * an unknown outcome may take effect at any later time; the client then replaces that write's group with a new one.
 */
public final class ModelClient {
    /** A replica that is searched stops using the primary's index segments, so most periods search only primaries. */
    private static final long PREFERENCE_PERIOD_NANOS = 5_000_000_000L;

    private final Recorder recorder;
    private final String index;
    private final List<DocumentGroup> groups = new ArrayList<>();
    private final ScrollCheck scroll;
    private @Nullable SnapshotCheck snapshots;

    /** From this time on, a search must see every write of this client. */
    private long visibleTimeNanos;

    public ModelClient(Recorder recorder, String index, int groupCount) {
        this.recorder = recorder;
        this.index = index;
        scroll = new ScrollCheck(recorder);
        Stream.generate(this::createGroup).limit(groupCount).forEach(groups::add);
    }

    public static void putMapping(JsonClient client, String index) {
        client.put("/" + index + "/_mapping", ModelSources.MAPPING).requireSuccess();
    }

    public void enableSnapshots(JsonClient client, String location) {
        snapshots = new SnapshotCheck(recorder, client, index, location);
    }

    /** Returns whether the request was answered. */
    public boolean sendNextRequest(JsonClient writer, JsonClient reader) {
        return switch (ThreadLocalRandom.current().nextInt(20)) {
            case 0 -> deleteByQuery(writer);
            case 1 -> checkFieldCapabilities(reader);
            case 2 -> snapshots == null || snapshots.runNextStep(writer, reader, getState());
            case 3, 4 -> checkMultiGet(reader);
            case 5, 6, 7 -> checkScroll(writer, reader);
            case 8, 9, 10, 11, 12 -> checkSearch(writer, reader);
            default -> writeBulk(writer);
        };
    }

    /** Records what {@link CopyComparison} expects. Call it after the last request. */
    public void recordState() {
        recorder.recordEvent(getState());
    }

    private boolean writeBulk(JsonClient client) {
        List<ModelWrite> writes = generateWrites();
        String refresh = ModelSources.selectSkewed(List.of("false", "true", "wait_for"));
        Exchange bulk = recorder.sendRequest(
                client,
                "POST",
                "/" + index + "/_bulk?refresh=" + refresh,
                writes.stream().map(ModelWrite::formatBulkItem).collect(Collectors.joining()));
        if (refresh.equals("false")) {
            delayVisibility(bulk);
        }
        String firstDifference = null;
        for (int itemIndex = 0; itemIndex < writes.size(); itemIndex++) {
            ModelWrite write = writes.get(itemIndex);
            if (!groups.contains(write.group())) {
                continue;
            }
            Exchange item = bulk.getBulkItem(itemIndex);
            Outcome outcome = recorder.classifyResponse(item);
            String difference = outcome.isAnswer() ? write.applyResult(item.body()) : null;
            if (outcome == Outcome.UNKNOWN || difference != null) {
                replaceGroup(write.group());
            }
            firstDifference = firstDifference == null ? difference : firstDifference;
        }
        if (bulk.status() == 200) {
            recorder.recordEvent(new Event.ModelCheck(bulk.call(), "bulks", firstDifference));
        }
        return bulk.status() == 200;
    }

    private List<ModelWrite> generateWrites() {
        List<DocumentGroup> targets = List.of(ModelSources.selectSkewed(groups), ModelSources.selectUniform(groups));
        List<ModelWrite> writes = new ArrayList<>();
        Set<String> ids = new HashSet<>();
        for (int remaining = ThreadLocalRandom.current().nextInt(1, 200); remaining > 0; remaining--) {
            ModelWrite write = ModelWrite.generateWrite(ModelSources.selectUniform(targets), recorder.reserveValues(1));
            // After an earlier item, an external version might meet a tombstone, and the model has no tombstones.
            if (ids.add(write.getId()) || !write.hasExternalVersion()) {
                writes.add(write);
            }
        }
        return writes;
    }

    private boolean deleteByQuery(JsonClient client) {
        waitForVisibility(client);
        DocumentGroup group = ModelSources.selectUniform(groups);
        List<LiveDocument> documents = List.copyOf(group.liveDocuments.values());
        ModelQuery query = generateQuery(List.of(group.number), documents);
        List<LiveDocument> matches = query.findMatches(documents);
        Exchange exchange = recorder.sendRequest(
                client, "POST", "/" + index + "/_delete_by_query?scroll_size=20", "{\"query\":" + query.json() + "}");
        delayVisibility(exchange);
        matches.forEach(match -> group.liveDocuments.remove(match.id()));
        group.maxVersionNumber++;
        boolean answered = recorder.checkResponse(
                exchange,
                "deletes by query",
                body -> Differences.compareMaps(
                        Map.of("deleted", matches.size()),
                        Map.of("deleted", body.required("deleted").asInt())));
        if (!answered) {
            replaceGroup(group);
        }
        return answered;
    }

    private boolean checkSearch(JsonClient writer, JsonClient reader) {
        waitForVisibility(writer);
        Event.ModelState state = getState();
        ModelSearch search = ModelSearch.generateSearch(generateQuery(state.groups(), state.documents()));
        return recorder.checkResponse(
                recorder.sendRequest(reader, "POST", getSearchPath(), search.formatBody()),
                "searches",
                body -> search.findDifference(state.documents(), body));
    }

    private boolean checkScroll(JsonClient writer, JsonClient reader) {
        if (scroll.isOpen()) {
            return scroll.readNextPage(reader);
        }
        waitForVisibility(writer);
        Event.ModelState state = getState();
        return scroll.openScroll(
                reader, getSearchPath(), generateQuery(state.groups(), state.documents()), state.documents());
    }

    private boolean checkMultiGet(JsonClient client) {
        DocumentGroup group = ModelSources.selectSkewed(groups);
        List<ObjectNode> items = group.ids.stream()
                .map(id -> group.createMetadata().put("_id", id))
                .toList();
        Exchange exchange =
                recorder.sendRequest(client, "POST", "/" + index + "/_mget?preference=_local", Map.of("docs", items));
        return recorder.checkResponse(exchange, "multi-gets", body -> {
            Map<String, LiveDocument> expected = new HashMap<>(group.liveDocuments);
            Map<String, LiveDocument> actual = new HashMap<>();
            for (JsonNode document : body.required("docs")) {
                String id = document.required("_id").asText();
                if (document.has("error")) {
                    expected.remove(id);
                } else if (document.required("found").asBoolean()) {
                    actual.put(id, LiveDocument.parseHit(document));
                }
            }
            return Differences.compareMaps(expected, actual);
        });
    }

    /** The dynamic fields of every acknowledged write are reported, without a refresh. */
    private boolean checkFieldCapabilities(JsonClient client) {
        Exchange exchange = recorder.sendRequest(client, "GET", "/" + index + "/_field_caps?fields=labels.*", null);
        return recorder.checkResponse(
                exchange,
                "field lists",
                body -> getState().documents().stream()
                        .flatMap(document -> document.source().path("labels").propertyStream())
                        .map(label -> "labels." + label.getKey())
                        .filter(field -> !body.required("fields").has(field))
                        .map(field -> "field=" + field + " is missing")
                        .findFirst()
                        .orElse(null));
    }

    private void delayVisibility(Exchange write) {
        visibleTimeNanos = write.call().endNanos() + Event.Header.REFRESH_INTERVAL_NANOS;
    }

    /** Usually refreshes; otherwise, or if that fails, waits for the refresh interval. */
    private void waitForVisibility(JsonClient client) {
        if (recorder.getTimeNanos() <= visibleTimeNanos
                && ThreadLocalRandom.current().nextInt(10) > 0
                && recorder.refreshIndex(client, index)) {
            visibleTimeNanos = 0;
        }
        long remainingNanos = visibleTimeNanos - recorder.getTimeNanos();
        if (remainingNanos >= 0) {
            Polling.sleepMillis(remainingNanos / 1_000_000 + 1);
        }
    }

    private String getSearchPath() {
        boolean searchReplicas = recorder.getTimeNanos() / PREFERENCE_PERIOD_NANOS % 6 == 5;
        return "/" + index + "/_search?allow_partial_search_results=false"
                + (searchReplicas ? "&preference=_local" : "");
    }

    private static ModelQuery generateQuery(List<Long> groupNumbers, List<LiveDocument> documents) {
        ModelQuery scope = ModelQuery.matchGroups(groupNumbers);
        return documents.isEmpty()
                ? scope
                : scope.intersectWith(ModelQuery.generateQuery(
                        ModelSources.selectUniform(documents).source()));
    }

    private Event.ModelState getState() {
        return new Event.ModelState(
                index,
                groups.stream().map(group -> group.number).toList(),
                groups.stream()
                        .flatMap(group -> group.liveDocuments.values().stream())
                        .toList());
    }

    private void replaceGroup(DocumentGroup group) {
        groups.set(groups.indexOf(group), createGroup());
    }

    private DocumentGroup createGroup() {
        return new DocumentGroup(recorder.reserveValues(1));
    }
}
