package io.seqstore.rest.security;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.Privilege;
import java.time.Instant;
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
 * @param limitingRoles if not null, these must grant a privilege too
 */
record Caller(
        String name,
        Map<String, SecurityRole> roles,
        @Nullable String secretHash,
        @Nullable String apiKeyId,
        @Nullable Map<String, SecurityRole> limitingRoles)
        implements Authorizer {
    static final Caller ANONYMOUS = new Caller("_anonymous", Map.of(), null, null, null);
    static final String ERROR_TYPE = "security_exception";

    static Caller ofUser(ClusterMetadata metadata, String name, SecurityEntries.User user) {
        Map<String, SecurityRole> roles = new LinkedHashMap<>();
        for (String roleName : user.roles()) {
            Optional.ofNullable(SecurityEntries.findRole(metadata, roleName))
                    .ifPresent(role -> roles.put(roleName, role));
        }
        return new Caller(name, roles, user.passwordHash(), null, null);
    }

    /** Throws a status 401 error if {@code key} has expired. */
    static Caller ofApiKey(String id, SecurityEntries.ApiKey key) {
        if (key.expirationMillis() != null && key.expirationMillis() <= FaultPoints.getWallClockMillis()) {
            throw createUnauthorizedError(
                    "API key [" + id + "] expired at " + Instant.ofEpochMilli(key.expirationMillis()));
        }
        return new Caller(key.name(), key.roles(), key.secretHash(), id, key.ownerRoles());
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
                && (limitingRoles == null || limitingRoles.values().stream().anyMatch(grants));
    }

    @Override
    public String describeCaller() {
        return apiKeyId == null ? "user [" + name + "]" : "API key [" + apiKeyId + "]";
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
                        .map(key -> ofApiKey(apiKeyId, key));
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
        if (apiKeyId != null) {
            return List.of(SecurityEntries.API_KEYS.getKey(apiKeyId));
        }
        List<String> roleNames =
                requireNonNull(SecurityEntries.USERS.findValue(metadata, name)).roles();
        return Stream.concat(
                        Stream.of(SecurityEntries.USERS.getKey(name)),
                        roleNames.stream().map(SecurityEntries.ROLES::getKey))
                .toList();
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
