package io.seqstore.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.Node;
import io.seqstore.rest.http.BackgroundTasks;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestHandler;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.transport.InboundMessage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.BytesRef;

/** {@code _async_search}. A search is a background task of the node that received it, and any node forwards the requests for its id there. */
record AsyncSearchEndpoints(Node node, BackgroundTasks tasks, RestHandler.Blocking searchHandler) {
    private static final String WAIT_PARAMETER = "wait_for_completion_timeout";
    private static final Duration DEFAULT_KEEP_ALIVE = Duration.ofDays(5);
    private static final Duration MAX_WAIT = Duration.ofMinutes(5);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);
    private static final byte[] NO_BODY = new byte[0];
    private static final String PENDING_SHARDS = "{\"total\":0,\"successful\":0,\"skipped\":0,\"failed\":0}";

    private enum Operation {
        GET,
        STATUS,
        DELETE
    }

    /** @param completionMillis 0 while the search runs, in which case there is no status or body */
    private record State(long startMillis, long expirationMillis, long completionMillis, int status, byte[] body) {
        static State ofEntry(BackgroundTasks.Entry entry) {
            RestResponse result = entry.result.getNow(null);
            return result == null
                    ? new State(entry.startMillis, entry.getExpirationMillis(), 0, 0, NO_BODY)
                    : new State(
                            entry.startMillis,
                            entry.getExpirationMillis(),
                            entry.getCompletionMillis(),
                            result.status(),
                            result.body());
        }

        static State readFrom(WireReader reader) {
            return new State(
                    reader.readLong(),
                    reader.readLong(),
                    reader.readLong(),
                    reader.readVarInt(),
                    reader.readByteArray());
        }

        WireWriter encode(byte[] sentBody) {
            return new WireWriter()
                    .writeLong(startMillis)
                    .writeLong(expirationMillis)
                    .writeLong(completionMillis)
                    .writeVarInt(status)
                    .writeByteArray(sentBody);
        }
    }

    /** The result is rendered when the search ends, so the id records the options of that. */
    private record SearchId(long taskId, boolean hasTypedKeys, String nodeName) {
        static SearchId parse(String text) {
            try {
                String[] parts = new String(Base64.getUrlDecoder().decode(text), UTF_8).split(":", 3);
                if (parts.length == 3) {
                    return new SearchId(Long.parseLong(parts[0]), parts[1].equals("t"), parts[2]);
                }
            } catch (IllegalArgumentException _) {
                // The error is the same for every malformed id.
            }
            throw StoreException.ofIllegalArgument("[" + text + "] is not the id of an async search");
        }

        String format() {
            String text = taskId + (hasTypedKeys ? ":t:" : "::") + nodeName;
            return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
        }
    }

    void register(Router router) {
        node.getTransport().registerHandler(MessageTypes.ASYNC_SEARCH, this::handleMessage);
        SearchEndpoints.addSearchRoute(router, "POST", "/_async_search", "/{index}/_async_search")
                .acceptParameters(WAIT_PARAMETER, "keep_alive", "keep_on_completion")
                .handleBlocking(this::submitSearch);
        router.addRoute(Privilege.READ, "GET", "/_async_search/{id}")
                .acceptParameters(WAIT_PARAMETER, "keep_alive", "typed_keys")
                .handleBlocking(request -> forwardRequest(request, Operation.GET));
        router.addRoute(Privilege.READ, "GET", "/_async_search/status/{id}")
                .acceptParameters("keep_alive")
                .handleBlocking(request -> forwardRequest(request, Operation.STATUS));
        router.addRoute(Privilege.READ, "DELETE", "/_async_search/{id}")
                .handleBlocking(request -> forwardRequest(request, Operation.DELETE));
    }

    private RestResponse submitSearch(RestRequest request) {
        FeatureLevels.requireLevel(node.getMetadata(), Release.FEATURE_LEVEL_0_4_0, "[_async_search]");
        if (request.getParameter("scroll") != null) {
            throw StoreException.ofIllegalArgument("[_async_search] does not support [scroll]");
        }
        Duration keepAlive = parseKeepAlive(request, DEFAULT_KEEP_ALIVE);
        long waitMillis = parseWaitMillis(request, Duration.ofSeconds(1));
        boolean keepsResult = request.getBooleanParameter("keep_on_completion", false);
        boolean hasTypedKeys = request.getBooleanParameter("typed_keys", false);
        BackgroundTasks.Entry entry = tasks.startTask(TaskAction.SEARCH, request, node.getMetadata(), searchHandler);
        CompletableFuture<?> wait = waitForResult(entry, waitMillis);
        request.addDisconnectListener(() -> wait.complete(null));
        wait.join();
        boolean isKept = !request.isDisconnected() && (keepsResult || !entry.result.isDone());
        if (isKept) {
            tasks.retainTask(entry, keepAlive);
        } else {
            tasks.removeTask(entry);
        }
        String id = isKept ? new SearchId(entry.task.id(), hasTypedKeys, node.getName()).format() : "";
        request.confirmAuthorization();
        return renderState(request, id, State.ofEntry(entry), Operation.GET);
    }

    private static CompletableFuture<?> waitForResult(BackgroundTasks.Entry entry, long waitMillis) {
        return entry.result.thenApply(_ -> true).completeOnTimeout(false, waitMillis, TimeUnit.MILLISECONDS);
    }

    private static Duration parseKeepAlive(RestRequest request, Duration defaultValue) {
        Duration keepAlive = request.getDurationParameter("keep_alive", defaultValue);
        if (request.getParameter("keep_alive") != null && keepAlive.toSeconds() < 1) {
            throw StoreException.ofIllegalArgument("[keep_alive] must be at least 1s");
        }
        return keepAlive;
    }

    private static long parseWaitMillis(RestRequest request, Duration defaultValue) {
        return Math.clamp(
                request.getDurationParameter(WAIT_PARAMETER, defaultValue).toMillis(), 0, MAX_WAIT.toMillis());
    }

    private RestResponse forwardRequest(RestRequest request, Operation operation) {
        FeatureLevels.requireLevel(node.getMetadata(), Release.FEATURE_LEVEL_0_4_0, "[_async_search]");
        String idText = request.getRequiredParameter("id");
        SearchId id = SearchId.parse(idText);
        if (request.getBooleanParameter("typed_keys", id.hasTypedKeys) != id.hasTypedKeys) {
            throw StoreException.ofIllegalArgument("[typed_keys] must be that of the submitted search");
        }
        NodeMetadata member = node.getMetadata().findNode(id.nodeName);
        if (member == null) {
            throw createMissingError();
        }
        long waitMillis = parseWaitMillis(request, Duration.ZERO);
        WireWriter message = new WireWriter()
                .writeEnum(operation)
                .writeLong(id.taskId)
                .writeString(request.getAuthorizer().describeCaller())
                .writeVarLong(waitMillis)
                .writeVarLong(parseKeepAlive(request, Duration.ZERO).toMillis());
        request.getAuthorizer().createConditions(node.getMetadata()).writeTo(message);
        WireReader response = node.getPeers()
                .sendRequest(
                        member.name(),
                        Lane.SEARCH,
                        MessageTypes.ASYNC_SEARCH,
                        message,
                        TRANSFER_TIMEOUT.plusMillis(waitMillis))
                .join();
        // The credential can have been revoked during the wait.
        request.confirmAuthorization();
        LargeResponses.reserveMemory(request, 2L * response.getRemainingBytes());
        return operation == Operation.DELETE
                ? RestResponse.ofAcknowledged()
                : renderState(request, idText, State.readFrom(response), operation);
    }

    private void handleMessage(InboundMessage message) {
        WireReader reader = message.getPayload();
        Operation operation = reader.readEnum(Operation.values());
        BackgroundTasks.Entry entry = tasks.findTask(reader.readLong());
        String caller = reader.readString();
        long waitMillis = reader.readVarLong();
        long keepAliveMillis = reader.readVarLong();
        if (entry == null
                || entry.task.action() != TaskAction.SEARCH
                || !entry.isOwnedBy(caller)
                || (operation != Operation.DELETE && !entry.wasAuthorizedBy(readCredentialVersions(reader, entry)))) {
            throw createMissingError();
        }
        if (operation == Operation.DELETE) {
            tasks.removeTask(entry);
        } else if (keepAliveMillis > 0) {
            tasks.retainTask(entry, Duration.ofMillis(keepAliveMillis));
        }
        message.respondWhenComplete(waitForResult(entry, waitMillis)
                .thenApplyAsync(
                        _ -> {
                            State state = State.ofEntry(entry);
                            return state.encode(
                                    switch (operation) {
                                        case GET -> state.body;
                                        case STATUS -> state.status == 200 ? findShardCounts(state.body) : NO_BODY;
                                        case DELETE -> NO_BODY;
                                    });
                        },
                        Thread::startVirtualThread));
    }

    /** A node of release 0.4.0 sends no versions, so this node's metadata stands in for its own. */
    private EntryConditions readCredentialVersions(WireReader reader, BackgroundTasks.Entry entry) {
        return reader.hasRemaining()
                ? EntryConditions.readFrom(reader)
                : EntryConditions.ofVersions(node.getMetadata(), entry.listCredentialKeys());
    }

    private static StoreException createMissingError() {
        return new StoreException(
                404,
                "resource_not_found_exception",
                "the async search has expired, was deleted, belongs to another caller, precedes a change of its user or roles, or its node has restarted");
    }

    /** Returns the JSON of {@code _shards}, which precedes the hits. */
    private static byte[] findShardCounts(byte[] response) {
        try (JsonParser parser = Json.MAPPER.createParser(response)) {
            parser.nextToken();
            while (!"_shards".equals(parser.nextFieldName()) && parser.nextToken() != null) {
                parser.skipChildren();
            }
            parser.nextToken();
            return Json.readExactTree(parser).toString().getBytes(UTF_8);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** @param id empty if the result is not kept */
    private static RestResponse renderState(RestRequest request, String id, State state, Operation operation) {
        boolean isRunning = state.completionMillis == 0;
        if (operation == Operation.GET && !isRunning && state.status != 200) {
            return RestResponse.ofBytes(state.status, RestResponse.JSON_TYPE, state.body);
        }
        return LargeResponses.generateJson(request, generator -> {
            generator.writeStartObject();
            if (!id.isEmpty()) {
                generator.writeStringField("id", id);
            }
            generator.writeBooleanField("is_running", isRunning);
            generator.writeBooleanField(
                    "is_partial", isRunning || state.status != 200 || hasFailedShards(state, operation));
            generator.writeNumberField("start_time_in_millis", state.startMillis);
            generator.writeNumberField(
                    "expiration_time_in_millis", Math.max(state.expirationMillis, state.completionMillis));
            if (!isRunning) {
                generator.writeNumberField("completion_time_in_millis", state.completionMillis);
            }
            if (operation == Operation.STATUS) {
                writeJson(generator, "_shards", state.body, PENDING_SHARDS);
                if (!isRunning) {
                    generator.writeNumberField("completion_status", state.status);
                }
            } else {
                writeJson(
                        generator,
                        "response",
                        state.body,
                        "{\"took\":0,\"timed_out\":false,\"_shards\":" + PENDING_SHARDS
                                + ",\"hits\":{\"total\":{\"value\":0,\"relation\":\"gte\"},\"max_score\":null,\"hits\":[]}}");
            }
            generator.writeEndObject();
        });
    }

    private static boolean hasFailedShards(State state, Operation operation) throws IOException {
        JsonNode counts =
                Json.MAPPER.readTree(operation == Operation.STATUS ? state.body : findShardCounts(state.body));
        return counts.path("failed").asInt() > 0;
    }

    private static void writeJson(JsonGenerator generator, String name, byte[] json, String defaultJson)
            throws IOException {
        generator.writeFieldName(name);
        RawJson.writeValue(generator, json.length == 0 ? new BytesRef(defaultJson) : new BytesRef(json));
    }
}
