package io.seqstore.rest.document;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.ingest.CpuBudget;
import io.seqstore.node.ingest.Environment;
import io.seqstore.node.ingest.GeoIpDatabases;
import io.seqstore.node.ingest.IngestDocument;
import io.seqstore.node.ingest.Pipeline;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Listings;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.json.JsonFields;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Stores ingest pipelines, and simulates them. */
record PipelineEndpoints(MetadataAccess metadataAccess, GeoIpDatabases geoIpDatabases) {
    private static final String PATH = "/_ingest/pipeline";
    private static final String NAMED_PATH = PATH + "/{id}";
    private static final int MAX_SIMULATED_DOCUMENT_COUNT = 100;
    private static final int MAX_SIMULATED_ADDED_BYTES = 1 << 20;

    void register(Router router) {
        router.addRoute(Privilege.CLUSTER_MANAGE_PIPELINE, "PUT", NAMED_PATH)
                .acceptBody()
                .acceptParameters("master_timeout", "timeout")
                .handleBlocking(this::putPipeline);
        router.addRoute(Privilege.CLUSTER_MANAGE_PIPELINE, "DELETE", NAMED_PATH)
                .acceptParameters("master_timeout", "timeout")
                .handleBlocking(this::deletePipelines);
        router.addRoute(Privilege.CLUSTER_READ_PIPELINE, "GET", PATH, NAMED_PATH)
                .acceptParameters("master_timeout", Listings.LOCAL_PARAMETER)
                .handleBlocking(this::getPipelines);
        router.addRoute(Privilege.CLUSTER_MANAGE_PIPELINE, "GET,POST", PATH + "/_simulate", NAMED_PATH + "/_simulate")
                .acceptBody()
                .handleBlocking(this::simulatePipeline);
    }

    private RestResponse putPipeline(RestRequest request) {
        String name = request.getRequiredParameter("id");
        Pipeline.validateName(name);
        ObjectNode definition = request.parseJsonBody();
        var _ = Pipeline.compileNewDefinition(definition);
        metadataAccess.commitChanges(metadata -> List.of(Pipeline.ENTRIES.createChange(metadata, name, definition)));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse getPipelines(RestRequest request) {
        ClusterMetadata metadata = Listings.fetchMetadata(metadataAccess, request);
        ObjectNode response = Json.MAPPER.createObjectNode();
        selectNames(Pipeline.listNames(metadata), request)
                .forEach(name -> response.set(
                        name, LargeResponses.deferNode(() -> requireNonNull(Pipeline.findDefinition(metadata, name)))));
        return LargeResponses.ofJson(
                request, response.isEmpty() && request.getParameter("id") != null ? 404 : 200, response);
    }

    private RestResponse deletePipelines(RestRequest request) {
        String expression = request.getRequiredParameter("id");
        metadataAccess.commitChanges(metadata -> {
            List<String> names =
                    selectNames(Pipeline.ENTRIES.getValues(metadata).keySet(), request);
            if (names.isEmpty() && !expression.equals("*")) {
                throw new StoreException(
                        404, "resource_not_found_exception", "pipeline [" + expression + "] is missing");
            }
            for (IndexMetadata index : metadata.getIndices()) {
                if (names.contains(index.settings().getDefaultPipeline())
                        || names.contains(index.settings().getFinalPipeline())) {
                    throw StoreException.ofIllegalArgument(
                            "pipeline [" + expression + "] is the default or final pipeline of an index");
                }
            }
            return names.stream()
                    .map(name -> Pipeline.ENTRIES.createChange(metadata, name, null))
                    .toList();
        });
        return RestResponse.ofAcknowledged();
    }

    private RestResponse simulatePipeline(RestRequest request) {
        JsonFields fields = new JsonFields("simulate", request.parseJsonBody());
        String name = request.getParameter("id");
        Pipeline pipeline = name == null
                ? Pipeline.compileNewDefinition(fields.requireNode("pipeline"))
                : Pipeline.findPipeline(fetchConfirmedMetadata(), name);
        if (pipeline == null) {
            throw Pipeline.createMissingError(String.valueOf(name));
        }
        List<JsonNode> inputs = JsonFields.toElements(fields.requireNode("docs"));
        fields.rejectUnreadKeys();
        if (inputs.size() > MAX_SIMULATED_DOCUMENT_COUNT) {
            throw StoreException.ofIllegalArgument(
                    "[docs] has more than " + MAX_SIMULATED_DOCUMENT_COUNT + " documents");
        }
        ObjectNode response = Json.MAPPER.createObjectNode();
        ArrayNode results = response.putArray("docs");
        AtomicLong scratchBytes = new AtomicLong();
        LongConsumer scratchReserver = byteCount -> {
            if (byteCount > scratchBytes.get()) {
                request.getBody().reserveMemory(byteCount - scratchBytes.get());
                scratchBytes.set(byteCount);
            }
        };
        for (JsonNode input : inputs) {
            request.checkConnected();
            IngestDocument document = parseDocument(input, scratchReserver);
            document.setEnvironment(new Environment(
                    called -> Pipeline.findPipeline(metadataAccess.getMetadata(), called),
                    called -> Pipeline.findPipeline(fetchConfirmedMetadata(), called),
                    geoIpDatabases));
            try {
                boolean isDropped = CpuBudget.callOnPlatformThread(() -> {
                    pipeline.processDocument(requireNonNullElse(name, "_simulate_pipeline"), document);
                    return document.isDropped();
                });
                results.add(
                        isDropped
                                ? null
                                : Json.MAPPER
                                        .createObjectNode()
                                        .set("doc", document.getMetadata().set("_source", document.getSource())));
            } catch (StoreException failure) {
                results.addObject()
                        .putObject("error")
                        .put("type", failure.getType())
                        .put("reason", failure.getReason());
            }
            LargeResponses.reserveMemory(request, Json.TREE_BYTES_PER_JSON_BYTE * document.getAddedBytes());
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    private ClusterMetadata fetchConfirmedMetadata() {
        try {
            return metadataAccess.fetchConfirmedMetadata().join();
        } catch (CompletionException failure) {
            throw StoreException.from(failure);
        }
    }

    private static IngestDocument parseDocument(JsonNode input, LongConsumer scratchReserver) {
        JsonFields fields = JsonFields.ofSupportedKeys("docs", input, "_source", "_index", "_id", "_routing");
        if (!(fields.requireNode("_source") instanceof ObjectNode source)) {
            throw StoreException.ofIllegalArgument("[_source] must be an object");
        }
        return new IngestDocument(
                source,
                fields.getString("_index", "_index"),
                fields.getString("_id", "_id"),
                fields.getString("_routing"),
                Instant.ofEpochMilli(FaultPoints.getWallClockMillis()),
                MAX_SIMULATED_ADDED_BYTES,
                scratchReserver);
    }

    private static List<String> selectNames(Set<String> names, RestRequest request) {
        List<String> patterns = List.of(request.getParameter("id", "*").split(","));
        return names.stream()
                .filter(name -> Wildcards.isSelected(patterns, name))
                .toList();
    }
}
