package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.LiveDocument;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Takes a snapshot, deletes the previous one, restores the new one under another name and searches it. The restored
 * index must answer with the documents of the snapshot or not at all.
 */
final class SnapshotCheck {
    private final Recorder recorder;
    private final String repositoryPath;
    private final Queue<String> pathsToDelete = new ArrayDeque<>();
    private int snapshotNumber;

    /** The content of the latest snapshot, until its restore has been checked. */
    private Event.@Nullable ModelState expected;

    SnapshotCheck(Recorder recorder, JsonClient client, String repository, String location) {
        this.recorder = recorder;
        repositoryPath = "/_snapshot/" + repository;
        client.put(repositoryPath, Map.of("type", "fs", "settings", Map.of("location", location)))
                .requireSuccess();
    }

    boolean runNextStep(JsonClient writer, JsonClient reader, Event.ModelState current) {
        if (!pathsToDelete.isEmpty()) {
            return deleteNextPath(writer);
        }
        return expected == null ? takeSnapshot(writer, current) : restoreAndSearch(writer, reader, expected);
    }

    private boolean deleteNextPath(JsonClient client) {
        Exchange exchange = recorder.sendRequest(client, "DELETE", pathsToDelete.element(), null);
        if (exchange.status() != 200 && exchange.status() != 404) {
            recorder.recordFailure(exchange);
            return false;
        }
        pathsToDelete.remove();
        return true;
    }

    private boolean takeSnapshot(JsonClient client, Event.ModelState current) {
        pathsToDelete.add(getSnapshotPath());
        snapshotNumber++;
        Exchange exchange = recorder.sendRequest(
                client, "PUT", getSnapshotPath() + "?wait_for_completion=true", Map.of("indices", current.index()));
        recorder.recordFailure(exchange);
        if (exchange.body().at("/snapshot/state").asText().equals("SUCCESS")) {
            expected = current;
        }
        return expected != null;
    }

    private boolean restoreAndSearch(JsonClient writer, JsonClient reader, Event.ModelState snapshot) {
        String restoredIndex = snapshot.index() + "-restored-" + snapshotNumber;
        Exchange restore = recorder.sendRequest(
                writer,
                "POST",
                getSnapshotPath() + "/_restore?wait_for_completion=true",
                Map.of("rename_pattern", ".+", "rename_replacement", restoredIndex));
        // An earlier attempt may have finished although its response was lost.
        if (!restore.body().at("/error/reason").asText().contains("already exists")) {
            recorder.recordFailure(restore);
        }
        ModelSearch search = ModelSearch.summarizeGroups(snapshot.groups());
        Exchange exchange = recorder.sendRequest(
                reader, "POST", "/" + restoredIndex + "/_search?preference=_local", search.formatBody());
        if ((exchange.status() == 404 && restore.status() != 200)
                || !recorder.checkResponse(exchange, "restores", body -> findDifference(search, snapshot, body))) {
            return false;
        }
        pathsToDelete.add("/" + restoredIndex);
        expected = null;
        return true;
    }

    /** A restore assigns new sequence numbers and terms, so both sides are compared without them. */
    private static @Nullable String findDifference(ModelSearch search, Event.ModelState snapshot, JsonNode response) {
        response.requiredAt("/hits/hits")
                .forEach(hit -> ((ObjectNode) hit).put("_seq_no", 0).put("_primary_term", 0));
        return search.findDifference(
                snapshot.documents().stream()
                        .map(document -> new LiveDocument(
                                document.id(), document.routing(), document.versionNumber(), 0, 0, document.source()))
                        .toList(),
                response);
    }

    private String getSnapshotPath() {
        return repositoryPath + "/snapshot-" + snapshotNumber;
    }
}
