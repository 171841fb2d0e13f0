package io.seqstore.rest.indices;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.lifecycle.DataStreamLifecycle;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.template.BuiltInComponents;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Listings;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores, lists and deletes templates and lifecycle policies, which are all named JSON documents. */
public record TemplateEndpoints(MetadataAccess metadataAccess) {
    private static final int MAX_NAME_LENGTH = 255;

    /** Validates a request body and returns the JSON to store. */
    private interface Validator {
        JsonNode prepareValue(ClusterMetadata metadata, String name, ObjectNode body);
    }

    /** @param users lists what depends on a name, and so prevents its deletion */
    private record Resource(
            EntryType<JsonNode> entries,
            Validator validator,
            BiFunction<ClusterMetadata, String, List<String>> users,
            Function<Map<String, JsonNode>, JsonNode> renderer) {}

    public void register(Router router) {
        addSimulationRoutes(router);
        addRoutes(
                router,
                "/_index_template",
                new Resource(
                        Templates.COMPOSABLE,
                        Templates::prepareComposable,
                        Templates::listComposableUsers,
                        values -> renderList("index_template", values)));
        addRoutes(
                router,
                "/_component_template",
                new Resource(
                        Templates.COMPONENTS,
                        Templates::prepareComponent,
                        Templates::listComponentUsers,
                        values -> renderList("component_template", values)));
        addRoutes(
                router,
                "/_template",
                new Resource(
                        Templates.LEGACY,
                        (metadata, name, body) -> Templates.prepareLegacy(metadata, body),
                        (metadata, name) -> List.of(),
                        TemplateEndpoints::renderObject));
        addRoutes(
                router,
                "/_ilm/policy",
                new Resource(
                        LifecyclePolicy.ENTRIES,
                        LifecyclePolicy::preparePolicy,
                        LifecyclePolicy::listUsers,
                        TemplateEndpoints::renderObject));
    }

    private void addSimulationRoutes(Router router) {
        router.addRoute(Privilege.CLUSTER_MANAGE_INDEX_TEMPLATES, "POST", "/_index_template/_simulate_index/{name}")
                .acceptParameters("master_timeout", "flat_settings")
                .handleBlocking(request -> {
                    ClusterMetadata metadata =
                            metadataAccess.fetchConfirmedMetadata().join();
                    String name = IndexNames.resolveDateMath(request.getRequiredParameter("name"));
                    IndexNames.validateName(name, false);
                    return renderSimulation(
                            request,
                            Templates.simulateName(metadata, name),
                            Templates.listOverriddenTemplates(metadata, name));
                });
        router.addRoute(
                        Privilege.CLUSTER_MANAGE_INDEX_TEMPLATES,
                        "POST",
                        "/_index_template/_simulate",
                        "/_index_template/_simulate/{name}")
                .acceptBody()
                .acceptParameters("master_timeout", "flat_settings")
                .handleBlocking(this::simulateTemplate);
    }

    private RestResponse simulateTemplate(RestRequest request) {
        ClusterMetadata metadata = metadataAccess.fetchConfirmedMetadata().join();
        String name = request.getParameter("name", "");
        ObjectNode body = MappingBodies.parseBody(request);
        JsonNode template = body.isEmpty()
                ? Templates.COMPOSABLE.findValue(metadata, name)
                : Templates.prepareComposable(metadata, name, body);
        if (template == null) {
            throw StoreException.ofIllegalArgument(
                    "index template [" + name + "] does not exist, and the request has no body");
        }
        return renderSimulation(request, Templates.simulateTemplate(metadata, template), null);
    }

