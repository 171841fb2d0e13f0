package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides what the lifecycle of an index does next, from the metadata, a time and statistics, without I/O. */
final class LifecyclePlanner {
    /** A step of {@link LifecycleService}. */
    sealed interface Action {}

    record ExpandReplicas() implements Action {}

    record ConfirmDate() implements Action {}

    /** Applies once {@link #isDue} holds. */
    record RollOver(String groupName, RolloverConditions conditions) implements Action {
        boolean isDue(IndexMetadata index, long nowMillis, List<CopyStatistics> copies) {
            long ageMillis = Math.max(0, nowMillis - LifecyclePolicy.getStartMillis(index));
            return conditions
                    .withDefaultMinimum()
                    .evaluateIndex(ageMillis, copies)
                    .isSatisfied();
        }
    }

    record BlockWrites() implements Action {}

    record Allocate() implements Action {}

    record RequestArchive() implements Action {}

    record WithdrawArchiveRequest() implements Action {}

    /**
     * A step of {@link ExpiryPlanner}.
     *
     * @param snapshotPolicyName whose {@link SnapshotEvidence} the step needs, or null
     */
    record Delete(@Nullable String snapshotPolicyName) implements Action {}

    private LifecyclePlanner() {}

    /** Returns the steps for {@code index}, in order. {@code nowMillis} may be one node's clock, since each step checks its age again. */
    static List<Action> selectActions(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        if (ArchivePlanner.isRequestObsolete(metadata, index)) {
            return List.of(new WithdrawArchiveRequest());
        }
        if (ExpiryPlanner.isFenced(index)) {
            // The deletion completes, or the fence is lifted.
            return List.of(createDeletion(metadata, index, nowMillis));
        }
        Map<String, String> settings = index.settings().getValues();
        boolean needsConfirmation =
                settings.containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY) && !hasIsolatedShard(metadata, index);
        if (!settings.containsKey(LifecyclePolicy.POLICY_NAME_KEY)
                && !settings.containsKey(ReplicaExpansion.SETTING_KEY)
                && DataStreamLifecycle.findManagingLifecycle(metadata, index) == null) {
            // The age counts for a policy that the index gets later.
            return needsConfirmation ? List.of(new ConfirmDate()) : List.of();
        }
        List<Action> actions = new ArrayList<>();
        if (index.settings().getArchive() == null
                && !ReplicaExpansion.planChanges(index, metadata).isEmpty()) {
            actions.add(new ExpandReplicas());
        }
        if (needsConfirmation) {
            actions.add(new ConfirmDate());
        }
        if (index.settings().get(LifecyclePolicy.SKIP)) {
            return actions;
        }
        LifecyclePolicy policy = LifecyclePolicy.getPolicy(metadata, index);
        String groupName = findWrittenGroup(metadata, index);
        ExpiryPlanner.Decision expiry = ExpiryPlanner.decideDeletion(metadata, index, nowMillis, null, null);
        if (groupName != null && policy.rollover() != null) {
            actions.add(new RollOver(groupName, policy.rollover()));
        } else if (expiry != ExpiryPlanner.Decision.KEEP && expiry != ExpiryPlanner.Decision.WAIT_FOR_ARCHIVE) {
            actions.add(createDeletion(metadata, index, nowMillis));
        } else if (isBlockable(metadata, index, nowMillis)) {
            actions.add(new BlockWrites());
        } else if (ArchivePlanner.isRequestDue(metadata, index, nowMillis)) {
            actions.add(new RequestArchive());
        } else if (findAllocation(metadata, index, nowMillis) != null) {
            actions.add(new Allocate());
        }
        return actions;
    }

    private static Delete createDeletion(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        return new Delete(
                ExpiryPlanner.decideDeletion(metadata, index, nowMillis, null, null)
                                == ExpiryPlanner.Decision.WAIT_FOR_SNAPSHOT
                        ? LifecyclePolicy.getPolicy(metadata, index)
                                .deleteOptions()
                                .snapshotPolicyName()
                        : null);
    }

    /** Returns whether all in-sync copies of a shard may be cut off together, and so still accept writes by old metadata. */
    static boolean hasIsolatedShard(ClusterMetadata metadata, IndexMetadata index) {
        return metadata.getShards(index).stream()
                .map(shard -> shard.inSyncCopies().stream()
                        .map(copy -> metadata.findNode(copy.nodeName()))
                        .filter(Objects::nonNull)
                        .toList())
                .anyMatch(nodes -> !nodes.isEmpty() && nodes.stream().noneMatch(NodeMetadata::isReachable));
    }

    /** Returns the shards whose primaries must confirm the metadata before {@link #planDateConfirmation}. That checks the others. */
    static List<ShardId> listShardsWithPrimary(ClusterMetadata metadata, IndexMetadata index) {
        return metadata.getShards(index).stream()
                .filter(shard -> shard.primaryNode() != null)
                .map(ShardMetadata::shardId)
                .toList();
    }

    /** Starts an unconfirmed age, once enough clocks answer and no shard is isolated. */
    static void planDateConfirmation(IndexPlanner planner, long indexId) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        if (index == null || !index.settings().getValues().containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY)) {
            return;
        }
        Map<String, String> date = planner.createDateSettings(LifecyclePolicy.START_DATE);
        if (!date.containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY)
                && !hasIsolatedShard(planner.getMetadata(), index)) {
            planner.addChange(
                    new MetadataChange.UpdateSettings(indexId, date, List.of(LifecyclePolicy.UNCONFIRMED_DATE_KEY)));
        }
    }

    /** Plans the action {@code readonly} if it is due at {@code earliestMillis}, the earliest of several clocks. */
    static void planWriteBlock(IndexPlanner planner, long indexId, long earliestMillis) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        if (index != null && isBlockable(planner.getMetadata(), index, earliestMillis)) {
            planner.addChange(new MetadataChange.UpdateSettings(
                    indexId,
                    Map.of(IndexSettings.BLOCKS_WRITE.key(), "true", LifecyclePolicy.READ_ONLY_APPLIED_KEY, "true"),
                    List.of()));
        }
    }

    /** As {@link #planWriteBlock}, for the action {@code allocate}. */
    static void planAllocation(IndexPlanner planner, long indexId, long earliestMillis) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        LifecyclePolicy.AllocateAction action =
                index == null ? null : findAllocation(planner.getMetadata(), index, earliestMillis);
        if (action != null) {
            planner.addChange(new MetadataChange.UpdateSettings(
                    indexId,
                    Map.of(
                            IndexSettings.NUMBER_OF_REPLICAS.key(),
                            Integer.toString(action.replicaCount()),
                            // It would add the replicas again.
                            ReplicaExpansion.SETTING_KEY,
                            "false",
                            LifecyclePolicy.ALLOCATED_PHASE_KEY,
                            action.phaseName()),
                    List.of()));
        }
    }

    private static LifecyclePolicy.@Nullable AllocateAction findAllocation(
            ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        LifecyclePolicy.AllocateAction action =
                LifecyclePolicy.getPolicy(metadata, index).findDueAllocation(index, nowMillis);
        // Release 0.1.0 stored such policies, without effect.
        return action != null
                        && FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)
                        && index.settings().getArchive() == null
                        && index.settings().getArchiveRequest() == null
                        && isRetired(metadata, index)
                ? action
                : null;
    }

    private static boolean isBlockable(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        return LifecyclePolicy.getPolicy(metadata, index).isReadOnlyDue(index, nowMillis) && isRetired(metadata, index);
    }

    /** Returns whether a policy may block the writes of {@code index}. A pending successor is about to become a write index. */
    static boolean isRetired(ClusterMetadata metadata, IndexMetadata index) {
        return RestoreBlock.findSource(index) == null
                && !index.settings().getValues().containsKey(IndexSettings.ROLLOVER_SOURCE_ID_KEY)
                && !isWriteIndex(metadata, index);
    }

    /** Returns the data stream that has {@code index} under its own name, which is then its only group. */
    static @Nullable String findDataStream(ClusterMetadata metadata, IndexMetadata index) {
        String name = IndexNames.getResourceName(index.name());
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        return group != null && group.isDataStream() && group.findMember(index.name()) != null ? name : null;
    }

    static void requireSameRollover(
            ClusterMetadata latest, IndexMetadata index, String groupName, RolloverConditions conditions) {
        IndexMetadata current = latest.findIndex(index.indexId());
        if (current == null
                || current.settings().get(LifecyclePolicy.SKIP)
                || !groupName.equals(findWrittenGroup(latest, current))
                || !conditions.equals(LifecyclePolicy.getPolicy(latest, current).rollover())) {
            throw StoreException.ofIllegalArgument(
                    "the policy or the write index of [" + groupName + "] changed during its rollover");
        }
    }

    /** An alias that only happens to have one index left does not count, or its last index would never be deleted. */
    static boolean isWriteIndex(ClusterMetadata metadata, IndexMetadata index) {
        return findWrittenGroup(metadata, index) != null
                || IndexGroup.findGroups(metadata, index.name()).entrySet().stream()
                        .anyMatch(entry -> {
                            IndexGroup.Member member = entry.getValue().findWriteMember();
                            return member != null
                                    && member.indexName().equals(index.name())
                                    && (member.isWriteIndex() != null
                                            || RolloverPlanner.isCreatedFor(index, entry.getKey()));
                        });
    }

    /** Returns the data stream or rollover alias whose write index is {@code index}. */
    static @Nullable String findWrittenGroup(ClusterMetadata metadata, IndexMetadata index) {
        String name = index.name().startsWith(IndexNames.BACKING_INDEX_PREFIX)
                ? IndexNames.getResourceName(index.name())
                : index.settings().getValues().getOrDefault(LifecyclePolicy.ROLLOVER_ALIAS_KEY, "");
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        return group != null && group.hasWriteIndex(index.name()) ? name : null;
    }
}
