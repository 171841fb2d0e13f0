package io.seqstore.rest.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.name.AliasOptions;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Listings;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and changes aliases, and serves {@code _resolve/index}. */
public record AliasEndpoints(Catalog catalog) {
    public void register(Router router) {
        router.addRoute(
                        Privilege.AUTHENTICATED,
                        "GET",
                        "/_alias",
                        "/_aliases",
                        "/_alias/{name}",
                        "/{index}/_alias",
                        "/{index}/_alias/{name}")
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .handleBlocking(this::getAliases);
        for (String method : List.of("PUT", "POST", "DELETE")) {
            router.addRoute(Privilege.ADMIN, method, "/{index}/_alias/{name}", "/{index}/_aliases/{name}")
                    .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                    .acceptParameters(IndexParameters.ACCEPT_DATA_LOSS)
                    .acceptBodyIf(!method.equals("DELETE"))
                    .handleBlocking(this::changeAlias);
        }
        router.addRoute(Privilege.ADMIN, "POST", "/_aliases")
                .acceptBody()
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .acceptParameters(IndexParameters.ACCEPT_DATA_LOSS)
                .handleBlocking(this::changeAliases);
        router.addRoute(Privilege.VIEW_INDEX_METADATA, "GET", "/_resolve/index/{index}")
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .handleBlocking(this::resolveNames);
    }

