package io.seqstore.rest.indices;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.lifecycle.DataStreamLifecycle;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.RolloverPlanner;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.UnsupportedSettings;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.mapping.AnalysisSettings;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Creates, describes and deletes indices, and reads and changes their settings and mappings. */
public final class IndexEndpoints {
    /** A repeated mapping is not sent, but the controller checksums it. */
    private static final int MAX_MAPPING_EXPANSION = 32;

    private static final int MAX_SETTING_DEPTH = 100;
    private static final int MAX_SETTING_OBJECTS = 10_000;

    private final Catalog catalog;
    private final Function<List<IndexMetadata>, Map<String, MappedFields>> fieldCatalogReader;

    /** @param fieldCatalogReader returns the fields of all acknowledged writes, by index name; it may block */
    public IndexEndpoints(
            Catalog catalog, Function<List<IndexMetadata>, Map<String, MappedFields>> fieldCatalogReader) {
        this.catalog = catalog;
        this.fieldCatalogReader = fieldCatalogReader;
    }

    public void register(Router router) {
        router.addRoute(Privilege.CREATE_INDEX, "PUT", "/{index}")
                .acceptBody()
                .acceptParameters("timeout", "master_timeout", "wait_for_active_shards")
                .handleBlocking(this::createIndex);
        router.addRoute(Privilege.DELETE_INDEX, "DELETE", "/{index}")
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .acceptParameters(IndexParameters.ACCEPT_DATA_LOSS)
                .handleBlocking(this::deleteIndices);
        router.addRoute(Privilege.AUTHENTICATED, "HEAD", "/{index}")
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .handleBlocking(request -> RestResponse.ofText(
                        IndexParameters.resolveCurrentIndices(catalog, request)
                                        .indices()
                                        .isEmpty()
                                ? 404
                                : 200,
                        ""));
        addDescriptionRoute(router, List.of("aliases", "mappings", "settings"), "/{index}");
        addDescriptionRoute(router, List.of("mappings"), "/_mapping", "/{index}/_mapping");
        addDescriptionRoute(
                router,
                List.of("settings"),
                "/_settings",
                "/_settings/{name}",
                "/{index}/_settings",
                "/{index}/_settings/{name}");
        router.addRoute(
                        Privilege.VIEW_INDEX_METADATA,
                        "GET",
                        "/_mapping/field/{fields}",
                        "/{index}/_mapping/field/{fields}")
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .handleBlocking(this::describeFields);
        router.addRoute(Privilege.ADMIN, "PUT", "/_settings", "/{index}/_settings")
                .acceptBody()
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .handleBlocking(this::updateSettings);
        router.addRoute(Privilege.MANAGE_ILM, "POST", "/{index}/_ilm/remove")
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .handleBlocking(this::removePolicies);
        router.addRoute(Privilege.ADMIN, "PUT,POST", "/{index}/_mapping")
                .acceptBody()
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .handleBlocking(this::updateMappings);
    }

    private void addDescriptionRoute(Router router, List<String> sections, String... paths) {
        router.addRoute(Privilege.VIEW_INDEX_METADATA, "GET", paths)
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .acceptParameters("flat_settings", "include_defaults", "list_dynamic_fields")
                .handleBlocking(request -> describeIndices(request, sections));
    }

    private RestResponse createIndex(RestRequest request) {
        String providedName = request.getRequiredParameter("index");
        IndexDefinition definition = IndexDefinition.parse("create index", MappingBodies.parseBody(request));
        definition.rejectUnsupportedSettings();
        // An alias, or a policy that rolls one over, could redirect the writes and searches of others.
        if (!definition.aliases().isEmpty() || definition.settings().containsKey(LifecyclePolicy.ROLLOVER_ALIAS_KEY)) {
            request.requirePrivilege(Privilege.ADMIN);
        }
        int minimumCopies = IndexParameters.getMinimumActiveCopies(request);
        Duration timeout = IndexParameters.getTimeout(request);
        // Date math can give another name each time that it is resolved.
        AtomicReference<String> createdName = new AtomicReference<>();
        catalog.commitPlan(
                planner -> createdName.set(planner.createIndex(providedName, definition, request::isIndexAllowed)));
        String name = requireNonNull(createdName.get());
        boolean isActive = minimumCopies == 0
                || request.waitWhileConnected(
                        timeout, interval -> catalog.waitForActiveShards(name, minimumCopies, interval));
        return RestResponse.ofJson(Json.MAPPER
                .createObjectNode()
                .put("acknowledged", true)
                .put("shards_acknowledged", isActive)
                .put("index", name));
    }

