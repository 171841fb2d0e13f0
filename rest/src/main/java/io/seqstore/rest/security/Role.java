package io.seqstore.rest.security;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.rest.http.Privilege;
import io.seqstore.search.query.JsonFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Privileges on the cluster and on index patterns, in Elasticsearch's JSON form. */
record Role(List<String> cluster, List<IndexGrant> indices) {
    static final String SUPERUSER_NAME = "superuser";
    static final String ALL = "all";

    private static final Set<Privilege> CLUSTER_MANAGEMENT = Set.of(Privilege.CLUSTER_MONITOR, Privilege.CLUSTER_ADMIN);
    private static final Set<Privilege> INDEX_ADMINISTRATION = Arrays.stream(Privilege.values())
            .filter(Privilege::isIndexPrivilege)
            .collect(Collectors.toUnmodifiableSet());
    private static final Map<String, Set<Privilege>> CLUSTER_PRIVILEGES =
            Map.of("monitor", Set.of(Privilege.CLUSTER_MONITOR), "manage", CLUSTER_MANAGEMENT, ALL, CLUSTER_MANAGEMENT);
    private static final Map<String, Set<Privilege>> INDEX_PRIVILEGES = Map.of(
            "view_index_metadata",
            Set.of(Privilege.VIEW_INDEX_METADATA),
            "read",
            Set.of(Privilege.VIEW_INDEX_METADATA, Privilege.READ),
            "read_history",
            Set.of(Privilege.READ_HISTORY),
            "create_doc",
            Set.of(Privilege.CREATE_DOC),
            "write",
            Set.of(Privilege.CREATE_DOC, Privilege.WRITE),
            "admin",
            INDEX_ADMINISTRATION,
            ALL,
            INDEX_ADMINISTRATION);

    static final Role SUPERUSER = new Role(List.of(ALL), List.of(new IndexGrant(List.of("*"), List.of(ALL))));

    record IndexGrant(List<String> names, List<String> privileges) {}

    static Role parseRole(JsonNode body) {
        JsonFields fields =
                JsonFields.ofSupportedKeys("role", body, "cluster", "indices", "index", "applications", "metadata");
        // A role can be stored again as it is listed.
        for (String fieldName : List.of("applications", "metadata")) {
            JsonNode value = fields.getNode(fieldName);
            if (value != null && !(value.isContainerNode() && value.isEmpty())) {
                throw StoreException.ofIllegalArgument("[" + fieldName + "] of a role is not supported");
            }
        }
        List<IndexGrant> grants = new ArrayList<>();
        for (String fieldName : List.of("indices", "index")) {
            for (JsonNode element : JsonFields.toElements(fields.getNode(fieldName))) {
                JsonFields grantFields = JsonFields.ofSupportedKeys(fieldName, element, "names", "privileges");
                IndexGrant grant = new IndexGrant(
                        grantFields.getStrings("names"),
                        validatePrivileges(grantFields.getStrings("privileges"), INDEX_PRIVILEGES));
                if (grant.names.isEmpty() || grant.privileges.isEmpty()) {
                    throw StoreException.ofIllegalArgument(
                            "each element of [" + fieldName + "] requires [names] and [privileges]");
                }
                if (grant.names.stream().anyMatch(name -> name.matches("[-/].*|.*[?,].*"))) {
                    throw StoreException.ofIllegalArgument(
                            "names=" + grant.names + " is not supported: use index names and the wildcard *");
                }
                grants.add(grant);
            }
        }
        return new Role(validatePrivileges(fields.getStrings("cluster"), CLUSTER_PRIVILEGES), grants);
    }

    /** Returns whether the role has {@code privilege} on the cluster or on some index. */
    boolean grantsPrivilege(Privilege privilege) {
        return includesPrivilege(cluster, CLUSTER_PRIVILEGES, privilege)
                || indices.stream().anyMatch(grant -> includesPrivilege(grant.privileges, INDEX_PRIVILEGES, privilege));
    }

    boolean grantsPrivilege(Privilege privilege, String indexName) {
        return indices.stream()
                .anyMatch(grant -> includesPrivilege(grant.privileges, INDEX_PRIVILEGES, privilege)
                        && Wildcards.matchesAny(grant.names, indexName));
    }

    private static boolean includesPrivilege(
            List<String> names, Map<String, Set<Privilege>> definitions, Privilege privilege) {
        return names.stream()
                .anyMatch(name -> definitions.getOrDefault(name, Set.of()).contains(privilege));
    }

    private static List<String> validatePrivileges(List<String> names, Map<String, Set<Privilege>> definitions) {
        for (String name : names) {
            if (!definitions.containsKey(name)) {
                throw StoreException.ofIllegalArgument("privilege [" + name + "] is not supported; expected one of "
                        + new TreeSet<>(definitions.keySet()));
            }
        }
        return names;
    }
}