    private RestResponse getAliases(RestRequest request) {
        request.putParameter("expand_wildcards", request.getParameter("expand_wildcards", "all"));
        Catalog.ResolvedIndices resolved = IndexParameters.resolveCurrentIndices(catalog, request);
        String names = request.getParameter("name", "*");
        ObjectNode response = Json.MAPPER.createObjectNode();
        IndexAliases aliases = new IndexAliases(resolved.metadata(), List.of(names.split(",")), request);
        for (IndexMetadata index : resolved.indices()) {
            if (request.getParameter("name") == null
                    || !aliases.listNames(index.name()).isEmpty()) {
                response.set(
                        index.name(),
                        LargeResponses.deferNode(() ->
                                Json.MAPPER.createObjectNode().set("aliases", aliases.renderAliases(index.name()))));
            }
        }
        if (response.isEmpty() && !Wildcards.isPattern(names) && !names.equals("_all")) {
            throw createMissingAliasError(names);
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    private RestResponse changeAlias(RestRequest request) {
        ObjectNode options = request.parseJsonBody().put("index", request.getParameter("index"));
        options.set("aliases", Json.MAPPER.valueToTree(request.getListParameter("name")));
        return executeActions(
                request,
                List.of(Json.MAPPER
                        .createObjectNode()
                        .set(request.getMethod().equals("DELETE") ? "remove" : "add", options)));
    }

    private RestResponse changeAliases(RestRequest request) {
        JsonFields body = new JsonFields("aliases", request.parseJsonBody());
        List<JsonNode> actions = JsonFields.toElements(body.requireNode("actions"));
        body.rejectUnreadKeys();
        return executeActions(request, actions);
    }

    private RestResponse executeActions(RestRequest request, List<JsonNode> actions) {
        catalog.commitPlan(
                planner -> {
                    boolean hasEffect = false;
                    for (JsonNode action : actions) {
                        Map.Entry<String, JsonNode> entry = JsonFields.getOnlyEntry("actions", action);
                        hasEffect |= planAction(
                                request, planner, entry.getKey(), new JsonFields(entry.getKey(), entry.getValue()));
                    }
                    if (!hasEffect) {
                        throw createMissingAliasError(actions.toString());
                    }
                },
                request.getBooleanParameter(IndexParameters.ACCEPT_DATA_LOSS, false));
        return RestResponse.ofJson(
                Json.MAPPER.createObjectNode().put("acknowledged", true).put("errors", false));
    }

    /** Returns false if the action removes an alias that does not exist, and does not allow that with {@code must_exist}. */
    private static boolean planAction(RestRequest request, IndexPlanner planner, String type, JsonFields fields) {
        String expression = String.join(",", requireNames(fields, "index", "indices"));
        if (type.equals("remove_index")) {
            fields.rejectUnreadKeys();
            IndexParameters.resolveIndicesToDelete(planner.getMetadata(), request, expression)
                    .forEach(planner::deleteIndex);
            return true;
        }
        List<IndexMetadata> indices = resolveActionIndices(planner.getMetadata(), request, expression, type);
        if (indices.isEmpty()) {
            throw StoreException.ofIndexNotFound(expression);
        }
        List<String> aliases = requireNames(fields, "alias", "aliases");
        if (type.equals("add")) {
            AliasOptions options = AliasOptions.readFrom(fields);
            options.validateFilter();
            for (String providedAlias : aliases) {
                String alias = IndexResolver.resolveAllowedName(request::isIndexAllowed, providedAlias);
                indices.forEach(index -> planner.addAlias(alias, index.name(), options));
            }
            return true;
        }
        if (!type.equals("remove")) {
            throw JsonFields.createError("[actions] does not support [" + type + "]");
        }
        String mustExist = fields.getChoice("must_exist", "", "true", "false");
        fields.rejectUnreadKeys();
        Set<String> removedAliases = new HashSet<>();
        indices.forEach(index -> removedAliases.addAll(planner.removeAliases(aliases, index.name())));
        for (String alias : aliases) {
            if (mustExist.equals("true")
                    && !alias.startsWith("-")
                    && removedAliases.stream().noneMatch(removed -> Wildcards.isSelected(List.of(alias), removed))) {
                throw createMissingAliasError(alias);
            }
        }
        return !removedAliases.isEmpty() || mustExist.equals("false");
    }

    /** An alias would stand for its whole indices, without its filter. So a wildcard skips it, and {@code add} refuses its name. */
    private static List<IndexMetadata> resolveActionIndices(
            ClusterMetadata metadata, RestRequest request, String expression, String type) {
        List<String> parts = Stream.of(expression.split(","))
                .map(IndexNames::resolveDateMath)
                .toList();
        IndexResolver resolver = IndexParameters.createResolver(metadata, request);
        List<IndexMetadata> selected = resolver.resolveIndices(expression);
        List<String> indexNames = new ArrayList<>();
        for (String name : resolver.resolveNames(expression)) {
            IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
            if (group == null) {
                indexNames.add(name);
            } else if (group.isDataStream() || (parts.contains(name) && !type.equals("add"))) {
                selected.stream()
                        .map(IndexMetadata::name)
                        .filter(member -> group.findMember(member) != null)
                        .forEach(indexNames::add);
            } else if (parts.contains(name)) {
                throw StoreException.ofIllegalArgument("[" + name + "] is an alias; name its indices instead");
            }
        }
        return indexNames.stream().distinct().map(metadata::getIndex).toList();
    }

    private static List<String> requireNames(JsonFields fields, String singularKey, String pluralKey) {
        List<String> names = Stream.concat(
                        fields.getStrings(singularKey).stream(), fields.getStrings(pluralKey).stream())
                .toList();
        if (names.isEmpty() || names.contains("")) {
            throw JsonFields.createError(
                    "an alias action requires a non-empty [" + singularKey + "] or [" + pluralKey + "]");
        }
        return names;
    }

    private static StoreException createMissingAliasError(String names) {
        return new StoreException(404, "aliases_not_found_exception", "aliases [" + names + "] missing");
    }

    private RestResponse resolveNames(RestRequest request) {
        ClusterMetadata metadata = Listings.fetchMetadata(catalog.getMetadataAccess(), request);
        ObjectNode response = Json.MAPPER.createObjectNode();
        ArrayNode indices = response.putArray("indices");
        ArrayNode aliases = response.putArray("aliases");
        ArrayNode dataStreams = response.putArray("data_streams");
        IndexAliases indexAliases = new IndexAliases(metadata, List.of("*"), request);
        Set<String> names =
                IndexParameters.createResolver(metadata, request).resolveNames(request.getParameter("index"));
        LargeResponses.reserveElements(request, names.size());
        for (String name : names) {
            IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
            ArrayNode section = group == null ? indices : group.isDataStream() ? dataStreams : aliases;
            section.add(LargeResponses.deferNode(() -> renderName(name, group, indexAliases)));
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    private static ObjectNode renderName(String name, @Nullable IndexGroup group, IndexAliases indexAliases) {
        ObjectNode description = Json.MAPPER.createObjectNode().put("name", name);
        if (group == null) {
            description.putPOJO("attributes", List.of("open"));
            indexAliases
                    .listNames(name)
                    .forEach(alias -> description.withArrayProperty("aliases").add(alias));
            return description;
        }
        return group.isDataStream()
                ? description.putPOJO("backing_indices", group.listIndexNames()).put("timestamp_field", "@timestamp")
                : description.putPOJO("indices", group.listIndexNames());
    }
}
