package io.seqstore.rest.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.node.catalog.DataStreamMembers;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.snapshot.Repository;
import io.seqstore.node.snapshot.Snapshot;
import io.seqstore.node.snapshot.SnapshotOptions;
import io.seqstore.node.snapshot.SnapshotService;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import io.seqstore.node.snapshot.restore.IndexRenaming;
import io.seqstore.node.snapshot.restore.MountOptions;
import io.seqstore.node.snapshot.restore.RestorePlan;
import io.seqstore.node.snapshot.restore.RestoreRequest;
import io.seqstore.node.snapshot.restore.SettingChanges;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.json.JsonFields;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Repositories, snapshots and restores. */
public final class SnapshotEndpoints {
    private static final String REPOSITORY_PATH = "/_snapshot/{repository}";
    private static final String SNAPSHOT_PATH = REPOSITORY_PATH + "/{snapshot}";
    private static final String WAIT_PARAMETER = "wait_for_completion";
    private static final String DATA_LOSS_PARAMETER = "accept_data_loss";
    private static final String IGNORE_PARAMETER = "ignore_unavailable";
    private static final String GLOBAL_STATE_FIELD = "include_global_state";

    private final SnapshotService service;

    private interface Handler {
        RestResponse handleRequest(RestRequest request) throws IOException;
    }

    public SnapshotEndpoints(SnapshotService service) {
        this.service = service;
    }

    public void register(Router router) {
        new SnapshotPolicyEndpoints(service.getScheduler()).register(router);
        addRoute(router, "PUT,POST", this::registerRepository, REPOSITORY_PATH);
        addRoute(router, "GET", this::listRepositories, REPOSITORY_PATH);
        addRoute(router, "GET", this::listRepositories, "/_snapshot");
        addRoute(router, "DELETE", this::unregisterRepository, REPOSITORY_PATH);
        addRoute(router, "PUT,POST", this::createSnapshot, SNAPSHOT_PATH, WAIT_PARAMETER);
        addRoute(router, "GET", this::listSnapshots, SNAPSHOT_PATH, IGNORE_PARAMETER);
        for (String path : List.of("/_snapshot", REPOSITORY_PATH, SNAPSHOT_PATH)) {
            addRoute(router, "GET", this::getStatuses, path + "/_status", IGNORE_PARAMETER);
        }
        addRoute(router, "DELETE", this::deleteSnapshot, SNAPSHOT_PATH, DATA_LOSS_PARAMETER);
        addRoute(router, "POST", this::mountSnapshot, SNAPSHOT_PATH + "/_mount", WAIT_PARAMETER, "storage");
        addRoute(router, "POST", this::restoreSnapshot, SNAPSHOT_PATH + "/_restore", WAIT_PARAMETER);
    }

    private static void addRoute(Router router, String methods, Handler handler, String path, String... parameters) {
        router.addRoute(methods.equals("GET") ? Privilege.CLUSTER_MONITOR : Privilege.CLUSTER_ADMIN, methods, path)
                .acceptBodyIf(methods.contains("POST"))
                .acceptParameters("master_timeout")
                .acceptParameters(parameters)
                .handleBlocking(request -> SnapshotService.callRepository(() -> handler.handleRequest(request)));
    }

