package io.seqstore.rest.security;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.rest.http.Privilege;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Privileges on the cluster and on index patterns, in Elasticsearch's JSON form. */
@JsonInclude(JsonInclude.Include.NON_NULL)
record SecurityRole(
        List<String> cluster,
        List<IndexGrant> indices,
        @Nullable OpaqueJson metadata,
        @Nullable String description) {
    static final String SUPERUSER_NAME = "superuser";
    static final SecurityRole SUPERUSER = new SecurityRole(
            List.of(PrivilegeNames.ALL),
            List.of(new IndexGrant(List.of("*"), List.of(PrivilegeNames.ALL))),
            null,
            null);

    record IndexGrant(List<String> names, List<String> privileges) {}

    static SecurityRole parseRole(JsonNode body) {
        JsonFields fields = JsonFields.ofSupportedKeys(
                "role",
                body,
                "cluster",
                "indices",
                "index",
                "applications",
                "run_as",
                "metadata",
                "transient_metadata",
                "description");
        // A role can be stored again as it is listed.
        for (String fieldName : List.of("applications", "run_as")) {
            JsonNode value = fields.getNode(fieldName);
            if (value != null && !(value.isContainerNode() && value.isEmpty())) {
                throw StoreException.ofIllegalArgument("[" + fieldName + "] of a role is not supported");
            }
        }
        List<IndexGrant> grants = new ArrayList<>();
        for (String fieldName : List.of("indices", "index")) {
            for (JsonNode element : JsonFields.toElements(fields.getNode(fieldName))) {
                JsonFields grantFields = JsonFields.ofSupportedKeys(
                        fieldName, element, "names", "privileges", "allow_restricted_indices");
                // No index is restricted.
                grantFields.getBoolean("allow_restricted_indices", false);
                IndexGrant grant = new IndexGrant(
                        grantFields.getStrings("names"),
                        validatePrivileges(grantFields.getStrings("privileges"), PrivilegeNames.INDEX));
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
        return new SecurityRole(
                validatePrivileges(fields.getStrings("cluster"), PrivilegeNames.CLUSTER),
                grants,
                SecurityEntries.parseMetadata(fields),
                fields.getString("description"));
    }

    /** Throws a status 400 error if release 0.3.0 could still read the role, and would ignore a part of it. */
    void requireFeatureLevel(ClusterMetadata clusterMetadata) {
        Stream.concat(
                        cluster.stream().filter(name -> !PrivilegeNames.LEVEL_2_CLUSTER_NAMES.contains(name)),
                        indices.stream()
                                .flatMap(grant -> grant.privileges.stream())
                                .filter(name -> !PrivilegeNames.LEVEL_2_INDEX_NAMES.contains(name)))
                .forEach(name -> FeatureLevels.requireLevel(
                        clusterMetadata, Release.FEATURE_LEVEL_0_4_0, "privilege [" + name + "]"));
        if (metadata != null || description != null) {
            FeatureLevels.requireLevel(
                    clusterMetadata, Release.FEATURE_LEVEL_0_4_0, "[metadata] or [description] of a role");
        }
    }

    /** Errs on the high side. */
    long estimateHeapBytes() {
        return estimateHeapBytes(cluster)
                + indices.stream()
                        .mapToLong(grant -> estimateHeapBytes(grant.names) + estimateHeapBytes(grant.privileges))
                        .sum()
                + estimateHeapBytes(
                        List.of(metadata == null ? "" : metadata.text(), description == null ? "" : description));
    }

    static long estimateHeapBytes(Collection<String> texts) {
        return 64 + texts.stream().mapToLong(text -> 56 + 2L * text.length()).sum();
    }

    /** Returns whether the role has {@code privilege} on the cluster or on some index. */
    boolean grantsPrivilege(Privilege privilege) {
        return includesPrivilege(cluster, PrivilegeNames.CLUSTER, privilege)
                || indices.stream()
                        .anyMatch(grant -> includesPrivilege(grant.privileges, PrivilegeNames.INDEX, privilege));
    }

    boolean grantsPrivilege(Privilege privilege, String indexName) {
        return (privilege == Privilege.MONITOR && includesPrivilege(cluster, PrivilegeNames.CLUSTER, privilege))
                || indices.stream()
                        .anyMatch(grant -> includesPrivilege(grant.privileges, PrivilegeNames.INDEX, privilege)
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