    private static RestResponse renderSimulation(
            RestRequest request, IndexDefinition definition, @Nullable Map<String, List<String>> overriddenTemplates) {
        ObjectNode response = Json.MAPPER.createObjectNode();
        ObjectNode template = response.putObject("template");
        Map<String, String> settings = new TreeMap<>(definition.settings());
        DataStreamLifecycle lifecycle = DataStreamLifecycle.readFrom(settings);
        DataStreamLifecycle.SETTING_KEYS.forEach(settings::remove);
        template.set("settings", IndexEndpoints.renderSettings(request, settings, List.of()));
        template.set("mappings", definition.composeMapping().toJson());
        ObjectNode aliases = template.putObject("aliases");
        definition.aliases().forEach((name, options) -> {
            ObjectNode alias = aliases.putObject(name);
            if (options.isWriteIndex() != null) {
                alias.put("is_write_index", options.isWriteIndex());
            }
            if (options.filterJson() != null) {
                alias.putRawValue("filter", new RawValue(options.filterJson()));
            }
        });
        if (lifecycle != null) {
            template.set("lifecycle", lifecycle.toJson());
        }
        if (overriddenTemplates != null) {
            ArrayNode overlapping = response.putArray("overlapping");
            overriddenTemplates.forEach((name, patterns) ->
                    overlapping.addObject().put("name", name).putPOJO("index_patterns", patterns));
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    private void addRoutes(Router router, String path, Resource resource) {
        Privilege privilege = resource.entries.equals(LifecyclePolicy.ENTRIES)
                ? Privilege.CLUSTER_MANAGE_ILM
                : Privilege.CLUSTER_MANAGE_INDEX_TEMPLATES;
        // Shippers check that their template and policy exist each time they connect, with their write credential.
        router.addRoute(Privilege.AUTHENTICATED, "GET", path, path + "/{name}")
                .acceptParameters("local", "master_timeout", "timeout", "flat_settings")
                .handleBlocking(request -> getValues(request, resource));
        router.addRoute(privilege, "PUT,POST", path + "/{name}")
                .acceptBody()
                .acceptParameters("create", "cause", "master_timeout", "timeout")
                .handleBlocking(request -> putValue(request, resource));
        router.addRoute(privilege, "DELETE", path + "/{name}")
                .acceptParameters("master_timeout", "timeout")
                .handleBlocking(request -> deleteValues(request, resource));
    }

    private RestResponse getValues(RestRequest request, Resource resource) {
        ClusterMetadata metadata = Listings.fetchMetadata(metadataAccess, request);
        Map<String, JsonNode> values = new LinkedHashMap<>();
        Map<String, JsonNode> builtInValues =
                resource.entries.equals(Templates.COMPONENTS) ? BuiltInComponents.getTemplates(metadata) : Map.of();
        for (String name : selectNames(metadata, request, resource, builtInValues.keySet())) {
            values.put(
                    name,
                    LargeResponses.deferNode(() -> normalizeSettings(
                            request,
                            requireNonNullElse(resource.entries.findValue(metadata, name), builtInValues.get(name)))));
        }
        return LargeResponses.ofJson(request, 200, resource.renderer.apply(values));
    }

    /** Returns a copy whose settings have the same form as those of an index. */
    private static JsonNode normalizeSettings(RestRequest request, JsonNode value) {
        ObjectNode copy = value.deepCopy();
        ObjectNode definition = copy.get("template") instanceof ObjectNode template ? template : copy;
        if (definition.has("settings")) {
            IndexDefinition parsed = IndexDefinition.readFrom(new JsonFields("template", definition));
            ObjectNode settings = IndexEndpoints.renderSettings(request, parsed.settings(), List.of());
            parsed.resetKeys().forEach(settings::putNull);
            definition.set("settings", settings);
        }
        return copy;
    }

    private RestResponse putValue(RestRequest request, Resource resource) {
        String name = request.getRequiredParameter("name");
        if (name.length() > MAX_NAME_LENGTH || name.startsWith("_") || !name.matches("[^,*#\\s\\p{Cc}]+")) {
            throw StoreException.ofIllegalArgument("name [" + name + "] must have at most " + MAX_NAME_LENGTH
                    + " characters, and must not start with '_' or contain ',', '*', '#' or whitespace");
        }
        ObjectNode body = MappingBodies.parseBody(request);
        metadataAccess.commitChanges(metadata -> {
            if (request.getBooleanParameter("create", false) && resource.entries.findValue(metadata, name) != null) {
                throw StoreException.ofIllegalArgument(resource.entries.getKind() + " [" + name + "] already exists");
            }
            return List.of(resource.entries.createChange(
                    metadata, name, resource.validator.prepareValue(metadata, name, body)));
        });
        return RestResponse.ofAcknowledged();
    }

    private RestResponse deleteValues(RestRequest request, Resource resource) {
        metadataAccess.commitChanges(metadata -> {
            List<MetadataChange> changes = new ArrayList<>();
            for (String name : selectNames(metadata, request, resource, Set.of())) {
                List<String> users = resource.users.apply(metadata, name);
                if (!users.isEmpty()) {
                    throw StoreException.ofIllegalArgument(
                            resource.entries.getKind() + " [" + name + "] is in use by " + users);
                }
                changes.add(resource.entries.createChange(metadata, name, null));
            }
            return changes;
        });
        return RestResponse.ofAcknowledged();
    }

    private static List<String> selectNames(
            ClusterMetadata metadata, RestRequest request, Resource resource, Set<String> builtInNames) {
        String names = request.getParameter("name", "*");
        List<String> selected = Stream.concat(
                        metadata.getEntries(resource.entries.getKind()).stream().map(MetadataEntry::name),
                        builtInNames.stream())
                .distinct()
                .filter(name -> Wildcards.isSelected(List.of(names.split(",")), name))
                .sorted()
                .toList();
        if (selected.isEmpty()
                && ((!Wildcards.isPattern(names) && !names.equals("_all"))
                        || request.getMethod().equals("HEAD"))) {
            throw new StoreException(
                    404, "resource_not_found_exception", resource.entries.getKind() + " [" + names + "] not found");
        }
        return selected;
    }

    private static JsonNode renderObject(Map<String, JsonNode> values) {
        return Json.MAPPER.createObjectNode().setAll(values);
    }

    private static JsonNode renderList(String key, Map<String, JsonNode> values) {
        ObjectNode response = Json.MAPPER.createObjectNode();
        ArrayNode elements = response.putArray(key + "s");
        values.forEach((name, value) -> elements.addObject().put("name", name).set(key, value));
        return response;
    }
}