    private RestResponse registerRepository(RestRequest request) throws IOException {
        service.registerRepository(
                request.getRequiredParameter("repository"),
                RepositoryDefinitions.parseLocation(request.parseJsonBody()));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse listRepositories(RestRequest request) {
        Map<String, String> locations = service.fetchLocations();
        ObjectNode response = Json.MAPPER.createObjectNode();
        for (String name : selectByName(
                locations.keySet(),
                List::of,
                request.getParameter("repository", ""),
                RepositoryLocations::createMissingError)) {
            response.set(name, RepositoryDefinitions.renderDefinition(Objects.requireNonNull(locations.get(name))));
        }
        return RestResponse.ofJson(response);
    }

    private RestResponse unregisterRepository(RestRequest request) {
        service.unregisterRepository(request.getRequiredParameter("repository"));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse createSnapshot(RestRequest request) throws IOException {
        CompletableFuture<Snapshot> completion = service.startSnapshot(
                getRepositoryName(request),
                IndexNames.resolveDateMath(request.getRequiredParameter("snapshot")),
                SnapshotOptions.parse(request.parseJsonBody()),
                null,
                name -> request.getAuthorizer().isAllowed(Privilege.READ, name));
        return RestResponse.ofJson(renderStart(request, () -> renderSnapshot(completion.join())));
    }

    private RestResponse listSnapshots(RestRequest request) throws IOException {
        List<JsonNode> snapshots =
                renderSnapshots(request, request.getRequiredParameter("repository"), SnapshotEndpoints::renderSnapshot);
        ObjectNode response = Json.MAPPER.createObjectNode();
        response.putArray("snapshots").addAll(snapshots);
        return LargeResponses.ofJson(
                request, 200, response.put("total", snapshots.size()).put("remaining", 0));
    }

    /** Without a snapshot name, reports the snapshots that are running. */
    private RestResponse getStatuses(RestRequest request) throws IOException {
        String repositoryName = request.getParameter("repository");
        boolean includesEnded = request.getParameter("snapshot") != null;
        ObjectNode response = Json.MAPPER.createObjectNode();
        ArrayNode statuses = response.putArray("snapshots");
        for (String name : repositoryName == null ? service.fetchLocations().keySet() : Set.of(repositoryName)) {
            statuses.addAll(renderSnapshots(
                    request,
                    name,
                    snapshot -> includesEnded || snapshot.outcome().state() == Snapshot.State.IN_PROGRESS
                            ? SnapshotStatus.renderStatus(snapshot, name)
                            : null));
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    /** Renders the snapshots that the request names, oldest first, and omits those for which {@code renderer} returns null. */
    private List<JsonNode> renderSnapshots(
            RestRequest request, String repositoryName, Function<Snapshot, @Nullable ObjectNode> renderer)
            throws IOException {
        Repository repository = service.openRepository(repositoryName);
        Set<String> names = Set.copyOf(selectByName(
                repository.listAllNames(),
                List::of,
                request.getParameter("snapshot", ""),
                request.getBooleanParameter(IGNORE_PARAMETER, false) ? null : Repository::createMissingError));
        List<Map.Entry<Long, JsonNode>> rendered = new ArrayList<>();
        repository.visitSnapshots(names::contains, snapshot -> {
            ObjectNode description = renderer.apply(snapshot);
            if (description != null) {
                String json = description.toString();
                LargeResponses.reserveMemory(request, json.length());
                rendered.add(Map.entry(snapshot.startMillis(), description.rawValueNode(new RawValue(json))));
            }
        });
        return rendered.stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private RestResponse deleteSnapshot(RestRequest request) throws IOException {
        service.deleteSnapshot(
                getRepositoryName(request),
                request.getRequiredParameter("snapshot"),
                request.getBooleanParameter(DATA_LOSS_PARAMETER, false));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse restoreSnapshot(RestRequest request) throws IOException {
        JsonFields fields = JsonFields.ofSupportedKeys(
                "restore",
                request.parseJsonBody(),
                "indices",
                GLOBAL_STATE_FIELD,
                "include_aliases",
                "ignore_unavailable",
                "index_settings",
                "ignore_index_settings",
                "rename_pattern",
                "rename_replacement");
        Repository repository = openRepository(request);
        Snapshot snapshot = repository.readSnapshot(request.getRequiredParameter("snapshot"));
        List<String> names =
                snapshot.indices().stream().map(Snapshot.Index::name).toList();
        Set<String> selectedNames = Set.copyOf(selectIndices(snapshot, fields, request));
        RestoreRequest restore = new RestoreRequest(
                getRepositoryName(request),
                snapshot.name(),
                snapshot.uuid(),
                IntStream.range(0, names.size())
                        .filter(number -> selectedNames.contains(names.get(number)))
                        .boxed()
                        .toList(),
                parseRenaming(fields),
                fields.getBoolean("include_aliases", true),
                null,
                SettingChanges.parse(fields));
        return startRestore(
                request,
                repository,
                restore,
                restore.createPlan(snapshot, fields.getBoolean(GLOBAL_STATE_FIELD, false)));
    }

    /** Both values of {@code storage} read through the cache. */
    private RestResponse mountSnapshot(RestRequest request) throws IOException {
        request.getChoiceParameter("storage", "full_copy", "shared_cache");
        JsonFields fields = JsonFields.ofSupportedKeys(
                "mount", request.parseJsonBody(), "index", "renamed_index", "index_settings", "ignore_index_settings");
        String indexName = fields.requireString("index");
        authorizeIndex(request, Privilege.READ, indexName);
        String targetName = Objects.requireNonNullElse(fields.getString("renamed_index"), indexName);
        if (!targetName.equals(indexName)) {
            IndexNames.validateName(targetName, false);
        }
        Repository repository = openRepository(request);
        Snapshot snapshot = repository.readSnapshot(request.getRequiredParameter("snapshot"));
        int indexNumber =
                snapshot.indices().stream().map(Snapshot.Index::name).toList().indexOf(indexName);
        if (indexNumber < 0) {
            throw StoreException.ofIndexNotFound(indexName);
        }
        RestoreRequest restore = new RestoreRequest(
                getRepositoryName(request),
                snapshot.name(),
                snapshot.uuid(),
                List.of(indexNumber),
                IndexRenaming.NONE,
                /* includeAliases= */ false,
                new MountOptions(getRepositoryName(request), targetName),
                SettingChanges.parse(fields));
        return startRestore(
                request, repository, restore, restore.createPlan(snapshot, /* includeGlobalState= */ false));
    }

    private RestResponse startRestore(
            RestRequest request, Repository repository, RestoreRequest restore, RestorePlan plan) throws IOException {
        Snapshot snapshot = plan.snapshot();
        Map<String, String> targetNames = plan.targetNames();
        targetNames.values().forEach(name -> authorizeIndex(request, Privilege.ADMIN, name));
        SettingChanges changes = restore.settingChanges();
        if (changes != null) {
            targetNames
                    .values()
                    .forEach(targetName -> IndexPlanner.authorizeSuccessors(
                            targetName,
                            changes.settings(),
                            name -> request.getAuthorizer().isAllowed(Privilege.ADMIN, name)));
        }
        for (Snapshot.Index index : snapshot.indices()) {
            String targetName = targetNames.getOrDefault(index.name(), index.name());
            if (!targetName.equals(index.name())) {
                IndexPlanner.authorizeSuccessors(
                        targetName,
                        index.settings(),
                        name -> request.getAuthorizer().isAllowed(Privilege.ADMIN, name));
            }
        }
        plan.listAliasNames().forEach(alias -> authorizeIndex(request, Privilege.ADMIN, alias));
        CompletableFuture<?> completion = service.startRestore(repository, restore, plan);
        ObjectNode response = renderStart(request, () -> {
            completion.join();
            return renderIndices(snapshot, targetNames);
        });
        plan.listWarnings()
                .forEach(warning -> response.withArrayProperty("warnings").add(warning));
        return RestResponse.ofJson(response);
    }

    private Repository openRepository(RestRequest request) throws IOException {
        return service.openRepository(getRepositoryName(request));
    }

    private static String getRepositoryName(RestRequest request) {
        // Parsed before any work starts, so that an invalid value has no effect.
        request.getBooleanParameter(WAIT_PARAMETER, false);
        return request.getRequiredParameter("repository");
    }

    private static IndexRenaming parseRenaming(JsonFields fields) {
        if (fields.getString("rename_pattern") == null && fields.getString("rename_replacement") == null) {
            return IndexRenaming.NONE;
        }
        if (fields.getBoolean("include_aliases", false)) {
            throw StoreException.ofIllegalArgument("[include_aliases] is not supported with [rename_pattern]");
        }
        return new IndexRenaming(fields.requireString("rename_pattern"), fields.requireString("rename_replacement"));
    }

    /** A backing index is selected by its own name or by that of its data stream. */
    private static List<String> selectIndices(Snapshot snapshot, JsonFields fields, RestRequest request) {
        Map<String, String> streamNames = new LinkedHashMap<>();
        snapshot.indices()
                .forEach(index -> streamNames.put(
                        index.name(),
                        DataStreamMembers.getSnapshotStreamName(snapshot.groups(), index.name(), index.settings())));
        String expression = String.join(",", fields.getStrings("indices"));
        Arrays.stream(SnapshotOptions.completeExpression(expression).split(","))
                .map(part -> part.startsWith("-") ? part.substring(1) : part)
                .forEach(IndexNames::resolveExpressionPart);
        List<String> selected = selectByName(
                streamNames.keySet(),
                name -> List.of(name, streamNames.getOrDefault(name, name)),
                expression,
                fields.getBoolean("ignore_unavailable", false) ? null : StoreException::ofIndexNotFound);
        selected.forEach(name -> authorizeIndex(request, Privilege.READ, name));
        return selected;
    }

    /** Applies a comma-separated list of names, patterns and {@code -exclusions}. Without {@code missingError}, a name may match nothing. */
    static <T> List<T> selectByName(
            Collection<T> candidates,
            Function<T, List<String>> namesFunction,
            String expression,
            @Nullable Function<String, StoreException> missingError) {
        Set<T> selected = new LinkedHashSet<>();
        for (String element : SnapshotOptions.completeExpression(expression).split(",")) {
            boolean exclusion = element.startsWith("-");
            String pattern =
                    element.equals("_all") ? "*" : IndexNames.resolveDateMath(element.substring(exclusion ? 1 : 0));
            List<T> matches = candidates.stream()
                    .filter(candidate ->
                            namesFunction.apply(candidate).stream().anyMatch(name -> Wildcards.matches(pattern, name)))
                    .toList();
            if (exclusion) {
                matches.forEach(selected::remove);
            } else if (missingError != null && matches.isEmpty() && !Wildcards.isPattern(pattern)) {
                throw missingError.apply(pattern);
            } else {
                selected.addAll(matches);
            }
        }
        return List.copyOf(selected);
    }

    static void authorizeIndex(RestRequest request, Privilege privilege, String indexName) {
        IndexResolver.checkAuthorization(name -> request.getAuthorizer().isAllowed(privilege, name), indexName);
    }

    private static ObjectNode renderStart(RestRequest request, Supplier<ObjectNode> resultSupplier) {
        ObjectNode response = Json.MAPPER.createObjectNode();
        return request.getBooleanParameter(WAIT_PARAMETER, false)
                ? response.set("snapshot", resultSupplier.get())
                : response.put("accepted", true);
    }

    private static ObjectNode renderSnapshot(Snapshot snapshot) {
        Snapshot.Outcome outcome = snapshot.outcome();
        ObjectNode rendered = renderIndices(
                        snapshot,
                        snapshot.indices().stream()
                                .collect(Collectors.toMap(Snapshot.Index::name, Snapshot.Index::name)))
                .put("uuid", snapshot.uuid())
                .put("state", outcome.state().name())
                .put(GLOBAL_STATE_FIELD, !snapshot.globalEntries().isEmpty())
                .put("start_time", Instant.ofEpochMilli(snapshot.startMillis()).toString())
                .put("start_time_in_millis", snapshot.startMillis())
                .put("end_time_in_millis", outcome.endMillis())
                .put("duration_in_millis", Math.max(0, outcome.endMillis() - snapshot.startMillis()))
                .put("size_in_bytes", snapshot.computeSizeBytes())
                .put("incremental_size_in_bytes", outcome.addedBytes());
        snapshot.indices().stream()
                .map(index -> IndexNames.getResourceName(index.name()))
                .filter(snapshot.groups()::containsKey)
                .distinct()
                .forEach(rendered.putArray("data_streams")::add);
        rendered.putArray("failures");
        Snapshot.PolicyRun run = snapshot.policyRun();
        if (run != null) {
            rendered.putObject("metadata").put("policy", run.policyName());
        }
        return outcome.reason() == null ? rendered : rendered.put("reason", outcome.reason());
    }

    private static ObjectNode renderIndices(Snapshot snapshot, Map<String, String> displayNames) {
        ObjectNode rendered = Json.MAPPER.createObjectNode().put("snapshot", snapshot.name());
        displayNames.values().stream().sorted().forEach(rendered.putArray("indices")::add);
        int shardCount = snapshot.indices().stream()
                .filter(index -> displayNames.containsKey(index.name()))
                .mapToInt(index -> index.shards().size())
                .sum();
        rendered.putObject("shards").put("total", shardCount).put("failed", 0).put("successful", shardCount);
        return rendered;
    }
}
