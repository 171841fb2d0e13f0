package io.seqstore.rest.security;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.Privilege;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated user or API key, with its roles by name.
 *
 * @param secretHash the stored hash that the credential matched, or null for a built-in caller
 * @param apiKeyId null for a user
 * @param tenant the owner of a key that was created with only {@code manage_own_api_key}
 */
record Caller(
        String name,
        Map<String, SecurityRole> roles,
        @Nullable String secretHash,
        @Nullable String apiKeyId,
        @Nullable Tenant tenant)
        implements Authorizer {
    static final Caller ANONYMOUS = new Caller("_anonymous", Map.of(), null, null, null);
    static final String ERROR_TYPE = "security_exception";

    /** Both sets of roles must grant a privilege of the key too. */
    record Tenant(String name, Map<String, SecurityRole> rolesAtCreation, Map<String, SecurityRole> currentRoles) {}

    static Caller ofUser(ClusterMetadata metadata, String name, SecurityEntries.User user) {
        Map<String, SecurityRole> roles = new LinkedHashMap<>();
        for (String roleName : user.roles()) {
            Optional.ofNullable(SecurityEntries.findRole(metadata, roleName))
                    .ifPresent(role -> roles.put(roleName, role));
        }
        return new Caller(name, roles, user.passwordHash(), null, null);
    }

    /** Throws a status 401 error if {@code key} has expired, or its tenant was deleted. */
    static Caller ofApiKey(ClusterMetadata metadata, String id, SecurityEntries.ApiKey key) {
        if (key.expirationMillis() != null && key.expirationMillis() <= FaultPoints.getWallClockMillis()) {
            throw createUnauthorizedError(
                    "API key [" + id + "] expired at " + Instant.ofEpochMilli(key.expirationMillis()));
        }
        Tenant tenant = null;
        if (key.ownerRoles() != null) {
            String ownerName = requireNonNull(key.owner());
            SecurityEntries.User owner = SecurityEntries.USERS.findValue(metadata, ownerName);
            if (owner == null) {
                throw createUnauthorizedError("the owner of API key [" + id + "] was deleted");
            }
            tenant = new Tenant(ownerName, key.ownerRoles(), ofUser(metadata, ownerName, owner).roles);
        }
        return new Caller(key.name(), key.roles(), key.secretHash(), id, tenant);
    }

    static StoreException createUnauthorizedError(String reason) {
        return new StoreException(401, ERROR_TYPE, reason);
    }

    static StoreException createForbiddenError(String reason) {
        return new StoreException(403, ERROR_TYPE, reason);
    }

    @Override
    public boolean isAllowed(Privilege privilege, String indexName) {
        return isGranted(role -> role.grantsPrivilege(privilege, indexName));
    }

    /** Returns whether the caller has {@code privilege} on the cluster, or may have it on some index. */
    boolean hasPrivilege(Privilege privilege) {
        return isGranted(role -> role.grantsPrivilege(privilege));
    }

    private boolean isGranted(Predicate<SecurityRole> grants) {
        return roles.values().stream().anyMatch(grants)
                && (tenant == null
                        || (tenant.rolesAtCreation.values().stream().anyMatch(grants)
                                && tenant.currentRoles.values().stream().anyMatch(grants)));
    }

    @Override
    public String describeCaller() {
        return apiKeyId == null ? describeUser(name) : "API key [" + apiKeyId + "]";
    }

    @Override
    public String describeQuotaOwner() {
        return tenant == null ? describeCaller() : describeUser(tenant.name);
    }

    static String describeUser(String userName) {
        return "user [" + userName + "]";
    }

    @Override
    public long estimateHeapBytes() {
        return SecurityRole.estimateHeapBytes(List.of(name))
                + (tenant == null ? Stream.of(roles) : Stream.of(roles, tenant.rolesAtCreation, tenant.currentRoles))
                        .mapToLong(roleSet -> SecurityRole.estimateHeapBytes(roleSet.keySet())
                                + roleSet.values().stream()
                                        .mapToLong(SecurityRole::estimateHeapBytes)
                                        .sum())
                        .sum();
    }

    /** A tenant's key counts what its owner may create, or narrow keys would each get a share. */
    @Override
    public @Nullable Predicate<String> findTenantIndices() {
        Caller owner = tenant == null ? this : new Caller(tenant.name, tenant.currentRoles, null, null, null);
        Predicate<String> mayCreate = indexName -> owner.isAllowed(Privilege.CREATE_DATA_STREAM, indexName);
        return owner.hasPrivilege(Privilege.CLUSTER_ADMIN) || mayCreate.test("*")
                ? null
                : indexName -> mayCreate.test(IndexNames.getResourceName(indexName));
    }

    @Override
    public void requireValid(ClusterMetadata metadata) {
        if (secretHash == null) {
            return;
        }
        Optional<Caller> current = apiKeyId == null
                ? Optional.ofNullable(SecurityEntries.USERS.findValue(metadata, name))
                        .map(user -> ofUser(metadata, name, user))
                : Optional.ofNullable(SecurityEntries.API_KEYS.findValue(metadata, apiKeyId))
                        .map(key -> ofApiKey(metadata, apiKeyId, key));
        if (!equals(
                current.orElseThrow(() -> createUnauthorizedError("the credential of [" + name + "] was deleted")))) {
            // The request may still be allowed, and some clients discard their data after a 401 or 403.
            throw new StoreException(
                    503, ERROR_TYPE, "the password or roles of [" + name + "] changed during the request; retry");
        }
    }

    @Override
    public EntryConditions createConditions(ClusterMetadata metadata) {
        requireValid(metadata);
        return secretHash == null
                ? EntryConditions.NONE
                : EntryConditions.ofVersions(metadata, listEntryKeys(metadata));
    }

    /** Returns the entries from which a stored credential gets its privileges, the absent roles of a user included. */
    List<EntryKey> listEntryKeys(ClusterMetadata metadata) {
        List<EntryKey> keys = new ArrayList<>();
        if (apiKeyId != null) {
            keys.add(SecurityEntries.API_KEYS.getKey(apiKeyId));
        }
        if (apiKeyId == null || tenant != null) {
            String userName = tenant == null ? name : tenant.name;
            keys.add(SecurityEntries.USERS.getKey(userName));
            requireNonNull(SecurityEntries.USERS.findValue(metadata, userName))
                    .roles()
                    .forEach(roleName -> keys.add(SecurityEntries.ROLES.getKey(roleName)));
        }
        return keys;
    }

    /** Returns this caller if it may use routes of {@code privilege}. Their handlers authorize each index. */
    Authorizer authorizeRoute(Privilege privilege) {
        if (privilege != Privilege.AUTHENTICATED && !hasPrivilege(privilege)) {
            throw createForbiddenError("[" + name + "] with roles " + roles.keySet() + " lacks "
                    + PrivilegeNames.describePrivilege(privilege));
        }
        return this;
    }
}
