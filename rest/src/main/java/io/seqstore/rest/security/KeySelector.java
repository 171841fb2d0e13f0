package io.seqstore.rest.security;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.security.SecurityEntries.ApiKeyHeader;
import io.seqstore.search.json.JsonFields;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The API keys that match every given criterion, among those that the caller may manage. A key owns only itself. */
record KeySelector(
        Caller caller,
        List<String> ids,
        @Nullable String name,
        @Nullable String username,
        boolean selectsOwnKeys) {
    static final List<String> PARAMETERS = List.of("id", "name", "username", "owner");

    static KeySelector parseParameters(Caller caller, RestRequest request) {
        return new KeySelector(
                caller,
                request.getListParameter("id"),
                request.getParameter("name"),
                request.getParameter("username"),
                request.getBooleanParameter("owner", false));
    }

    /** Refuses a body that would select every key. */
    static KeySelector parseBody(Caller caller, JsonNode body) {
        JsonFields fields = JsonFields.ofSupportedKeys("api_key", body, "id", "ids", "name", "username", "owner");
        KeySelector selector = new KeySelector(
                caller,
                Stream.of("id", "ids")
                        .flatMap(key -> fields.getStrings(key).stream())
                        .toList(),
                fields.getString("name"),
                fields.getString("username"),
                fields.getBoolean("owner", false));
        if (selector.ids.isEmpty()
                && (body.has("ids")
                        || (selector.name == null && selector.username == null && !selector.selectsOwnKeys))) {
            throw StoreException.ofIllegalArgument(
                    "one of non-empty [ids], [name], [username] and [owner] is required");
        }
        if (!selector.ids.isEmpty() && selector.name != null) {
            throw StoreException.ofIllegalArgument("[ids] and [name] cannot be combined");
        }
        return selector;
    }

    /**
     * Returns what a deletion announces besides the keys that it finds, since a repeated one finds none. Every node stores it, so it has
     * no text that a tenant chose.
     */
    Set<EntryKey> listAnnouncedKeys() {
        boolean managesAllKeys = caller.hasPrivilege(Privilege.CLUSTER_MANAGE_SECURITY);
        Set<EntryKey> keys = new HashSet<>();
        if (managesAllKeys) {
            ids.forEach(id -> keys.add(SecurityEntries.API_KEYS.getKey(id)));
            if (name != null) {
                keys.add(CredentialVersions.getApiKeyNameKey(name));
            }
            if (username != null) {
                keys.add(CredentialVersions.getApiKeyOwnerKey(username));
            }
        }
        // A key that has deleted itself cannot repeat the request.
        if ((selectsOwnKeys || !managesAllKeys) && caller.apiKeyId() == null) {
            keys.add(CredentialVersions.getApiKeyOwnerKey(caller.name()));
        }
        return keys;
    }

    Map<String, ApiKeyHeader> selectKeys(ClusterMetadata metadata) {
        boolean isRestricted = selectsOwnKeys || !caller.hasPrivilege(Privilege.CLUSTER_MANAGE_SECURITY);
        Map<String, ApiKeyHeader> keys = SecurityEntries.API_KEY_HEADERS.getValues(metadata);
        keys.entrySet().removeIf(entry -> !matchesKey(entry.getKey(), entry.getValue(), isRestricted));
        return keys;
    }

    /** Returns the ids of the keys that the selector would match if their owner, which is not recorded, were the selected one. */
    List<String> listKeysOfUnknownOwner(ClusterMetadata metadata) {
        if ((username == null && !(selectsOwnKeys && caller.apiKeyId() == null))
                || !caller.hasPrivilege(Privilege.CLUSTER_MANAGE_SECURITY)) {
            return List.of();
        }
        return new KeySelector(caller, ids, name, null, /* selectsOwnKeys= */ false)
                .selectKeys(metadata).entrySet().stream()
                        .filter(entry -> entry.getValue().owner() == null)
                        .map(Map.Entry::getKey)
                        .toList();
    }

    private boolean matchesKey(String id, ApiKeyHeader key, boolean isRestricted) {
        boolean isOwned = caller.apiKeyId() == null ? caller.name().equals(key.owner()) : id.equals(caller.apiKeyId());
        return (isOwned || !isRestricted)
                && (ids.isEmpty() || ids.contains(id))
                && (name == null || name.equals(key.name()))
                && (username == null || username.equals(key.owner()));
    }
}
