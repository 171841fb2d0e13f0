package io.seqstore.rest.security;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The changes of users, roles and keys that were announced to this node, each as the lowest version that its entry may have.
 * They are kept apart from the metadata, which can be stale or rolled back. Thread-safe.
 */
final class CredentialVersions {
    static final int MAX_RECORD_COUNT = 10_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialVersions.class);
    private static final String API_KEY_NAME_KIND = "security_api_key_name";
    private static final String API_KEY_OWNER_KIND = "security_api_key_owner";
    private static final String API_KEY_DELETION_KIND = "security_api_key_deletion";

    private final Disk disk;
    private final Path path;
    private final Object fileLock = new Object();
    private final Map<EntryKey, Long> minimumVersions = new ConcurrentHashMap<>();
    /** Each has exactly one record in {@link #minimumVersions}. */
    private final Map<String, OwnedKeys> keysByOwner = new ConcurrentHashMap<>();

    private String clusterUuid = "";
    /** Announcements up to either version may be missing. */
    private long joinVersion = Long.MAX_VALUE;

    private volatile long floorVersion;

    CredentialVersions(Disk disk, Path path) {
        this.disk = disk;
        this.path = path;
        try {
            if (disk.exists(path)) {
                WireReader reader = FileFormat.CLUSTER_STATE.readFile(disk, path);
                clusterUuid = reader.readString();
                EntryConditions.readFrom(reader).versions().forEach(this::addRecord);
            }
        } catch (IOException | CorruptDataException failure) {
            LOGGER.warn("ignoring the unreadable file [{}]: {}", path, failure.toString());
        }
    }

    /** Stands for all API keys with {@code name}, whose ids a repeated deletion no longer finds. */
    static EntryKey getApiKeyNameKey(String name) {
        return new EntryKey(API_KEY_NAME_KIND, name);
    }

    /**
     * Stands for a deletion of some API keys of {@code owner}, and is announced as {@link OwnedKeys}. Below feature level 4 it outdates
     * the keys that are older than all remaining ones, and a second record outdates all of them on a node whose metadata precedes the deletion.
     */
    static EntryKey getApiKeyOwnerKey(String owner) {
        return new EntryKey(API_KEY_OWNER_KIND, owner);
    }

    /** Returns for each key the version below which an entry differs from that in {@code metadata}. */
    static Map<EntryKey, Long> computeMinimumVersions(ClusterMetadata metadata, Collection<EntryKey> keys) {
        Map<EntryKey, Long> versions = new HashMap<>();
        for (EntryKey key : keys) {
            if (key.kind().equals(API_KEY_OWNER_KIND)) {
                versions.putAll(describeOwnedKeys(metadata, key.name()));
                continue;
            }
            versions.put(
                    key,
                    listEntries(metadata, key)
                            .mapToLong(MetadataEntry::version)
                            .min()
                            .orElse(metadata.getVersion()));
            versions.putAll(getPartVersions(metadata, key));
        }
        return versions;
    }

    /** Returns the versions of a user's password and roles, which change separately, or nothing for another {@code key}. */
    private static Map<EntryKey, Long> getPartVersions(ClusterMetadata metadata, EntryKey key) {
        if (!key.kind().equals(SecurityEntries.USERS.getKind())) {
            return Map.of();
        }
        SecurityEntries.User user = SecurityEntries.USERS.findValue(metadata, key.name());
        long entryVersion = SecurityEntries.USERS.getVersion(metadata, key.name());
        return Map.of(
                new EntryKey("security_user_password", key.name()),
                user == null ? metadata.getVersion() : user.getPasswordVersion(entryVersion),
                new EntryKey("security_user_roles", key.name()),
                user == null ? metadata.getVersion() : user.getRolesVersion(entryVersion));
    }

    private static Map<EntryKey, Long> describeOwnedKeys(ClusterMetadata metadata, String owner) {
        OwnedKeys keys = OwnedKeys.ofMetadata(metadata, owner);
        if (FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0)) {
            return Map.of(keys.toRecordKey(), metadata.getVersion());
        }
        return Map.of(
                getApiKeyOwnerKey(owner),
                keys.keyVersions().stream().min(Long::compare).orElse(metadata.getVersion()),
                new EntryKey(API_KEY_DELETION_KIND, owner),
                metadata.getVersion());
    }

    private static Stream<MetadataEntry> listEntries(ClusterMetadata metadata, EntryKey key) {
        return key.kind().equals(API_KEY_NAME_KIND)
                ? metadata.getEntries(SecurityEntries.API_KEYS.getKind()).stream()
                        .filter(entry -> getApiKey(metadata, entry).name().equals(key.name()))
                : Stream.ofNullable(metadata.findEntry(key.kind(), key.name()));
    }

    private static SecurityEntries.ApiKeyHeader getApiKey(ClusterMetadata metadata, MetadataEntry entry) {
        return requireNonNull(SecurityEntries.API_KEY_HEADERS.findValue(metadata, entry.name()));
    }

    /** Forgets the changes of another cluster. */
    synchronized void adoptCluster(ClusterMetadata metadata) {
        if (!clusterUuid.equals(metadata.getClusterUuid())) {
            if (!clusterUuid.isEmpty()) {
                minimumVersions.clear();
                keysByOwner.clear();
            }
            clusterUuid = metadata.getClusterUuid();
        }
    }

    /**
     * The file can be old or incomplete, so only what this process has recorded is complete.
     *
     * @param joinVersion a metadata version that was committed after this process started
     */
    synchronized void startAnswering(long joinVersion) {
        this.joinVersion = joinVersion;
    }

    /** Returns whether {@code metadata} lacks an announced change of the entry {@code key}. */
    boolean isOutdated(ClusterMetadata metadata, EntryKey key) {
        MetadataEntry entry = metadata.findEntry(key.kind(), key.name());
        if (entry != null && key.kind().equals(SecurityEntries.API_KEYS.getKind())) {
            SecurityEntries.ApiKeyHeader apiKey = getApiKey(metadata, entry);
            if (entry.version() < minimumVersions.getOrDefault(getApiKeyNameKey(apiKey.name()), 0L)
                    || (apiKey.owner() != null && isDeletedByOwner(metadata, apiKey.owner(), entry.version()))) {
                return true;
            }
        }
        return (entry == null ? metadata.getVersion() : entry.version()) < minimumVersions.getOrDefault(key, 0L)
                || getPartVersions(metadata, key).entrySet().stream()
                        .anyMatch(part -> part.getValue() < minimumVersions.getOrDefault(part.getKey(), 0L));
    }

    /** Returns whether {@code metadata} may lack an announced change whose record has been evicted. */
    boolean lacksEvictedChanges(ClusterMetadata metadata) {
        return metadata.getVersion() < floorVersion;
    }

    synchronized void recordVersions(Map<EntryKey, Long> versions) {
        versions.forEach(this::addRecord);
        if (minimumVersions.size() > MAX_RECORD_COUNT) {
            List<Long> sorted = minimumVersions.values().stream().sorted().toList();
            // The newest announcement is kept whole, because this node is about to confirm it.
            long droppedVersion = Math.min(sorted.get(sorted.size() - MAX_RECORD_COUNT - 1), sorted.getLast() - 1);
            floorVersion = Math.max(floorVersion, droppedVersion);
            minimumVersions.values().removeIf(version -> version <= droppedVersion);
            keysByOwner.values().removeIf(ownedKeys -> ownedKeys.metadataVersion() <= droppedVersion);
        }
    }

    private boolean isDeletedByOwner(ClusterMetadata metadata, String owner, long keyVersion) {
        OwnedKeys ownedKeys = keysByOwner.get(owner);
        return (ownedKeys != null && ownedKeys.isDeleted(keyVersion))
                || keyVersion < minimumVersions.getOrDefault(getApiKeyOwnerKey(owner), 0L)
                || metadata.getVersion() < minimumVersions.getOrDefault(new EntryKey(API_KEY_DELETION_KIND, owner), 0L);
    }

    private void addRecord(EntryKey key, long version) {
        if (!key.kind().equals(OwnedKeys.KIND)) {
            minimumVersions.merge(key, version, Math::max);
            return;
        }
        OwnedKeys announced = OwnedKeys.parseRecord(key, version);
        OwnedKeys previous = keysByOwner.get(announced.owner());
        if (previous != null) {
            minimumVersions.remove(previous.toRecordKey());
        }
        OwnedKeys merged = keysByOwner.merge(announced.owner(), announced, OwnedKeys::mergeWith);
        minimumVersions.put(merged.toRecordKey(), merged.metadataVersion());
    }

    /** Returns the changes after {@code metadataVersion}, or null if some may be missing. */
    synchronized @Nullable Map<EntryKey, Long> findVersionsAfter(long metadataVersion) {
        return metadataVersion < Math.max(joinVersion, floorVersion)
                ? null
                : minimumVersions.entrySet().stream()
                        .filter(entry -> entry.getValue() > metadataVersion)
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Makes the recorded changes durable. Blocks. */
    void persistVersions() throws IOException {
        synchronized (fileLock) {
            disk.writeAtomically(path, encodeFile());
        }
    }

    private synchronized byte[] encodeFile() {
        return FileFormat.CLUSTER_STATE.encodeContent(
                writer -> new EntryConditions(minimumVersions).writeTo(writer.writeString(clusterUuid)));
    }
}
