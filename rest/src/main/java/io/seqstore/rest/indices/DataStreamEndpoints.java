package io.seqstore.rest.indices;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.DataStreamMembers;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.DataStreamLifecycle;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.LifecycleStep;
import io.seqstore.node.catalog.lifecycle.RolloverConditions;
import io.seqstore.node.catalog.lifecycle.RolloverService;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Listings;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.json.JsonFields;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Data streams, the rollover of data streams and aliases, and the lifecycle state of indices. */
public record DataStreamEndpoints(Catalog catalog, RolloverService rolloverService) {
    public void register(Router router) {
        router.addRoute(Privilege.AUTHENTICATED, "GET", "/_data_stream", "/_data_stream/{name}")
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .handleBlocking(this::getDataStreams);
        // A write creates a missing data stream anyway, so creating one needs no higher privilege.
        router.addRoute(Privilege.CREATE_DATA_STREAM, "PUT", "/_data_stream/{name}")
                .acceptParameters("timeout", "master_timeout")
                .handleBlocking(this::createDataStream);
        router.addRoute(Privilege.DELETE_INDEX, "DELETE", "/_data_stream/{name}")
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .acceptParameters(IndexParameters.ACCEPT_DATA_LOSS)
                .handleBlocking(this::deleteDataStreams);
        router.addRoute(Privilege.ADMIN, "POST", "/_data_stream/_modify")
                .acceptBody()
                .acceptParameters("timeout", "master_timeout", IndexParameters.ACCEPT_DATA_LOSS)
                .handleBlocking(this::modifyDataStreams);
        router.addRoute(Privilege.ADMIN, "POST", "/{index}/_rollover", "/{index}/_rollover/{new_index}")
                .acceptBody()
                .acceptParameters("dry_run", "timeout", "master_timeout", IndexParameters.ACCEPT_DATA_LOSS)
                .handleBlocking(this::rollOverIndex);
        router.addRoute(Privilege.VIEW_INDEX_METADATA, "GET", "/{index}/_ilm/explain")
                .acceptParameters("only_managed", "only_errors", "master_timeout", Listings.LOCAL_PARAMETER)
                .handleBlocking(this::explainLifecycle);
        router.addRoute(Privilege.VIEW_INDEX_METADATA, "GET", "/_data_stream/{name}/_lifecycle")
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .handleBlocking(this::getLifecycles);
        router.addRoute(Privilege.ADMIN, "PUT", "/_data_stream/{name}/_lifecycle")
                .acceptBody()
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .handleBlocking(request ->
                        updateLifecycles(request, DataStreamLifecycle.parseSettings(request.parseJsonBody())));
        router.addRoute(Privilege.ADMIN, "DELETE", "/_data_stream/{name}/_lifecycle")
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .handleBlocking(request -> updateLifecycles(request, Map.of()));
    }

