package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexOptions;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.query.JsonFields;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** {@code _field_caps}. */
record FieldCapabilitiesEndpoint(SearchService service, Catalog catalog) {
    private record Capability(String field, String type, boolean searchable, boolean aggregatable) {}

    private static final List<Capability> METADATA_FIELDS = List.of(
            new Capability("_id", "_id", true, false), new Capability("_index", "_index", true, true),
            new Capability("_ignored", "_ignored", true, true), new Capability("_routing", "_routing", true, true),
            new Capability("_seq_no", "_seq_no", true, true), new Capability("_source", "_source", false, false));

    void register(Router router) {
        router.addRoute(Privilege.VIEW_INDEX_METADATA, "GET,POST", "/_field_caps", "/{index}/_field_caps")
                .acceptParameters(IndexOptions.PARAMETERS)
                .acceptParameters("fields", "include_unmapped", "types")
                .handleBlocking(this::getCapabilities);
    }

    private RestResponse getCapabilities(RestRequest request) throws InterruptedException {
        JsonFields body = new JsonFields("field_caps", request.parseJsonBody());
        List<String> patterns =
                body.getNode("fields") == null ? request.getListParameter("fields") : body.getStrings("fields");
        body.rejectUnreadKeys();
        if (patterns.isEmpty()) {
            throw new StoreException(400, "action_request_validation_exception", "[fields] is required");
        }
        List<String> types = request.getListParameter("types");
        Map<String, FieldCatalog> catalogs =
                service.collectFieldCatalogs(new SearchTargets(catalog, request).resolveIndices());
        Map<String, Map<Capability, Set<String>>> indicesByField = new TreeMap<>();
        catalogs.forEach((indexName, fields) -> listCapabilities(fields, patterns).stream()
                .filter(capability -> types.isEmpty() || types.contains(capability.type))
                .forEach(capability -> indicesByField
                        .computeIfAbsent(capability.field, _ -> new LinkedHashMap<>())
                        .computeIfAbsent(capability, _ -> new TreeSet<>())
                        .add(indexName)));
        ObjectNode response = Json.MAPPER.createObjectNode();
        catalogs.keySet().forEach(response.putArray("indices")::add);
        ObjectNode fields = response.putObject("fields");
        boolean includesUnmapped = request.getBooleanParameter("include_unmapped", false);
        indicesByField.forEach((field, indicesByCapability) -> {
            Set<String> unmappedIndices = new TreeSet<>(includesUnmapped ? catalogs.keySet() : Set.of());
            indicesByCapability.values().forEach(unmappedIndices::removeAll);
            if (!unmappedIndices.isEmpty()) {
                indicesByCapability.put(new Capability(field, "unmapped", false, false), unmappedIndices);
            }
            renderField(indicesByCapability, fields.putObject(field));
        });
        return RestResponse.ofJson(response);
    }

    /** Returns the matching fields and the objects that enclose them. */
    private static Set<Capability> listCapabilities(FieldCatalog fields, List<String> patterns) {
        Set<Capability> capabilities = new LinkedHashSet<>(METADATA_FIELDS);
        capabilities.removeIf(capability -> !Wildcards.matchesAny(patterns, capability.field));
        for (String name : fields.listFieldNames()) {
            if (!Wildcards.matchesAny(patterns, name)) {
                continue;
            }
            fields.getVariants(name)
                    .forEach(field -> capabilities.add(
                            new Capability(name, getTypeFamily(field), field.isSearchable(), field.isAggregatable())));
            for (int dot = name.indexOf('.'); dot > 0; dot = name.indexOf('.', dot + 1)) {
                String parent = name.substring(0, dot);
                if (fields.getVariants(parent).isEmpty()) {
                    capabilities.add(new Capability(
                            parent, fields.getMapping().isNested(parent) ? "nested" : "object", false, false));
                }
            }
        }
        return capabilities;
    }

    private static String getTypeFamily(FieldMapping field) {
        return switch (field.typeName()) {
            case "constant_keyword", "wildcard" -> "keyword";
            case "match_only_text" -> "text";
            default -> field.typeName();
        };
    }

    private static void renderField(Map<Capability, Set<String>> indicesByCapability, ObjectNode output) {
        indicesByCapability.forEach((capability, indexNames) -> {
            ObjectNode entry = output.withObjectProperty(capability.type);
            entry.put("type", capability.type)
                    .put("metadata_field", FieldCatalog.isMetadataName(capability.field))
                    .put(
                            "searchable",
                            capability.searchable && entry.path("searchable").asBoolean(true))
                    .put(
                            "aggregatable",
                            capability.aggregatable
                                    && entry.path("aggregatable").asBoolean(true));
            indexNames.forEach(entry.withArrayProperty("indices")::add);
        });
        if (output.size() == 1) {
            output.forEach(entry -> ((ObjectNode) entry).remove("indices"));
        }
    }
}
