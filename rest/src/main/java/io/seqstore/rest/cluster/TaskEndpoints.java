package io.seqstore.rest.cluster;

import static io.seqstore.common.Json.TREE_BYTES_PER_JSON_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.Node;
import io.seqstore.rest.http.BackgroundTasks;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.RunningTasks;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.transport.InboundMessage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code _tasks}: lists and cancels running requests. A task belongs to the node that received its request. */
public final class TaskEndpoints {
    private static final Pattern TASK_ID = Pattern.compile("(.+):(\\d{1,18})");
    private static final String OPAQUE_ID_HEADER = "X-Opaque-Id";

    /** Between nodes, the member of a task that has the response of a finished background task. */
    private static final String RESULT_KEY = "result";

    private static final long ANY_TASK = -1;
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration DEFAULT_COMPLETION_TIMEOUT = Duration.ofSeconds(30);

    /** What a node does with its tasks. Release 0.4.0 sends no {@code caller} and no {@code credentialVersions}. */
    private record TaskQuery(
            long taskId,
            List<String> actionPatterns,
            boolean isDetailed,
            boolean showsSource,
            boolean cancels,
            boolean awaitsCompletion,
            String caller,
            EntryConditions credentialVersions) {
        static TaskQuery readFrom(WireReader reader) {
            return new TaskQuery(
                    reader.readSignedVarLong(),
                    reader.readList(WireReader::readString),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.hasRemaining() ? reader.readString() : "",
                    reader.hasRemaining() ? EntryConditions.readFrom(reader) : EntryConditions.NONE);
        }

        WireWriter encode() {
            return credentialVersions.writeTo(new WireWriter()
                    .writeSignedVarLong(taskId)
                    .writeCollection(actionPatterns, (pattern, writer) -> writer.writeString(pattern))
                    .writeBoolean(isDetailed)
                    .writeBoolean(showsSource)
                    .writeBoolean(cancels)
                    .writeBoolean(awaitsCompletion)
                    .writeString(caller));
        }

        /** A cancellation by id also selects a task that is not cancellable, so that it can be refused. */
        boolean selectsTask(RunningTasks.Task task) {
            return (taskId == ANY_TASK ? !cancels || task.action().isCancellable() : task.id() == taskId)
                    && (actionPatterns.isEmpty()
                            || Wildcards.isSelected(
                                    actionPatterns, task.action().getActionName()));
        }
    }

    private final Node node;
    private final StatisticsEndpoints nodes;
    private final RunningTasks runningTasks;
    private final BackgroundTasks backgroundTasks;

    public TaskEndpoints(
            Node node, StatisticsEndpoints nodes, RunningTasks runningTasks, BackgroundTasks backgroundTasks) {
        this.backgroundTasks = backgroundTasks;
        this.node = node;
        this.nodes = nodes;
        this.runningTasks = runningTasks;
    }

    public void register(Router router) {
        node.getTransport().registerHandler(MessageTypes.TASKS, this::handleQuery);
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_tasks")
                .acceptParameters("nodes", "actions", "detailed", "group_by", "local", "wait_for_completion", "timeout")
                .handleBlocking(request -> queryNodes(request, false));
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_tasks/{task_id}")
                .acceptParameters("wait_for_completion", "timeout")
                .handleBlocking(request -> queryTask(request, false));
        router.addRoute(Privilege.CLUSTER_ADMIN, "POST", "/_tasks/_cancel")
                .acceptParameters("nodes", "actions", "local", "wait_for_completion", "timeout")
                .handleBlocking(request -> queryNodes(request, true));
        router.addRoute(Privilege.CLUSTER_ADMIN, "POST", "/_tasks/{task_id}/_cancel")
                .acceptParameters("wait_for_completion", "timeout")
                .handleBlocking(request -> queryTask(request, true));
    }

