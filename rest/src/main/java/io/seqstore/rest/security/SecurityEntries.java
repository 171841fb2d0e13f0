package io.seqstore.rest.security;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.search.json.JsonFields;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The users, roles and API keys in the cluster metadata. */
final class SecurityEntries {
    static final EntryType<User> USERS = new EntryType<>("security_user", User.class);
    static final EntryType<SecurityRole> ROLES = new EntryType<>("security_role", SecurityRole.class);
    static final EntryType<ApiKey> API_KEYS = new EntryType<>("security_api_key", ApiKey.class);

    private static final int MAX_METADATA_LENGTH = 16 * 1024;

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

    /**
     * @param owner the user who created the key; null for a key of another key, or from before feature level 3
     * @param ownerRoles the owner's roles at the creation, which limit {@code roles}; null if the owner could grant anything
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record ApiKey(
            String name,
            String secretHash,
            long creationMillis,
            @Nullable Long expirationMillis,
            Map<String, SecurityRole> roles,
            @Nullable JsonNode metadata,
            @Nullable String owner,
            @Nullable Map<String, SecurityRole> ownerRoles) {}

    private SecurityEntries() {}

    /** Returns the object under {@code metadata}, or null if it is absent or empty. */
    static @Nullable JsonNode parseMetadata(JsonFields fields) {
        JsonNode metadata = IndexDefinition.getObject(fields, "metadata");
        if (metadata.toString().length() > MAX_METADATA_LENGTH) {
            throw StoreException.ofIllegalArgument("[metadata] exceeds " + MAX_METADATA_LENGTH + " characters");
        }
        return metadata.isEmpty() ? null : metadata;
    }

    static @Nullable SecurityRole findRole(ClusterMetadata metadata, String name) {
        return name.equals(SecurityRole.SUPERUSER_NAME) ? SecurityRole.SUPERUSER : ROLES.findValue(metadata, name);
    }
}
