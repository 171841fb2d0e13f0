package io.seqstore.rest.security;

import static io.seqstore.rest.security.SecurityEntries.API_KEYS;
import static io.seqstore.rest.security.SecurityEntries.API_KEY_HEADERS;
import static io.seqstore.rest.security.SecurityEntries.ROLES;
import static io.seqstore.rest.security.SecurityEntries.USERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.settings.Quantities;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Listings;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.security.SecurityEntries.ApiKey;
import io.seqstore.rest.security.SecurityEntries.ApiKeyHeader;
import io.seqstore.rest.security.SecurityEntries.User;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The {@code /_security} API: users, roles and API keys. */
public final class SecurityEndpoints {
    private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,127}");
    private static final int MIN_PASSWORD_LENGTH = 8;
    private static final int MAX_PASSWORD_LENGTH = 1024;
    private static final int MAX_OWNED_KEY_COUNT = 100;
    private static final int MAX_OWNED_KEY_BYTES = 64 * 1024;
    private static final String USER_PATH = "/_security/user/{name}";
    private static final String ROLE_PATH = "/_security/role/{name}";
    private static final String API_KEY_PATH = "/_security/api_key";

    private final MetadataAccess metadataAccess;
    private final Revocations revocations;

    /** @param keys of the entry, and of the API keys that were deleted with it */
    private record Update(boolean existed, Set<EntryKey> keys) {}

    public SecurityEndpoints(MetadataAccess metadataAccess, Revocations revocations) {
        this.revocations = revocations;
        this.metadataAccess = metadataAccess;
    }

    public void register(Router router) {
        router.addRoute(Privilege.AUTHENTICATED, "GET", "/_security/_authenticate")
                .handleBlocking(request -> RestResponse.ofJson(renderCaller(getCaller(request))));
        router.addRoute(
                        Privilege.AUTHENTICATED,
                        "GET,POST",
                        "/_security/user/_has_privileges",
                        USER_PATH + "/_has_privileges")
                .acceptBody()
                .handleBlocking(request ->
                        PrivilegeCheck.checkPrivileges(getCaller(request), request, metadataAccess.getMetadata()));
        addRoute(router, "PUT,POST", this::putUser, USER_PATH);
        addRoute(
                router,
                "GET",
                request -> listEntries(request, USERS, (name, user) -> renderUser(name, user.roles())),
                USER_PATH,
                "/_security/user");
        addRoute(
                router,
                "DELETE",
                request -> deleteEntry(USERS, parseName(request, SecurityDirectory.ADMIN_USER_NAME)),
                USER_PATH);
        addRoute(router, "PUT,POST", this::putRole, ROLE_PATH);
        addRoute(
                router,
                "GET",
                request -> listEntries(request, ROLES, (_, role) -> renderRole(role)),
                ROLE_PATH,
                "/_security/role");
        addRoute(
                router,
                "DELETE",
                request -> deleteEntry(ROLES, parseName(request, SecurityRole.SUPERUSER_NAME)),
                ROLE_PATH);
        addRoute(router, "PUT,POST", this::createApiKey, API_KEY_PATH);
        addRoute(router, "GET", request -> listApiKeys(request), API_KEY_PATH);
        addRoute(router, "DELETE", this::invalidateApiKeys, API_KEY_PATH);
    }

    private void addRoute(Router router, String methods, Function<RestRequest, RestResponse> handler, String... paths) {
        boolean isKeyRoute = paths[0].equals(API_KEY_PATH);
        router.addRoute(
                        isKeyRoute ? Privilege.CLUSTER_MANAGE_OWN_API_KEY : Privilege.CLUSTER_MANAGE_SECURITY,
                        methods,
                        paths)
                .acceptBodyIf(methods.contains("POST") || (methods.equals("DELETE") && isKeyRoute))
                .acceptParameters(isKeyRoute && methods.equals("GET") ? KeySelector.PARAMETERS : List.of())
                .acceptParameters("refresh")
                .acceptParameters(
                        methods.equals("GET") ? Listings.LOCAL_PARAMETER : Revocations.REMOVED_NODES_STOPPED_PARAMETER)
                .handleBlocking(request -> {
                    Caller caller = getCaller(request);
                    if (request.getBooleanParameter(Revocations.REMOVED_NODES_STOPPED_PARAMETER, false)) {
                        caller.authorizeRoute(Privilege.CLUSTER_MANAGE_SECURITY);
                        revocations.declareRemovedNodesStopped();
                    }
                    return handler.apply(request);
                });
    }

    private RestResponse putUser(RestRequest request) {
        String name = parseName(request, SecurityDirectory.ADMIN_USER_NAME);
        ObjectNode body = request.parseJsonBody();
        JsonFields fields = JsonFields.ofSupportedKeys("user", body, "password", "roles");
        String password = fields.getString("password");
        // HMAC pads its key with zero bytes, so trailing NUL characters would not count.
        if (password != null
                && (password.codePoints().filter(character -> character != 0).count() < MIN_PASSWORD_LENGTH
                        || password.length() > MAX_PASSWORD_LENGTH)) {
            throw StoreException.ofIllegalArgument(
                    "[password] must have " + MIN_PASSWORD_LENGTH + " to " + MAX_PASSWORD_LENGTH + " characters");
        }
        Optional<String> newHash = Optional.ofNullable(password).map(Secrets::hashPassword);
        Update update = updateEntry(USERS, name, (metadata, existing) -> {
            long version = USERS.getVersion(metadata, name);
            return Optional.of(new User(
                    newHash.or(() -> existing.map(User::passwordHash))
                            .orElseThrow(() ->
                                    StoreException.ofIllegalArgument("new user [" + name + "] requires [password]")),
                    body.has("roles")
                            ? fields.getStrings("roles")
                            : existing.map(User::roles).orElse(List.of()),
                    password != null
                            ? null
                            : existing.map(user -> user.getPasswordVersion(version))
                                    .orElse(null),
                    body.has("roles")
                            ? null
                            : existing.map(user -> user.getRolesVersion(version))
                                    .orElse(null)));
        });
        return respondToChange(
                update.keys, update.existed, 200, Json.MAPPER.createObjectNode().put("created", !update.existed));
    }

    private RestResponse putRole(RestRequest request) {
        SecurityRole role = SecurityRole.parseRole(request.parseJsonBody());
        String name = parseName(request, SecurityRole.SUPERUSER_NAME);
        Update update = updateEntry(ROLES, name, (metadata, _) -> {
            role.requireFeatureLevel(metadata);
            return Optional.of(role);
        });
        ObjectNode response = Json.MAPPER.createObjectNode();
        response.putObject("role").put("created", !update.existed);
        return respondToChange(update.keys, update.existed, 200, response);
    }

    private RestResponse createApiKey(RestRequest request) {
        ObjectNode body = request.parseJsonBody();
        JsonFields fields =
                JsonFields.ofSupportedKeys("api_key", body, "name", "expiration", "role_descriptors", "metadata");
        Map<String, SecurityRole> roles = new LinkedHashMap<>();
        IndexDefinition.getObject(fields, "role_descriptors")
                .forEachEntry((name, descriptor) -> roles.put(name, SecurityRole.parseRole(descriptor)));
        Caller caller = getCaller(request);
        boolean isLimited = !caller.hasPrivilege(Privilege.CLUSTER_MANAGE_SECURITY);
        if (isLimited && caller.apiKeyId() != null) {
            // The new key could outlive this one.
            caller.authorizeRoute(Privilege.CLUSTER_MANAGE_SECURITY);
        }
        if (isLimited && request.getBody().getLength() > MAX_OWNED_KEY_BYTES) {
            throw StoreException.ofIllegalArgument(
                    "the body of a key that is created with [manage_own_api_key] exceeds " + MAX_OWNED_KEY_BYTES
                            + " bytes");
        }
        if (roles.isEmpty() && !isLimited) {
            throw StoreException.ofIllegalArgument(
                    "[role_descriptors] requires at least one role; a key does not inherit the privileges of an administrator");
        }
        long nowMillis = FaultPoints.getWallClockMillis();
        String expiration = fields.getString("expiration");
        String id = UUID.randomUUID().toString();
        String secret = Secrets.generateSecret();
        ClusterMetadata metadata = metadataAccess.fetchConfirmedMetadata().join();
        OpaqueJson keyMetadata = SecurityEntries.parseMetadata(fields);
        roles.values().forEach(role -> role.requireFeatureLevel(metadata));
        if (keyMetadata != null) {
            FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, "[metadata] of an API key");
        }
        // Release 0.3.0 skips the owner, which limits nothing by itself.
        String owner = caller.apiKeyId() == null
                ? caller.name()
                : Optional.ofNullable(API_KEY_HEADERS.findValue(metadata, caller.apiKeyId()))
                        .map(ApiKeyHeader::owner)
                        .orElse(null);
        ApiKey key = new ApiKey(
                fields.requireString("name"),
                Secrets.hashSecret(secret),
                nowMillis,
                expiration == null ? null : parseExpiration(expiration, nowMillis),
                roles.isEmpty() ? caller.roles() : roles,
                keyMetadata,
                owner,
                isLimited ? caller.roles() : null);
        updateEntry(API_KEYS, id, (current, _) -> {
            if (isLimited) {
                requireKeyQuota(current, caller.name());
            }
            return Optional.of(key);
        });
        return respondToChange(
                List.of(API_KEYS.getKey(id)),
                /* isRevocation= */ false,
                200,
                renderApiKey(id, key)
                        .put("api_key", secret)
                        .put("encoded", Base64.getEncoder().encodeToString((id + ":" + secret).getBytes(UTF_8))));
    }

    /** One tenant must not use up the cluster's limit of keys. */
    private static void requireKeyQuota(ClusterMetadata metadata, String owner) {
        if (API_KEY_HEADERS.getValues(metadata).values().stream()
                        .filter(key -> owner.equals(key.owner()))
                        .count()
                >= MAX_OWNED_KEY_COUNT) {
            throw StoreException.ofIllegalArgument(
                    "user [" + owner + "] already owns " + MAX_OWNED_KEY_COUNT + " API keys; delete some");
        }
    }

    private static long parseExpiration(String expiration, long nowMillis) {
        try {
            return Math.addExact(nowMillis, Quantities.parseDuration(expiration).toMillis());
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw StoreException.ofIllegalArgument("invalid expiration=[" + expiration + "]: " + e.getMessage());
        }
    }

    private RestResponse listApiKeys(RestRequest request) {
        ObjectNode response = Json.MAPPER.createObjectNode();
        ArrayNode keys = response.putArray("api_keys");
        KeySelector selector = KeySelector.parseParameters(getCaller(request), request);
        ClusterMetadata metadata = Listings.fetchMetadata(metadataAccess, request);
        selector.selectKeys(metadata)
                .keySet()
                .forEach(id -> keys.add(LargeResponses.deferNode(
                        () -> renderListedApiKey(id, requireNonNull(API_KEYS.findValue(metadata, id))))));
        return LargeResponses.ofJson(request, 200, response);
    }

    private static ObjectNode renderListedApiKey(String id, ApiKey key) {
        return renderApiKey(id, key)
                .put("creation", key.creationMillis())
                .put("invalidated", false)
                .put("type", "rest")
                .put("username", requireNonNullElse(key.owner(), ""))
                .put("realm", "")
                .putPOJO("metadata", requireNonNullElse(key.metadata(), Map.of()))
                .putPOJO("role_descriptors", key.roles());
    }

    private RestResponse invalidateApiKeys(RestRequest request) {
        KeySelector selector = KeySelector.parseBody(getCaller(request), request.parseJsonBody());
        ObjectNode response = Json.MAPPER.createObjectNode().put("error_count", 0);
        response.putArray("previously_invalidated_api_keys");
        Set<EntryKey> revokedKeys = selector.listAnnouncedKeys();
        ClusterMetadata committed = metadataAccess.commitChanges(metadata -> {
            Map<String, ApiKeyHeader> keys = selector.selectKeys(metadata);
            keys.keySet().forEach(id -> revokedKeys.add(API_KEYS.getKey(id)));
            keys.keySet().forEach(response.putArray("invalidated_api_keys")::add);
            return keys.keySet().stream()
                    .map(id -> API_KEYS.createChange(metadata, id, null))
                    .toList();
        });
        List<String> unownedIds = selector.listKeysOfUnknownOwner(committed);
        if (!unownedIds.isEmpty()) {
            response.putArray("warnings")
                    .add(unownedIds.size()
                            + " API keys stay valid because an earlier release did not record their owner; delete those of this user by id: "
                            + unownedIds.subList(0, Math.min(unownedIds.size(), MAX_OWNED_KEY_COUNT)));
        }
        return respondToChange(revokedKeys, /* isRevocation= */ true, 200, response);
    }

    private <T> RestResponse listEntries(
            RestRequest request, EntryType<T> type, BiFunction<String, T, JsonNode> renderer) {
        List<String> names = request.getListParameter("name");
        ObjectNode response = Json.MAPPER.createObjectNode();
        type.getValues(Listings.fetchMetadata(metadataAccess, request)).forEach((name, value) -> {
            if (names.isEmpty() || names.contains(name)) {
                response.set(name, LargeResponses.deferNode(() -> renderer.apply(name, value)));
            }
        });
        return LargeResponses.ofJson(request, response.isEmpty() && !names.isEmpty() ? 404 : 200, response);
    }

    private <T> RestResponse deleteEntry(EntryType<T> type, String name) {
        Update update = updateEntry(type, name, (_, _) -> Optional.empty());
        return respondToChange(
                update.keys,
                /* isRevocation= */ true,
                update.existed ? 200 : 404,
                Json.MAPPER.createObjectNode().put("found", update.existed));
    }

    /** The local metadata has the change, because this node has committed it. */
    private RestResponse respondToChange(
            Collection<EntryKey> keys, boolean isRevocation, int status, ObjectNode response) {
        revocations
                .announceChange(keys, isRevocation)
                .forEach(name -> response.withArrayProperty("unconfirmed_nodes").add(name));
        return RestResponse.ofJson(status, response);
    }

    private <T> Update updateEntry(
            EntryType<T> type, String name, BiFunction<ClusterMetadata, Optional<T>, Optional<T>> update) {
        AtomicBoolean existed = new AtomicBoolean();
        Set<EntryKey> keys = new HashSet<>(Set.of(type.getKey(name)));
        metadataAccess.commitChanges(metadata -> {
            Optional<T> existing = Optional.ofNullable(type.findValue(metadata, name));
            Optional<T> updated = update.apply(metadata, existing);
            existed.set(existing.isPresent());
            List<MetadataChange> changes = new ArrayList<>();
            if (!updated.equals(existing)) {
                changes.add(type.createChange(metadata, name, updated.orElse(null)));
            }
            // Release 0.4.0 leaves the keys of a deleted user, which a new one of that name must not revive.
            if (type.equals(USERS) && (existing.isEmpty() || updated.isEmpty())) {
                API_KEY_HEADERS.getValues(metadata).forEach((id, key) -> {
                    if (key.dependsOnUser(name)) {
                        keys.add(API_KEYS.getKey(id));
                        changes.add(API_KEYS.createChange(metadata, id, null));
                    }
                });
            }
            return changes;
        });
        return new Update(existed.get(), keys);
    }

    private static ObjectNode renderCaller(Caller caller) {
        String realmName =
                caller.apiKeyId() != null ? "_es_api_key" : caller.secretHash() == null ? "reserved" : "native";
        Map<String, String> realm = new TreeMap<>(Map.of("name", realmName, "type", realmName));
        return renderUser(caller.name(), caller.roles().keySet())
                .putPOJO("authentication_realm", realm)
                .putPOJO("lookup_realm", realm)
                .put("authentication_type", caller.apiKeyId() == null ? "realm" : "api_key");
    }

    private static ObjectNode renderRole(SecurityRole role) {
        return Json.MAPPER
                .<ObjectNode>valueToTree(role)
                .putPOJO("applications", List.of())
                .putPOJO("metadata", requireNonNullElse(role.metadata(), Map.of()));
    }

    private static ObjectNode renderUser(String name, Collection<String> roleNames) {
        ObjectNode user = Json.MAPPER.createObjectNode().put("username", name).put("enabled", true);
        roleNames.forEach(user.putArray("roles")::add);
        user.putObject("metadata");
        return user;
    }

    private static ObjectNode renderApiKey(String id, ApiKey key) {
        ObjectNode rendered = Json.MAPPER.createObjectNode().put("id", id).put("name", key.name());
        return key.expirationMillis() == null ? rendered : rendered.put("expiration", key.expirationMillis());
    }

    private static String parseName(RestRequest request, String builtInName) {
        String name = request.getRequiredParameter("name");
        if (name.equals(builtInName)) {
            throw StoreException.ofIllegalArgument("[" + name + "] is built in and cannot be changed");
        }
        if (!VALID_NAME.matcher(name).matches()) {
            throw StoreException.ofIllegalArgument("name [" + name + "] must match " + VALID_NAME);
        }
        return name;
    }

    private static Caller getCaller(RestRequest request) {
        if (request.getAuthorizer() instanceof Caller caller) {
            return caller;
        }
        throw StoreException.ofIllegalArgument("security is not enabled on this node; set security.directory");
    }
}
