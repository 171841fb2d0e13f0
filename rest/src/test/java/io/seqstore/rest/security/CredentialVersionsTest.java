package io.seqstore.rest.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialVersionsTest {
    private static final EntryKey USER = SecurityEntries.USERS.getKey("user");

    private Path path;
    private CredentialVersions versions;

    @BeforeEach
    void openVersions(@TempDir Path directory) {
        path = directory.resolve("versions");
        versions = reopenVersions(createMetadata("uuid", 10));
    }

    @Test
    void keepsChangesAcrossARestartOnlyInTheSameCluster() throws IOException {
        versions.recordVersions(Map.of(USER, 11L));
        versions.persistVersions();

        ClusterMetadata recovered = createMetadata("uuid", 10_000, new MetadataEntry(USER, 5, "{}"));
        assertThat(reopenVersions(recovered).isOutdated(recovered, USER)).isTrue();
        // A restarted node can have missed changes, so it must not report the stored ones as complete.
        assertThat(reopenVersions(recovered).findVersionsAfter(10)).isNull();

        ClusterMetadata foreign = createMetadata("other", 10, new MetadataEntry(USER, 5, "{}"));
        assertThat(reopenVersions(foreign).isOutdated(foreign, USER)).isFalse();
    }

    @Test
    void answersForNoVersionWhoseChangesMayBeMissing() throws IOException {
        versions.recordVersions(LongStream.rangeClosed(11, 11 + CredentialVersions.MAX_RECORD_COUNT)
                .boxed()
                .collect(Collectors.toMap(
                        version -> SecurityEntries.USERS.getKey("user-" + version), version -> version)));
        assertThat(versions.findVersionsAfter(10)).isNull();
        assertThat(versions.findVersionsAfter(11)).hasSize(CredentialVersions.MAX_RECORD_COUNT);

        // The file can be from an old image, or lack a change because the disk was full.
        versions.persistVersions();
        var restarted = new CredentialVersions(new LocalDisk(), path);
        restarted.adoptCluster(createMetadata("uuid", 20_000));
        assertThat(restarted.findVersionsAfter(20_000)).isNull();
        restarted.startAnswering(20_001);
        assertThat(restarted.findVersionsAfter(20_000)).isNull();
        assertThat(restarted.findVersionsAfter(20_001)).isEmpty();
    }

    @Test
    void startsWithACorruptFileAndClaimsNoEarlierChanges() throws IOException {
        Files.writeString(path, "corrupt content of the file");

        assertThat(reopenVersions(createMetadata("uuid", 20)).findVersionsAfter(19))
                .isNull();
    }

    @Test
    void revokesByNameOnlyTheKeysThatWereDeleted() {
        MetadataEntry deleted = createApiKey("deleted", 5);
        MetadataEntry recreated = createApiKey("recreated", 12);
        ClusterMetadata current = createMetadata("uuid", 13, recreated);

        versions.recordVersions(CredentialVersions.computeMinimumVersions(
                current, List.of(CredentialVersions.getApiKeyNameKey("shipper"))));

        assertThat(versions.isOutdated(createMetadata("uuid", 10, deleted), deleted.key()))
                .isTrue();
        assertThat(versions.isOutdated(current, recreated.key())).isFalse();
    }

    @Test
    void revokesByOwnerWithoutKnowingTheDeletedIds() {
        MetadataEntry older = createOwnedKey("older", 4, "tenant");
        MetadataEntry kept = createOwnedKey("kept", 5, "tenant");
        MetadataEntry newer = createOwnedKey("newer", 6, "tenant");
        MetadataEntry foreign = createOwnedKey("foreign", 3, "other");
        ClusterMetadata current = createMetadata("uuid", 13, kept, foreign);

        announceOwnedKeys(current);

        ClusterMetadata stale = createMetadata("uuid", 10, older, kept, newer, foreign);
        ClusterMetadata recovered = createMetadata("uuid", 10_000, older, kept, newer, foreign);
        assertThat(List.of(older, kept, newer, foreign))
                .filteredOn(key -> versions.isOutdated(stale, key.key()))
                .containsExactly(older, newer);
        assertThat(List.of(older, kept, newer, foreign))
                .filteredOn(key -> versions.isOutdated(recovered, key.key()))
                .containsExactly(older, newer);
        assertThat(List.of(kept, foreign)).noneMatch(key -> versions.isOutdated(current, key.key()));
    }

    @Test
    void announcesAndObeysTheRecordsOfRelease040BelowLevel4() {
        MetadataEntry older = createOwnedKey("older", 4, "tenant");
        MetadataEntry kept = createOwnedKey("kept", 5, "tenant");
        MetadataEntry newer = createOwnedKey("newer", 6, "tenant");
        ClusterMetadata current = createMetadata(Release.FEATURE_LEVEL_0_4_0, "uuid", 13, kept);

        announceOwnedKeys(current);

        assertThat(versions.findVersionsAfter(10))
                .containsOnlyKeys(new EntryKey("security_api_key_deletion", "tenant"));
        assertThat(versions.isOutdated(createMetadata("uuid", 10, kept, newer), newer.key()))
                .isTrue();
        assertThat(versions.isOutdated(createMetadata("uuid", 10_000, older, kept), older.key()))
                .isTrue();
        assertThat(versions.isOutdated(current, kept.key())).isFalse();
    }

    @Test
    void keepsOneRecordWithEveryDeletionOfAnOwner() throws IOException {
        MetadataEntry kept = createOwnedKey("kept", 4, "tenant");
        MetadataEntry revived = createOwnedKey("revived", 5, "tenant");
        MetadataEntry deleted = createOwnedKey("deleted", 6, "tenant");
        MetadataEntry created = createOwnedKey("created", 9_000, "tenant");

        announceOwnedKeys(createMetadata("uuid", 13, kept, deleted));
        announceOwnedKeys(createMetadata("uuid", 10_000, kept, revived, created));
        // A delayed announcement.
        announceOwnedKeys(createMetadata("uuid", 11, kept, revived, deleted));

        assertThat(versions.findVersionsAfter(10)).hasSize(1);
        versions.persistVersions();
        ClusterMetadata recovered = createMetadata("uuid", 20_000, kept, revived, deleted, created);
        CredentialVersions restarted = reopenVersions(recovered);
        assertThat(List.of(kept, revived, deleted, created))
                .filteredOn(key -> restarted.isOutdated(recovered, key.key()))
                .containsExactly(revived, deleted);
    }

    @Test
    void findsALostChangeBehindAPartialUpdate() {
        versions.recordVersions(CredentialVersions.computeMinimumVersions(
                createMetadata("uuid", 11, new MetadataEntry(USER, 11, "{}")), List.of(USER)));

        assertThat(List.of("{\"passwordVersion\":5}", "{\"rolesVersion\":5}", "{\"passwordVersion\":11}", "{}"))
                .map(json -> versions.isOutdated(
                        createMetadata("uuid", 10_000, new MetadataEntry(USER, 10_000, json)), USER))
                .containsExactly(true, true, false, false);
    }

    private void announceOwnedKeys(ClusterMetadata metadata) {
        versions.recordVersions(CredentialVersions.computeMinimumVersions(
                metadata, List.of(CredentialVersions.getApiKeyOwnerKey("tenant"))));
    }

    private CredentialVersions reopenVersions(ClusterMetadata firstMetadata) {
        var opened = new CredentialVersions(new LocalDisk(), path);
        opened.adoptCluster(firstMetadata);
        opened.startAnswering(firstMetadata.getVersion());
        return opened;
    }

    private static MetadataEntry createApiKey(String id, long version) {
        return new MetadataEntry(SecurityEntries.API_KEYS.getKey(id), version, "{\"name\":\"shipper\"}");
    }

    private static MetadataEntry createOwnedKey(String id, long version, String owner) {
        return new MetadataEntry(
                SecurityEntries.API_KEYS.getKey(id), version, "{\"name\":\"shipper\",\"owner\":\"" + owner + "\"}");
    }

    private static ClusterMetadata createMetadata(String uuid, long version, MetadataEntry... entries) {
        return createMetadata(Release.CURRENT.maxFeatureLevel(), uuid, version, entries);
    }

    private static ClusterMetadata createMetadata(int level, String uuid, long version, MetadataEntry... entries) {
        List<MetadataEntry> allEntries = new ArrayList<>(List.of(entries));
        allEntries.add(FeatureLevels.createEntry(level, 1));
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, version, uuid, List.of(), List.of(), List.of(), List.of(), List.of(), allEntries, List.of()));
    }
}
