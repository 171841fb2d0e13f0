package io.seqstore.node.catalog.lifecycle;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The metadata changes that take an index to its archive, without I/O. A request blocks writes, an attempt names the snapshot, and the switch replaces
 * both by the archive, in the log entry that unassigns the copies. Each plan does nothing once its precondition is gone, so it can be repeated.
 */
public final class ArchivePlanner {
    private static final int MAX_FAILURE_LENGTH = 1000;

    private ArchivePlanner() {}

    /** Commits a plan of this class. Those for different data streams commute. Blocks. */
    public static ClusterMetadata commitPlan(Catalog catalog, long indexId, Consumer<IndexPlanner> plan) {
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        IndexMetadata index = metadata.findIndex(indexId);
        return catalog.commitGroupPlan(
                index == null ? null : LifecyclePlanner.findDataStream(metadata, index),
                /* acceptsDataLoss= */ false,
                plan);
    }

    static boolean isRequestDue(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        LifecyclePolicy policy = LifecyclePolicy.getPolicy(metadata, index);
        return policy.archive() != null
                && index.settings().getArchive() == null
                && index.settings().getArchiveRequest() == null
                && policy.isArchiveDue(index, nowMillis)
                && LifecyclePlanner.isRetired(metadata, index)
                && FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)
                && RepositoryLocations.ENTRIES.findValue(
                                metadata, policy.archive().repositoryName())
                        != null;
    }

    /** Blocks the writes of an index that is due at {@code earliestMillis}, the earliest of several clocks. */
    public static void planRequest(IndexPlanner planner, long indexId, long earliestMillis) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        if (index != null && isRequestDue(planner.getMetadata(), index, earliestMillis)) {
            LifecyclePolicy.ArchiveAction action = requireNonNull(
                    LifecyclePolicy.getPolicy(planner.getMetadata(), index).archive());
            putRequest(
                    planner,
                    index,
                    new ArchiveRequest(
                            action.repositoryName(), action.forcesMerge(), /* isMount= */ false, null, null));
        }
    }

    /** Returns whether the policy that made the request of {@code index} no longer asks for it. */
    static boolean isRequestObsolete(ClusterMetadata metadata, IndexMetadata index) {
        ArchiveRequest request = index.settings().getArchiveRequest();
        if (request == null || request.isMount()) {
            return false;
        }
        LifecyclePolicy.ArchiveAction action =
                LifecyclePolicy.getPolicy(metadata, index).archive();
        return action == null
                || !action.repositoryName().equals(request.repositoryName())
                || index.settings().get(LifecyclePolicy.SKIP)
                || !LifecyclePlanner.isRetired(metadata, index);
    }

    /** Lifts the write block of an obsolete request. */
    public static void planWithdrawal(IndexPlanner planner, long indexId) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        if (index != null && isRequestObsolete(planner.getMetadata(), index)) {
            // After a loss of metadata, a complete snapshot can be the only copy.
            releaseAttempt(planner, index, /* deletesSnapshot= */ false, null);
            planner.addChange(
                    new MetadataChange.UpdateSettings(indexId, Map.of(), List.of(ArchiveRequest.SETTING_KEY)));
        }
    }

    /** Replaces the attempt {@code expected}, which has no usable snapshot, or begins the first if that is null. */
    public static void planAttempt(
            IndexPlanner planner,
            long indexId,
            ArchiveRequest.@Nullable Attempt expected,
            ArchiveRequest.Attempt next) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        ArchiveRequest request = index == null ? null : index.settings().getArchiveRequest();
        if (index != null
                && request != null
                && Objects.equals(request.attempt(), expected)
                && RestoreBlock.findSource(index) == null) {
            releaseAttempt(planner, index, /* deletesSnapshot= */ false, listHistoryIds(planner.getMetadata(), index));
            putRequest(planner, index, request.withAttempt(next));
        }
    }

    public static void planFailure(IndexPlanner planner, long indexId, String reason) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        ArchiveRequest request = index == null ? null : index.settings().getArchiveRequest();
        if (index != null && request != null) {
            putRequest(
                    planner,
                    index,
                    request.withFailure(reason.substring(0, Math.min(reason.length(), MAX_FAILURE_LENGTH))));
        }
    }

    /**
     * Makes the verified {@code shards} of {@code attempt} the content of the index, which releases its copies.
     *
     * @param locationVersion of the entry of the location in which {@code shards} were verified
     */
    public static void planSwitch(
            IndexPlanner planner,
            long indexId,
            ArchiveRequest.Attempt attempt,
            List<IndexArchive.Shard> shards,
            long locationVersion) {
        ClusterMetadata metadata = planner.getMetadata();
        IndexMetadata index = metadata.findIndex(indexId);
        ArchiveRequest request = index == null ? null : index.settings().getArchiveRequest();
        if (index != null
                && request != null
                && attempt.equals(request.attempt())
                && isCurrent(metadata, index, attempt, shards)
                && RepositoryLocations.ENTRIES.getVersion(metadata, request.repositoryName()) == locationVersion
                && !isRequestObsolete(metadata, index)) {
            IndexArchive archive = new IndexArchive(
                    request.repositoryName(), attempt.snapshotName(), /* ownsSnapshot= */ true, shards);
            planner.addChange(new MetadataChange.UpdateSettings(
                    indexId,
                    Map.of(IndexArchive.SETTING_KEY, archive.formatSetting()),
                    List.of(ArchiveRequest.SETTING_KEY)));
        }
    }

    /** Returns false if a mapping update or a forced promotion has followed the upload of {@code shards}. */
    public static boolean isCurrent(
            ClusterMetadata metadata,
            IndexMetadata index,
            ArchiveRequest.Attempt attempt,
            List<IndexArchive.Shard> shards) {
        return attempt.mappingVersion() == index.getMappingVersion() && hasSameHistories(metadata, index, shards);
    }

    private static boolean hasSameHistories(
            ClusterMetadata metadata, IndexMetadata index, List<IndexArchive.Shard> shards) {
        return shards.stream().map(IndexArchive.Shard::historyId).toList().equals(listHistoryIds(metadata, index));
    }

    private static List<Long> listHistoryIds(ClusterMetadata metadata, IndexMetadata index) {
        return metadata.getShards(index).stream().map(ShardMetadata::historyId).toList();
    }

    /** Is part of every deletion of an index. */
    public static void planRelease(IndexPlanner planner, IndexMetadata index, boolean deletesArchive) {
        releaseAttempt(planner, index, deletesArchive, null);
        IndexArchive archive = index.settings().getArchive();
        if (archive != null) {
            planner.addChange(new ArchiveRelease(
                            archive.repositoryName(),
                            archive.snapshotName(),
                            index.indexId(),
                            deletesArchive,
                            archive.ownsSnapshot(),
                            /* isArchived= */ true,
                            null)
                    .createChange());
        }
    }

    /** Returns the indices that are archived, or being archived, in a snapshot that {@code filter} accepts by repository and name. A request without an attempt has an empty name. */
    public static List<String> listUsers(ClusterMetadata metadata, BiPredicate<String, String> filter) {
        return metadata.getIndices().stream()
                .filter(index -> {
                    IndexArchive archive = index.settings().getArchive();
                    ArchiveRequest request = index.settings().getArchiveRequest();
                    return archive != null
                            ? filter.test(archive.repositoryName(), archive.snapshotName())
                            : request != null
                                    && filter.test(
                                            request.repositoryName(),
                                            request.attempt() == null
                                                    ? ""
                                                    : request.attempt().snapshotName());
                })
                .map(IndexMetadata::name)
                .toList();
    }

    /** Returns, by name, the aliases or the data stream that the snapshot of {@code index} describes. */
    public static Map<String, IndexGroup> findGroups(ClusterMetadata metadata, IndexMetadata index) {
        return IndexGroup.findGroups(metadata, index.name());
    }

    private static void releaseAttempt(
            IndexPlanner planner,
            IndexMetadata index,
            boolean deletesSnapshot,
            @Nullable List<Long> retainedHistoryIds) {
        ArchiveRequest request = index.settings().getArchiveRequest();
        if (request != null && request.attempt() != null) {
            planner.addChange(ArchiveRelease.ofAttempt(
                            request.repositoryName(),
                            request.attempt().snapshotName(),
                            index.indexId(),
                            deletesSnapshot,
                            retainedHistoryIds)
                    .createChange());
        }
    }

    private static void putRequest(IndexPlanner planner, IndexMetadata index, ArchiveRequest request) {
        planner.addChange(new MetadataChange.UpdateSettings(
                index.indexId(), Map.of(ArchiveRequest.SETTING_KEY, request.formatSetting()), List.of()));
    }
}