    private RestResponse deleteIndices(RestRequest request) {
        catalog.commitPlan(
                planner -> IndexParameters.resolveIndicesToDelete(
                                planner.getMetadata(), request, request.getRequiredParameter("index"))
                        .forEach(planner::deleteIndex),
                request.getBooleanParameter(IndexParameters.ACCEPT_DATA_LOSS, false));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse describeIndices(RestRequest request, List<String> sections) {
        Catalog.ResolvedIndices resolved = sections.contains("settings")
                ? IndexParameters.resolveCurrentIndices(catalog, request)
                : IndexParameters.resolveIndices(catalog, request);
        Map<String, MappedFields> fieldCatalogs =
                sections.contains("mappings") ? fieldCatalogReader.apply(resolved.indices()) : Map.of();
        boolean listsDynamicFields = request.getBooleanParameter("list_dynamic_fields", false);
        MappingRenderer renderer = MappingRenderer.ofWholeMapping(request, listsDynamicFields);
        IndexAliases aliases =
                new IndexAliases(resolved.metadata(), sections.contains("aliases") ? List.of("*") : List.of(), request);
        return LargeResponses.generateJson(request, generator -> {
            generator.writeStartObject();
            for (IndexMetadata index : resolved.indices()) {
                generator.writeObjectFieldStart(index.name());
                if (sections.contains("aliases")) {
                    generator.writeObjectField("aliases", aliases.renderAliases(index.name()));
                }
                if (sections.contains("mappings")) {
                    MappedFields fields = requireNonNull(fieldCatalogs.get(index.name()));
                    renderer.writeMappings(generator, fields);
                    if (listsDynamicFields) {
                        renderer.writeEarlierVersions(generator, index, fields);
                    }
                }
                if (sections.contains("settings")) {
                    writeSettings(request, index, generator);
                }
                generator.writeEndObject();
            }
            generator.writeEndObject();
        });
    }

    private RestResponse describeFields(RestRequest request) {
        MappingRenderer renderer = MappingRenderer.ofFields(request, request.getListParameter("fields"));
        Map<String, MappedFields> fieldCatalogs = fieldCatalogReader.apply(
                IndexParameters.resolveIndices(catalog, request).indices());
        return LargeResponses.generateJson(request, generator -> {
            generator.writeStartObject();
            for (Map.Entry<String, MappedFields> entry : fieldCatalogs.entrySet()) {
                generator.writeObjectFieldStart(entry.getKey());
                renderer.writeMappings(generator, entry.getValue());
                generator.writeEndObject();
            }
            generator.writeEndObject();
        });
    }

    private static void writeSettings(RestRequest request, IndexMetadata index, JsonGenerator generator)
            throws IOException {
        Map<String, String> values = new TreeMap<>(index.settings().getValues());
        values.put(IndexSettings.NUMBER_OF_SHARDS.key(), Integer.toString(index.getShardCount()));
        values.put(
                IndexSettings.NUMBER_OF_REPLICAS.key(),
                Integer.toString(index.settings().getReplicaCount()));
        values.remove(LifecyclePolicy.START_DATE.key());
        values.remove(LifecyclePolicy.UNCONFIRMED_DATE_KEY);
        values.remove(RolloverPlanner.REQUEST_KEY);
        values.remove(LifecyclePolicy.READ_ONLY_APPLIED_KEY);
        values.remove(IndexSettings.ESTIMATES_TIMESTAMPS_KEY);
        values.remove(AliasFence.EPOCH.key());
        values.remove(AliasFence.ROLLOVER_EPOCH_KEY);
        DataStreamLifecycle.SETTING_KEYS.forEach(values::remove);
        IndexSettings.ARCHIVE_KEYS.forEach(values::remove);
        IndexArchive archive = index.settings().getArchive();
        if (archive != null) {
            values.put("index.store.type", "snapshot");
            values.put("index.store.snapshot.repository_name", archive.repositoryName());
            values.put("index.store.snapshot.snapshot_name", archive.snapshotName());
        }
        values.put("index.creation_date", Long.toString(index.creationTimeMillis()));
        values.put("index.provided_name", index.name());
        values.put("index.uuid", Long.toString(index.indexId()));
        generator.writeObjectField("settings", renderSettings(request, values));
        if (request.getBooleanParameter("include_defaults", false)) {
            Map<String, String> defaults = new TreeMap<>();
            IndexSettings.ALL.forEach(setting -> defaults.put(setting.key(), setting.defaultValue()));
            defaults.put(
                    IndexSettings.MIN_IN_SYNC_COPIES.key(),
                    Integer.toString(index.settings().getMinInSyncCopies()));
            defaults.keySet().removeAll(values.keySet());
            generator.writeObjectField("defaults", renderSettings(request, defaults));
        }
    }

    /** Renders sorted {@code values}, following the parameters {@code name} and {@code flat_settings}. */
    public static ObjectNode renderSettings(RestRequest request, Map<String, String> values) {
        return renderSettings(request, values, request.getListParameter("name"));
    }

    static ObjectNode renderSettings(RestRequest request, Map<String, String> values, List<String> patterns) {
        boolean isFlat = request.getBooleanParameter("flat_settings", false);
        ObjectNode root = Json.MAPPER.createObjectNode();
        AtomicLong totalDotCount = new AtomicLong();
        values.forEach((key, value) -> {
            if (patterns.isEmpty() || Wildcards.isSelected(patterns, key)) {
                // Each dot takes an object and a level of recursion.
                long dotCount =
                        key.chars().filter(character -> character == '.').count();
                putSetting(
                        root,
                        key,
                        value,
                        isFlat
                                || dotCount > MAX_SETTING_DEPTH
                                || totalDotCount.addAndGet(dotCount) > MAX_SETTING_OBJECTS);
            }
        });
        return root;
    }

    /** A key stays dotted below another key's value, as {@code codec.level} does beside {@code codec}. */
    private static void putSetting(ObjectNode parent, String key, String value, boolean isFlat) {
        String[] parts = key.split("\\.", 2);
        if (isFlat || parts.length == 1 || parent.path(parts[0]).isTextual()) {
            parent.put(key, value);
        } else {
            putSetting(parent.withObjectProperty(parts[0]), parts[1], value, false);
        }
    }

    private RestResponse updateSettings(RestRequest request) {
        ObjectNode body = request.parseJsonBody();
        Map<String, String> values = new HashMap<>();
        List<String> removedKeys = new ArrayList<>();
        IndexDefinition.readSettings(body.size() == 1 && body.has("settings") ? body.get("settings") : body)
                .forEach((key, value) -> value.or(() ->
                                Optional.ofNullable(catalog.getDefaultSettings().get(key)))
                        .ifPresentOrElse(text -> values.put(key, text), () -> removedKeys.add(key)));
        if (values.isEmpty() && removedKeys.isEmpty()) {
            throw StoreException.ofIllegalArgument("the request body has no settings to update");
        }
        UnsupportedSettings.rejectIndexSettings(values);
        // Operators change the settings of unavailable indices, so an unconfirmed change is no error.
        boolean isConfirmed = changeIndices(request, (metadata, index) -> {
            removedKeys.forEach(key ->
                    UnsupportedSettings.rejectReset(index.settings().getValues().keySet(), key));
            UnsupportedSettings.rejectOversizedUpdate(index.settings().getValues(), values);
            AnalysisSettings.rejectChanges(index.settings().getValues(), values, removedKeys);
            IndexPlanner.authorizeSuccessors(
                    index.settings().getValues().getOrDefault(IndexPlanner.PROVIDED_NAME_KEY, index.name()),
                    values,
                    request::isIndexAllowed);
            return List.of(new MetadataChange.UpdateSettings(index.indexId(), values, removedKeys));
        });
        return RestResponse.ofJson(Json.MAPPER.createObjectNode().put("acknowledged", isConfirmed));
    }

    private RestResponse removePolicies(RestRequest request) {
        // No primary needs to know of the change.
        var _ = changeIndices(
                request,
                (_, index) -> index.settings().getValues().containsKey(LifecyclePolicy.POLICY_NAME_KEY)
                        ? List.of(new MetadataChange.UpdateSettings(
                                index.indexId(), Map.of(), LifecyclePolicy.POLICY_KEYS))
                        : List.of());
        return RestResponse.ofJson(
                Json.MAPPER.createObjectNode().put("has_failures", false).putPOJO("failed_indexes", List.of()));
    }

    private RestResponse updateMappings(RestRequest request) {
        ObjectNode update = MappingBodies.parseBody(request);
        boolean hasAllVersions =
                decideFields(IndexParameters.resolveIndices(catalog, request).indices());
        boolean isConfirmed = changeIndices(request, (metadata, index) -> {
            RestoreBlock.requireRestored(index);
            return hasAllVersions
                    ? MappedFieldsReader.planMappingUpdate(metadata, index, update)
                    : MappedFieldsReader.planLostVersion(metadata, index, update);
        });
        if (!isConfirmed) {
            throw StoreException.ofUnavailableShard(
                    "the mapping is stored, but not every primary has confirmed it; repeat the request before writing the new fields");
        }
        return RestResponse.ofAcknowledged();
    }

    /** Decides the fields of the acknowledged writes, against which an update is checked. Returns false if that needs a lost mapping version. */
    private boolean decideFields(List<IndexMetadata> indices) {
        try {
            var _ = fieldCatalogReader.apply(indices);
            return true;
        } catch (StoreException error) {
            if (!error.getType().equals(MappedFieldsReader.LOST_MAPPING_ERROR_TYPE)) {
                throw error;
            }
            return false;
        }
    }

    /** Commits the change, and returns whether every later write is known to follow it. */
    private boolean changeIndices(
            RestRequest request, BiFunction<ClusterMetadata, IndexMetadata, List<MetadataChange>> planner) {
        Duration timeout = IndexParameters.getTimeout(request);
        List<ShardId> shardIds = new ArrayList<>();
        catalog.getMetadataAccess().commitChanges(metadata -> {
            List<IndexMetadata> indices =
                    IndexParameters.createResolver(metadata, request).resolveIndices(request.getParameter("index"));
            shardIds.clear();
            indices.forEach(index -> shardIds.addAll(index.getShardIds()));
            List<MetadataChange> changes = new ArrayList<>();
            WireWriter encoded = new WireWriter();
            Set<MetadataChange> entryWrites = new HashSet<>();
            String lastMappingJson = "";
            long repeatedBytes = 0;
            for (IndexMetadata index : indices) {
                for (MetadataChange change : planner.apply(metadata, index)) {
                    // Indices can share a new entry, whose second creation would conflict with the first.
                    if (change instanceof MetadataChange.PutEntry && !entryWrites.add(change)) {
                        continue;
                    }
                    if (change instanceof MetadataChange.PutMapping put) {
                        if (put.mappingJson().equals(lastMappingJson)) {
                            change = put.withMappingJson("");
                            repeatedBytes += lastMappingJson.length();
                        }
                        lastMappingJson = put.mappingJson();
                    }
                    change.writeTo(encoded);
                    MetadataChange.checkTransactionSize(encoded.getLength() + repeatedBytes / MAX_MAPPING_EXPANSION);
                    changes.add(change);
                }
            }
            return changes;
        });
        return catalog.getMetadataAccess().waitForPrimaries(shardIds, timeout);
    }
}
