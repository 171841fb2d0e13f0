package io.seqstore.rest.security;

import static io.seqstore.rest.http.Privilege.ADMIN;
import static io.seqstore.rest.http.Privilege.CLUSTER_ADMIN;
import static io.seqstore.rest.http.Privilege.CLUSTER_MANAGE_ILM;
import static io.seqstore.rest.http.Privilege.CLUSTER_MANAGE_INDEX_TEMPLATES;
import static io.seqstore.rest.http.Privilege.CLUSTER_MANAGE_OWN_API_KEY;
import static io.seqstore.rest.http.Privilege.CLUSTER_MANAGE_PIPELINE;
import static io.seqstore.rest.http.Privilege.CLUSTER_MANAGE_SECURITY;
import static io.seqstore.rest.http.Privilege.CLUSTER_MONITOR;
import static io.seqstore.rest.http.Privilege.CLUSTER_READ_PIPELINE;
import static io.seqstore.rest.http.Privilege.CREATE_DATA_STREAM;
import static io.seqstore.rest.http.Privilege.CREATE_DOC;
import static io.seqstore.rest.http.Privilege.CREATE_INDEX;
import static io.seqstore.rest.http.Privilege.DELETE_DOC;
import static io.seqstore.rest.http.Privilege.DELETE_INDEX;
import static io.seqstore.rest.http.Privilege.MAINTENANCE;
import static io.seqstore.rest.http.Privilege.MANAGE_ILM;
import static io.seqstore.rest.http.Privilege.MONITOR;
import static io.seqstore.rest.http.Privilege.OVERWRITE_DOC;
import static io.seqstore.rest.http.Privilege.READ;
import static io.seqstore.rest.http.Privilege.READ_HISTORY;
import static io.seqstore.rest.http.Privilege.REFRESH;
import static io.seqstore.rest.http.Privilege.UPDATE_DOC;
import static io.seqstore.rest.http.Privilege.VIEW_INDEX_METADATA;
import static io.seqstore.rest.http.Privilege.WRITE;
import static java.util.Map.entry;

import io.seqstore.rest.http.Privilege;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What each privilege name of a role grants. */
final class PrivilegeNames {
    static final String ALL = "all";
    static final Set<String> LEVEL_2_CLUSTER_NAMES = Set.of("monitor", "manage", ALL);
    static final Set<String> LEVEL_2_INDEX_NAMES =
            Set.of("view_index_metadata", "read", "read_history", "create_doc", "write", "admin", ALL);

    static final Map<String, Set<Privilege>> CLUSTER = Map.ofEntries(
            // Every caller may read policies.
            entry("read_ilm", Set.of()),
            entry("read_pipeline", Set.of(CLUSTER_READ_PIPELINE)),
            entry("monitor", Set.of(CLUSTER_MONITOR, MONITOR, CLUSTER_READ_PIPELINE)),
            entry("manage_ilm", Set.of(CLUSTER_MANAGE_ILM)),
            entry("manage_index_templates", Set.of(CLUSTER_MANAGE_INDEX_TEMPLATES)),
            entry("manage_pipeline", Set.of(CLUSTER_MANAGE_PIPELINE, CLUSTER_READ_PIPELINE)),
            entry("manage_ingest_pipelines", Set.of(CLUSTER_MANAGE_PIPELINE, CLUSTER_READ_PIPELINE)),
            entry(
                    "manage",
                    Set.of(
                            CLUSTER_ADMIN,
                            CLUSTER_MONITOR,
                            MONITOR,
                            CLUSTER_READ_PIPELINE,
                            CLUSTER_MANAGE_PIPELINE,
                            CLUSTER_MANAGE_ILM,
                            CLUSTER_MANAGE_INDEX_TEMPLATES)),
            entry("manage_own_api_key", Set.of(CLUSTER_MANAGE_OWN_API_KEY)),
            entry("manage_security", Set.of(CLUSTER_MANAGE_SECURITY, CLUSTER_MANAGE_OWN_API_KEY)),
            entry(ALL, selectPrivileges(Privilege::isClusterPrivilege)));

    static final Map<String, Set<Privilege>> INDEX = Map.ofEntries(
            entry("view_index_metadata", Set.of(VIEW_INDEX_METADATA)),
            entry("read", Set.of(READ, VIEW_INDEX_METADATA)),
            entry("read_history", Set.of(READ_HISTORY)),
            entry("auto_configure", Set.of(CREATE_DATA_STREAM)),
            entry("create_doc", Set.of(WRITE, CREATE_DATA_STREAM, CREATE_DOC)),
            entry("create", Set.of(WRITE, CREATE_DATA_STREAM, CREATE_DOC, OVERWRITE_DOC)),
            entry("index", Set.of(WRITE, CREATE_DATA_STREAM, CREATE_DOC, OVERWRITE_DOC, UPDATE_DOC)),
            entry("delete", Set.of(WRITE, DELETE_DOC)),
            entry(
                    "write",
                    Set.of(WRITE, CREATE_DATA_STREAM, CREATE_DOC, OVERWRITE_DOC, UPDATE_DOC, DELETE_DOC, REFRESH)),
            entry("create_index", Set.of(CREATE_INDEX, CREATE_DATA_STREAM)),
            entry("delete_index", Set.of(DELETE_INDEX)),
            entry("monitor", Set.of(MONITOR)),
            entry("maintenance", Set.of(MAINTENANCE, REFRESH)),
            entry("manage_ilm", Set.of(MANAGE_ILM, VIEW_INDEX_METADATA)),
            entry(
                    "manage",
                    Set.of(
                            ADMIN,
                            CREATE_INDEX,
                            CREATE_DATA_STREAM,
                            DELETE_INDEX,
                            MONITOR,
                            MAINTENANCE,
                            REFRESH,
                            MANAGE_ILM,
                            VIEW_INDEX_METADATA)),
            entry("admin", selectPrivileges(Privilege::isIndexPrivilege)),
            entry(ALL, selectPrivileges(Privilege::isIndexPrivilege)));

    private PrivilegeNames() {}

    /** Names the smallest privilege of a role that includes {@code privilege}. */
    static String describePrivilege(Privilege privilege) {
        boolean isCluster = privilege.isClusterPrivilege();
        String name = privilege == WRITE
                ? "create_doc"
                : (isCluster ? CLUSTER : INDEX)
                        .entrySet().stream()
                                .filter(definition -> definition.getValue().contains(privilege))
                                .min(Map.Entry.<String, Set<Privilege>>comparingByValue(
                                                Comparator.comparingInt(Set::size))
                                        .thenComparing(Map.Entry.comparingByKey()))
                                .orElseThrow()
                                .getKey();
        return (isCluster ? "cluster" : "index") + " privilege [" + name + "]";
    }

    private static Set<Privilege> selectPrivileges(Predicate<Privilege> isSelected) {
        return Arrays.stream(Privilege.values())
                .filter(isSelected.or(MONITOR::equals))
                .collect(Collectors.toUnmodifiableSet());
    }
}