    private RestResponse queryNodes(RestRequest request, boolean cancels) throws IOException {
        String grouping = request.getChoiceParameter("group_by", "nodes", "parents", "none");
        Map<NodeMetadata, CompletableFuture<WireReader>> responses = new LinkedHashMap<>();
        for (NodeMetadata member : nodes.selectNodes(request)) {
            responses.put(member, sendQuery(request, member, ANY_TASK, cancels));
        }
        ObjectNode body = Json.MAPPER.createObjectNode();
        ObjectNode tasksById = Json.MAPPER.createObjectNode();
        ObjectNode tasksByNode = Json.MAPPER.createObjectNode();
        for (Map.Entry<NodeMetadata, CompletableFuture<WireReader>> response : responses.entrySet()) {
            NodeMetadata member = response.getKey();
            try {
                ObjectNode tasks = readTasks(request, response.getValue());
                tasksById.setAll(tasks);
                if (!tasks.isEmpty()) {
                    StatisticsEndpoints.addNode(tasksByNode, member).set("tasks", tasks);
                }
            } catch (CompletionException e) {
                body.withArrayProperty("node_failures")
                        .addObject()
                        .put("type", "failed_node_exception")
                        .put("reason", StoreException.from(e).getReason())
                        .put("node_id", member.name());
            }
        }
        return RestResponse.ofJson(
                switch (grouping) {
                    case "nodes" -> body.set("nodes", tasksByNode);
                    case "parents" -> body.set("tasks", tasksById);
                    default -> {
                        ArrayNode taskList = body.putArray("tasks");
                        tasksById.forEach(taskList::add);
                        yield body;
                    }
                });
    }

    private RestResponse queryTask(RestRequest request, boolean cancels) throws IOException {
        String taskId = request.getRequiredParameter("task_id");
        Matcher matcher = TASK_ID.matcher(taskId);
        if (!matcher.matches()) {
            throw StoreException.ofIllegalArgument("malformed task id [" + taskId + "]; expected NODE:NUMBER");
        }
        NodeMetadata member = node.getMetadata().findNode(matcher.group(1));
        ObjectNode tasks = member == null
                ? Json.MAPPER.createObjectNode()
                : readTasks(request, sendQuery(request, member, Long.parseLong(matcher.group(2)), cancels));
        if (member == null || tasks.isEmpty()) {
            throw new StoreException(404, "resource_not_found_exception", "task [" + taskId + "] is not running");
        }
        JsonNode task = tasks.elements().next();
        ObjectNode body = Json.MAPPER.createObjectNode();
        JsonNode result = ((ObjectNode) task).remove(RESULT_KEY);
        if (!cancels) {
            body.put("completed", result != null || awaitsCompletion(request)).set("task", task);
            if (result != null) {
                body.set(
                        result.has("error") ? "error" : "response", result.has("error") ? result.get("error") : result);
            }
            return RestResponse.ofJson(body);
        }
        if (!task.path("cancellable").asBoolean()) {
            throw StoreException.ofIllegalArgument("task [" + taskId + "] does not support cancellation");
        }
        StatisticsEndpoints.addNode(body.putObject("nodes"), member).set("tasks", tasks);
        return RestResponse.ofJson(body);
    }

    private static boolean awaitsCompletion(RestRequest request) {
        return request.getBooleanParameter("wait_for_completion", false);
    }

    private CompletableFuture<WireReader> sendQuery(
            RestRequest request, NodeMetadata member, long taskId, boolean cancels) {
        FeatureLevels.requireLevel(node.getMetadata(), Release.FEATURE_LEVEL_0_4_0, "[_tasks]");
        TaskQuery query = new TaskQuery(
                taskId,
                request.getListParameter("actions"),
                request.getBooleanParameter("detailed", taskId != ANY_TASK),
                request.getAuthorizer().isAllowed(Privilege.READ, "*"),
                cancels,
                awaitsCompletion(request),
                request.getAuthorizer().describeCaller(),
                request.getAuthorizer().createConditions(node.getMetadata()));
        Duration timeout = request.getDurationParameter(
                "timeout", query.awaitsCompletion ? DEFAULT_COMPLETION_TIMEOUT : DEFAULT_TIMEOUT);
        return node.getPeers()
                .sendIdempotentRequest(member.name(), Lane.SEARCH, MessageTypes.TASKS, query::encode, timeout);
    }

