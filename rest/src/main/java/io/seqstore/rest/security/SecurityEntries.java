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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The users, roles and API keys in the cluster metadata. */
final class SecurityEntries {
    static final EntryType<User> USERS = new EntryType<>("security_user", User.class);
    static final EntryType<SecurityRole> ROLES = new EntryType<>("security_role", SecurityRole.class);
    static final EntryType<ApiKey> API_KEYS =
            new EntryType<>("security_api_key", ApiKey.class, /* hasSoftValues= */ true);

    /** For whatever visits all keys, whose roles need not fit the heap together. */
    static final EntryType<ApiKeyHeader> API_KEY_HEADERS = new EntryType<>(API_KEYS.getKind(), ApiKeyHeader.class);

    static final Set<String> KINDS = Set.of(USERS.getKind(), ROLES.getKind(), API_KEYS.getKind());

    private static final int MAX_METADATA_LENGTH = 16 * 1024;
    /** Far below what the JSON parser of a client accepts in a listing. */
    private static final int MAX_METADATA_DEPTH = 100;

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
     * @param owner the user who created the key or its parent key. Releases before 0.5.0 did not always record it.
     * @param ownerRoles the owner's roles at the creation, which limit {@code roles}; null if the owner could grant anything
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record ApiKey(
            String name,
            String secretHash,
            long creationMillis,
            @Nullable Long expirationMillis,
            Map<String, SecurityRole> roles,
            @Nullable OpaqueJson metadata,
            @Nullable String owner,
            @Nullable Map<String, SecurityRole> ownerRoles) {}

    /** A part of {@link ApiKey}. */
    record ApiKeyHeader(
            String name, @Nullable String owner, @Nullable SkippedObject ownerRoles) {
        record SkippedObject() {}

        /** Returns whether the key has its privileges from the user {@code userName}, and ends with it. */
        boolean dependsOnUser(String userName) {
            return ownerRoles != null && userName.equals(owner);
        }
    }

    private SecurityEntries() {}

    /** Returns the object under {@code metadata}, or null if it is absent or empty. */
    static @Nullable OpaqueJson parseMetadata(JsonFields fields) {
        JsonNode metadata = IndexDefinition.getObject(fields, "metadata");
        if (metadata.toString().length() > MAX_METADATA_LENGTH) {
            throw StoreException.ofIllegalArgument("[metadata] exceeds " + MAX_METADATA_LENGTH + " characters");
        }
        if (exceedsDepth(metadata, MAX_METADATA_DEPTH)) {
            throw StoreException.ofIllegalArgument("[metadata] exceeds " + MAX_METADATA_DEPTH + " levels of nesting");
        }
        return metadata.isEmpty() ? null : OpaqueJson.ofTree(metadata);
    }

    private static boolean exceedsDepth(JsonNode value, int maxDepth) {
        return value.isContainerNode()
                && (maxDepth == 0 || value.valueStream().anyMatch(child -> exceedsDepth(child, maxDepth - 1)));
    }

    static @Nullable SecurityRole findRole(ClusterMetadata metadata, String name) {
        return name.equals(SecurityRole.SUPERUSER_NAME) ? SecurityRole.SUPERUSER : ROLES.findValue(metadata, name);
    }
}
