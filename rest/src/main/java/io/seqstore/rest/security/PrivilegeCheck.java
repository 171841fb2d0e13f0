package io.seqstore.rest.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.name.IndexResources;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.search.json.JsonFields;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** {@code _has_privileges}. A pattern is allowed if one pattern of a role covers it. */
final class PrivilegeCheck {
    /** Omits {@code DELETE_DOC}, since {@code _delete_by_query} needs it on every index of an alias. */
    private static final Set<Privilege> DOCUMENT_WRITES = Set.of(
            Privilege.WRITE,
            Privilege.CREATE_DOC,
            Privilege.OVERWRITE_DOC,
            Privilege.UPDATE_DOC,
            Privilege.CREATE_DATA_STREAM);

    private PrivilegeCheck() {}

    static RestResponse checkPrivileges(Caller caller, RestRequest request, ClusterMetadata metadata) {
        if (!request.getParameter("name", caller.name()).equals(caller.name())) {
            throw Caller.createForbiddenError("[" + caller.name() + "] may check only its own privileges");
        }
        JsonFields fields = JsonFields.ofSupportedKeys(
                "has_privileges", request.parseJsonBody(), "cluster", "index", "application");
        if (!JsonFields.toElements(fields.getNode("application")).isEmpty()) {
            throw StoreException.ofIllegalArgument("[application] privileges are not supported");
        }
        ObjectNode response = Json.MAPPER.createObjectNode().put("username", caller.name());
        boolean hasAll = addResults(
                response.putObject("cluster"),
                fields.getStrings("cluster"),
                PrivilegeNames.CLUSTER,
                caller::hasPrivilege);
        ObjectNode indices = response.putObject("index");
        for (JsonNode element : JsonFields.toElements(fields.getNode("index"))) {
            JsonFields grant =
                    JsonFields.ofSupportedKeys("index", element, "names", "privileges", "allow_restricted_indices");
            List<String> names = grant.getStrings("privileges");
            for (String pattern : grant.getStrings("names")) {
                LargeResponses.reserveMemory(
                        request,
                        names.stream()
                                .mapToLong(name -> 128 + 4L * name.length())
                                .sum());
                List<String> resources = IndexResources.listResources(metadata, pattern);
                List<String> writeResources = IndexResources.listWriteResources(metadata, pattern);
                hasAll &= addResults(
                        indices.withObjectProperty(pattern),
                        names,
                        PrivilegeNames.INDEX,
                        privilege -> (DOCUMENT_WRITES.contains(privilege) ? writeResources : resources)
                                .stream().allMatch(resource -> caller.isAllowed(privilege, resource)));
            }
        }
        response.put("has_all_requested", hasAll).putObject("application");
        return LargeResponses.ofJson(request, 200, response);
    }

    /** Returns whether all are granted. Only {@code all} includes a name that no role can have. */
    private static boolean addResults(
            ObjectNode results,
            List<String> names,
            Map<String, Set<Privilege>> definitions,
            Predicate<Privilege> isGranted) {
        boolean hasAll = true;
        for (String name : names) {
            boolean hasPrivilege =
                    definitions
                            .getOrDefault(definitions.containsKey(name) ? name : PrivilegeNames.ALL, Set.of())
                            .stream()
                            .allMatch(isGranted);
            results.put(name, hasPrivilege);
            hasAll &= hasPrivilege;
        }
        return hasAll;
    }
}
