package io.seqstore.rest.security;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.EntryType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The users, roles and API keys in the cluster metadata. */
final class SecurityEntries {
    static final EntryType<User> USERS = new EntryType<>("security_user", User.class);
    static final EntryType<Role> ROLES = new EntryType<>("security_role", Role.class);
    static final EntryType<ApiKey> API_KEYS = new EntryType<>("security_api_key", ApiKey.class);

    /** A part that an update has kept has the entry version that set it, so that the update cannot hide a lost change of it. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record User(
            String passwordHash,
            List<String> roles,
            @Nullable Long passwordVersion,
            @Nullable Long rolesVersion) {
        long getPasswordVersion(long entryVersion) {
            return requireNonNullElse(passwordVersion, entryVersion);
        }

        long getRolesVersion(long entryVersion) {
            return requireNonNullElse(rolesVersion, entryVersion);
        }
    }

    record ApiKey(
            String name,
            String secretHash,
            long creationMillis,
            @Nullable Long expirationMillis,
            Map<String, Role> roles) {}

    private SecurityEntries() {}

    static @Nullable Role findRole(ClusterMetadata metadata, String name) {
        return name.equals(Role.SUPERUSER_NAME) ? Role.SUPERUSER : ROLES.findValue(metadata, name);
    }
}
