package io.seqstore.rest.security;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.rest.http.Privilege;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A policy rolls over without a caller, and an index has no record of its creator. The stored roles tell whose a name is. */
public final class TenantBoundaries {
    private TenantBoundaries() {}

    /** Refuses a name if one role manages the source but not that name, and another may create that name but not the source. */
    public static Predicate<String> selectSuccessorNames(ClusterMetadata metadata, String sourceIndexName) {
        String source = IndexNames.getResourceName(sourceIndexName);
        return name -> name.equals(source)
                || !grantsOnlyFirst(metadata, Privilege.ADMIN, source, name)
                || !grantsOnlyFirst(metadata, Privilege.CREATE_DATA_STREAM, name, source);
    }

    private static boolean grantsOnlyFirst(
            ClusterMetadata metadata, Privilege privilege, String firstName, String secondName) {
        Predicate<SecurityRole> isSeparating =
                role -> role.grantsPrivilege(privilege, firstName) && !role.grantsPrivilege(privilege, secondName);
        return SecurityEntries.ROLES.getValues(metadata).values().stream().anyMatch(isSeparating)
                // With the descriptors of its own keys, a tenant could stop the rollovers of others.
                || SecurityEntries.API_KEY_HEADERS.getValues(metadata).entrySet().stream()
                        .filter(header -> header.getValue().ownerRoles() == null)
                        .flatMap(header ->
                                Stream.ofNullable(SecurityEntries.API_KEYS.findValue(metadata, header.getKey())))
                        .anyMatch(key -> key.roles().values().stream().anyMatch(isSeparating));
    }
}