    private static ObjectNode readTasks(RestRequest request, CompletableFuture<WireReader> response)
            throws IOException {
        WireReader reader = response.join();
        if (awaitsCompletion(request)) {
            request.confirmAuthorization();
        }
        LargeResponses.reserveMemory(request, (long) TREE_BYTES_PER_JSON_BYTE * reader.getRemainingBytes());
        return Json.MAPPER.readValue(reader.readString(), ObjectNode.class);
    }

    private void handleQuery(InboundMessage message) {
        TaskQuery query = TaskQuery.readFrom(message.getPayload());
        BackgroundTasks.Entry background = backgroundTasks.findTask(query.taskId);
        boolean hasResult =
                background != null && !query.cancels && background.task.action() == TaskAction.DELETE_BY_QUERY;
        List<RunningTasks.Task> tasks = (background != null && hasResult
                        ? List.of(background.task)
                        : runningTasks.listTasks())
                .stream()
                        .filter(query::selectsTask)
                        .sorted(Comparator.comparingLong(RunningTasks.Task::id))
                        .toList();
        if (query.cancels) {
            tasks.stream()
                    .filter(task -> task.action().isCancellable())
                    .forEach(task -> task.request().cancel());
        }
        message.respondWhenComplete(CompletableFuture.allOf(tasks.stream()
                        .filter(task -> query.awaitsCompletion
                                && (!query.cancels || task.action().isCancellable()))
                        .map(RunningTasks.Task::completion)
                        .toArray(CompletableFuture[]::new))
                .thenApplyAsync(
                        _ -> {
                            ObjectNode tasksById = Json.MAPPER.createObjectNode();
                            tasks.forEach(
                                    task -> tasksById.set(node.getName() + ":" + task.id(), renderTask(task, query)));
                            if (background != null && hasResult && background.result.isDone()) {
                                tasksById.forEach(
                                        task -> ((ObjectNode) task).set(RESULT_KEY, renderResult(background, query)));
                            }
                            return new WireWriter().writeString(tasksById.toString());
                        },
                        Thread::startVirtualThread));
    }

    /** Ids, index names and the reasons of errors are only for the task's caller, and for one who may read all indices. */
    private static JsonNode renderResult(BackgroundTasks.Entry entry, TaskQuery query) {
        RestResponse response = entry.result.join();
        String json = new String(response.body(), 0, response.length(), UTF_8);
        if (query.showsSource || (entry.isOwnedBy(query.caller) && entry.wasAuthorizedBy(query.credentialVersions))) {
            return Json.MAPPER.getNodeFactory().rawValueNode(new RawValue(json));
        }
        JsonNode result;
        try {
            result = Json.MAPPER.readTree(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
        if (result.get("error") instanceof ObjectNode error) {
            error.retain("type");
        }
        for (JsonNode failure : result.path("failures")) {
            ((ObjectNode) failure)
                    .retain("status", "cause")
                    .withObjectProperty("cause")
                    .retain("type");
        }
        return result;
    }

    private ObjectNode renderTask(RunningTasks.Task task, TaskQuery query) {
        long runningNanos = task.request().getTrace().getElapsedNanos();
        ObjectNode output = Json.MAPPER
                .createObjectNode()
                .put("node", node.getName())
                .put("id", task.id())
                .put("type", "transport")
                .put("action", task.action().getActionName())
                .put(
                        "start_time_in_millis",
                        FaultPoints.getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(runningNanos))
                .put("running_time_in_nanos", runningNanos)
                .put("cancellable", task.action().isCancellable());
        if (task.action().isCancellable()) {
            output.put("cancelled", task.request().isCancelled());
        }
        if (query.isDetailed) {
            output.put("description", task.formatDescription(query.showsSource))
                    .putObject("status")
                    .put("trace", task.request().getTrace().formatSpans());
        }
        ObjectNode headers = output.putObject("headers");
        String opaqueId = task.request().getHeader(OPAQUE_ID_HEADER);
        if (opaqueId != null) {
            headers.put(OPAQUE_ID_HEADER, opaqueId);
        }
        return output;
    }
}
