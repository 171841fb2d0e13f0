package io.seqstore.rest.security;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The API keys that {@code owner} had at {@code metadataVersion}. It identifies the deleted keys without their ids, which a repeated
 * deletion no longer finds.
 *
 * @param keyVersions the versions of their entries, each of which is written once, by a transaction of its own
 */
record OwnedKeys(String owner, long metadataVersion, Set<Long> keyVersions) {
    static final String KIND = "security_api_key_set";

    static OwnedKeys ofMetadata(ClusterMetadata metadata, String owner) {
        return new OwnedKeys(
                owner,
                metadata.getVersion(),
                SecurityEntries.API_KEY_HEADERS.getValues(metadata).entrySet().stream()
                        .filter(entry -> owner.equals(entry.getValue().owner()))
                        .map(entry -> SecurityEntries.API_KEYS.getVersion(metadata, entry.getKey()))
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** The inverse of {@link #toRecordKey}. */
    static OwnedKeys parseRecord(EntryKey key, long metadataVersion) {
        String[] versionsAndOwner = key.name().split(" ", 2);
        return new OwnedKeys(
                versionsAndOwner[1],
                metadataVersion,
                Arrays.stream(versionsAndOwner[0].split(",", -1))
                        .filter(text -> !text.isEmpty())
                        .map(Long::valueOf)
                        .collect(Collectors.toUnmodifiableSet()));
    }

    /** Returns the key under which {@code metadataVersion} is announced and stored. */
    EntryKey toRecordKey() {
        return new EntryKey(
                KIND,
                keyVersions.stream().sorted().map(String::valueOf).collect(Collectors.joining(",")) + " " + owner);
    }

    boolean isDeleted(long keyVersion) {
        return keyVersion <= metadataVersion && !keyVersions.contains(keyVersion);
    }

    /** Keeps the deletions of both, since the later one can come from metadata that has lost those of the earlier. */
    OwnedKeys mergeWith(OwnedKeys other) {
        return new OwnedKeys(
                owner,
                Math.max(metadataVersion, other.metadataVersion),
                Stream.concat(keyVersions.stream(), other.keyVersions.stream())
                        .filter(version -> !isDeleted(version) && !other.isDeleted(version))
                        .collect(Collectors.toUnmodifiableSet()));
    }
}