    private RestResponse modifyDataStreams(RestRequest request) {
        List<Consumer<IndexPlanner>> actions = new ArrayList<>();
        Set<String> indexNames = new HashSet<>();
        JsonNode definitions = JsonFields.ofSupportedKeys("modify", request.parseJsonBody(), "actions")
                .requireNode("actions");
        for (JsonNode definition : JsonFields.toElements(definitions)) {
            Map.Entry<String, JsonNode> action = JsonFields.getOnlyEntry("actions", definition);
            JsonFields fields = JsonFields.ofSupportedKeys(action.getKey(), action.getValue(), "data_stream", "index");
            String streamName = fields.requireString("data_stream");
            String indexName = fields.requireString("index");
            IndexResolver.checkAuthorization(request::isIndexAllowed, streamName);
            IndexResolver.checkAuthorization(request::isIndexAllowed, indexName);
            // The readers of the stream will read the index.
            IndexResolver.checkAuthorization(
                    name -> request.getAuthorizer().isAllowed(Privilege.READ, name), indexName);
            if (!indexNames.add(indexName)) {
                throw StoreException.ofIllegalArgument("index [" + indexName + "] is in more than one action");
            }
            actions.add(
                    switch (action.getKey()) {
                        case "add_backing_index" ->
                            planner -> DataStreamMembers.planAddition(planner, streamName, indexName);
                        case "remove_backing_index" ->
                            planner -> DataStreamMembers.planRemoval(planner, streamName, indexName);
                        default ->
                            throw StoreException.ofIllegalArgument("action [" + action.getKey() + "] is not supported");
                    });
        }
        catalog.commitPlan(
                planner -> actions.forEach(action -> action.accept(planner)),
                request.getBooleanParameter(IndexParameters.ACCEPT_DATA_LOSS, false));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse getLifecycles(RestRequest request) {
        ClusterMetadata metadata = Listings.fetchMetadata(catalog.getMetadataAccess(), request);
        ObjectNode response = Json.MAPPER.createObjectNode();
        ArrayNode dataStreams = response.putArray("data_streams");
        for (String name : selectDataStreams(metadata, request)) {
            LargeResponses.reserveElements(request, 2);
            addDataStream(dataStreams, metadata, name);
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    private static ObjectNode addDataStream(ArrayNode dataStreams, ClusterMetadata metadata, String name) {
        ObjectNode dataStream = dataStreams.addObject().put("name", name);
        DataStreamLifecycle lifecycle = DataStreamLifecycle.findLifecycle(metadata, name);
        return lifecycle == null ? dataStream : dataStream.set("lifecycle", lifecycle.toJson());
    }

    private RestResponse updateLifecycles(RestRequest request, Map<String, String> settings) {
        catalog.commitPlan(planner -> selectDataStreams(planner.getMetadata(), request)
                .forEach(name -> DataStreamLifecycle.planUpdate(planner, name, settings)));
        return RestResponse.ofAcknowledged();
    }

    private static String describeManager(@Nullable DataStreamLifecycle lifecycle, Map<String, String> indexSettings) {
        if (lifecycle != null && lifecycle.managesIndex(indexSettings)) {
            return "Data stream lifecycle";
        }
        return indexSettings.getOrDefault(LifecyclePolicy.POLICY_NAME_KEY, "").isEmpty()
                        || (lifecycle != null && !DataStreamLifecycle.followsPolicy(indexSettings))
                ? "Unmanaged"
                : "Index Lifecycle Management";
    }

    private RestResponse explainLifecycle(RestRequest request) {
        boolean onlyErrors = request.getBooleanParameter("only_errors", false);
        boolean onlyManaged = request.getBooleanParameter("only_managed", false) || onlyErrors;
        Catalog.ResolvedIndices resolved = IndexParameters.resolveCurrentIndices(catalog, request);
        long nowMillis = FaultPoints.getWallClockMillis();
        ObjectNode response = Json.MAPPER.createObjectNode();
        ObjectNode indices = response.putObject("indices");
        for (IndexMetadata index : resolved.indices()) {
            LifecycleStep step = LifecycleStep.findStep(resolved.metadata(), index, nowMillis);
            if (step == null ? !onlyManaged : !onlyErrors || step.problem() != null) {
                indices.set(index.name(), LargeResponses.deferNode(() -> renderStep(index, step, nowMillis)));
            }
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    private static ObjectNode renderStep(IndexMetadata index, @Nullable LifecycleStep step, long nowMillis) {
        ObjectNode description =
                Json.MAPPER.createObjectNode().put("index", index.name()).put("managed", step != null);
        if (step != null) {
            description
                    .put("policy", step.policyName())
                    .put(
                            "skip",
                            Boolean.parseBoolean(index.settings().getValues().get(LifecyclePolicy.SKIP.key())))
                    .put("index_creation_date_millis", index.creationTimeMillis())
                    .put("lifecycle_date_millis", step.originMillis())
                    .put("age", Math.max(0, nowMillis - step.originMillis()) / 1000 + "s")
                    .put("phase", step.phase())
                    .put("action", step.action())
                    .put("step", step.name());
            if (step.problem() != null) {
                description
                        .putObject("step_info")
                        .put("type", "illegal_argument_exception")
                        .put("reason", step.problem());
            }
        }
        return description;
    }

    private RestResponse createDataStream(RestRequest request) {
        String name = request.getRequiredParameter("name");
        IndexResolver.checkAuthorization(request::isIndexAllowed, name);
        Duration timeout = IndexParameters.getTimeout(request);
        ClusterMetadata metadata = catalog.commitPlan(planner -> planner.createDataStream(name));
        String indexName =
                requireNonNull(Catalog.findWriteIndex(metadata, name)).name();
        request.waitWhileConnected(timeout, interval -> catalog.waitForActiveShards(indexName, 1, interval));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse deleteDataStreams(RestRequest request) {
        catalog.commitPlan(
                planner -> selectDataStreams(planner.getMetadata(), request).forEach(planner::deleteDataStream),
                request.getBooleanParameter(IndexParameters.ACCEPT_DATA_LOSS, false));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse getDataStreams(RestRequest request) {
        ClusterMetadata metadata = Listings.fetchMetadata(catalog.getMetadataAccess(), request);
        ObjectNode response = Json.MAPPER.createObjectNode();
        boolean hasQuorum = catalog.getMetadataAccess().checkQuorum();
        ArrayNode dataStreams = response.putArray("data_streams");
        for (String name : selectDataStreams(metadata, request)) {
            List<IndexMetadata> indices =
                    requireNonNull(IndexGroup.ENTRIES.findValue(metadata, name)).listIndexNames().stream()
                            .map(metadata::getIndex)
                            .toList();
            LargeResponses.reserveElements(request, 8 + 3L * indices.size());
            Templates.Match template = Templates.matchDataStreamTemplate(metadata, name);
            Map<String, String> nextSettings = template.definition().settings();
            DataStreamLifecycle lifecycle = DataStreamLifecycle.findLifecycle(metadata, name);
            ObjectNode dataStream = addDataStream(dataStreams, metadata, name)
                    .putPOJO("timestamp_field", Map.of("name", "@timestamp"))
                    .put(
                            "generation",
                            IndexNames.parseGeneration(indices.getLast().name()))
                    .put(
                            "status",
                            ClusterHealth.ofIndices(metadata, indices)
                                    .getStatus(hasQuorum)
                                    .name())
                    .put("template", template.templateName())
                    .put("hidden", false)
                    .put("prefer_ilm", DataStreamLifecycle.prefersPolicy(nextSettings))
                    .put("rollover_on_write", false);
            String policyName = indices.getLast().settings().getValues().get(LifecyclePolicy.POLICY_NAME_KEY);
            dataStream.put("next_generation_managed_by", describeManager(lifecycle, nextSettings));
            if (policyName != null) {
                dataStream.put("ilm_policy", policyName);
            }
            ArrayNode members = dataStream.putArray("indices");
            indices.forEach(index -> members.addObject()
                    .put("index_name", index.name())
                    .put("index_uuid", Long.toString(index.indexId()))
                    .put(
                            "managed_by",
                            describeManager(lifecycle, index.settings().getValues())));
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    public static List<String> selectDataStreams(ClusterMetadata metadata, RestRequest request) {
        List<String> names =
                IndexParameters.createResolver(metadata, request).resolveNames(request.getParameter("name")).stream()
                        .filter(name -> IndexGroup.isDataStream(metadata, name))
                        .toList();
        for (String name : request.getListParameter("name")) {
            if (IndexNames.isInUse(metadata, name) && !IndexGroup.isDataStream(metadata, name)) {
                throw new StoreException(404, "index_not_found_exception", "[" + name + "] is not a data stream");
            }
        }
        return names;
    }

    private RestResponse rollOverIndex(RestRequest request) {
        JsonFields body = new JsonFields("rollover", MappingBodies.parseBody(request));
        RolloverService.Request rollover = new RolloverService.Request(
                request.getRequiredParameter("index"),
                request.getParameter("new_index"),
                IndexDefinition.readFrom(body),
                RolloverConditions.parse(IndexDefinition.getObject(body, "conditions")),
                request.getBooleanParameter("dry_run", false),
                request.getBooleanParameter(IndexParameters.ACCEPT_DATA_LOSS, false),
                IndexParameters.getTimeout(request));
        body.rejectUnreadKeys();
        rollover.definition().rejectUnsupportedSettings();
        RolloverService.Result result = rolloverService.rollOverIndex(rollover, request::isIndexAllowed);
        return RestResponse.ofJson(Json.MAPPER
                .createObjectNode()
                .put("acknowledged", result.isRolledOver())
                .put("shards_acknowledged", result.isRolledOver())
                .put("old_index", result.oldIndexName())
                .put("new_index", result.newIndexName())
                .put("rolled_over", result.isRolledOver())
                .put("dry_run", rollover.isDryRun())
                .putPOJO("conditions", result.conditions()));
    }
}
