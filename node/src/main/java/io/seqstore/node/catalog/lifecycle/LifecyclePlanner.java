package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    record Delete() implements Action {}

    private LifecyclePlanner() {}

    /** Returns the steps for {@code index}, in order. {@code nowMillis} may be one node's clock, since each step checks its age again. */
    static List<Action> selectActions(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        if (ArchivePlanner.isRequestObsolete(metadata, index)) {
            return List.of(new WithdrawArchiveRequest());
        }
        Map<String, String> settings = index.settings().getValues();
        if (!settings.containsKey(LifecyclePolicy.POLICY_NAME_KEY)
                && !settings.containsKey(ReplicaExpansion.SETTING_KEY)
                && DataStreamLifecycle.findManagingLifecycle(metadata, index) == null) {
            return List.of();
        }
        List<Action> actions = new ArrayList<>();
        if (index.settings().getArchive() == null
                && !ReplicaExpansion.planChanges(index, metadata).isEmpty()) {
            actions.add(new ExpandReplicas());
        }
        if (settings.containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY)) {
            actions.add(new ConfirmDate());
        }
        if (index.settings().get(LifecyclePolicy.SKIP)) {
            return actions;
        }
        LifecyclePolicy policy = LifecyclePolicy.getPolicy(metadata, index);
        String groupName = findWrittenGroup(metadata, index);
        if (groupName != null && policy.rollover() != null) {
            actions.add(new RollOver(groupName, policy.rollover()));
        } else if (isDeletable(metadata, index, nowMillis)) {
            actions.add(new Delete());
        } else if (isBlockable(metadata, index, nowMillis)) {
            actions.add(new BlockWrites());
        } else if (ArchivePlanner.isRequestDue(metadata, index, nowMillis)) {
            actions.add(new RequestArchive());
        } else if (findAllocation(metadata, index, nowMillis) != null) {
            actions.add(new Allocate());
        }
        return actions;
    }

    /** Replaces a start date that too few clocks gave, once enough answer. */
    static void planDateConfirmation(IndexPlanner planner, long indexId) {
        Map<String, String> date = planner.createDateSettings(LifecyclePolicy.START_DATE);
        if (!date.containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY)) {
            planner.addChange(
                    new MetadataChange.UpdateSettings(indexId, date, List.of(LifecyclePolicy.UNCONFIRMED_DATE_KEY)));
        }
    }

    /** Plans the deletion of an index if it has expired at {@code earliestMillis}, the earliest of several clocks. */
    static void planDeletion(
            IndexPlanner planner, long indexId, long earliestMillis, @Nullable SnapshotEvidence evidence) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        if (index != null && isDeletable(planner.getMetadata(), index, earliestMillis)) {
            LifecyclePolicy policy = LifecyclePolicy.getPolicy(planner.getMetadata(), index);
            if (hasRequiredSnapshot(index, policy, evidence)) {
                planner.deleteIndex(index, policy.deleteOptions().deletesArchive());
            }
        }
    }

    static boolean hasRequiredSnapshot(
            IndexMetadata index, LifecyclePolicy policy, @Nullable SnapshotEvidence evidence) {
        return policy.deleteOptions().snapshotPolicyName() == null
                || (evidence != null && evidence.permitsDeletion(index, policy));
    }

    /** As {@link #planDeletion}, for the action {@code readonly}. */
    static void planWriteBlock(IndexPlanner planner, long indexId, long earliestMillis) {
        IndexMetadata index = planner.getMetadata().findIndex(indexId);
        if (index != null && isBlockable(planner.getMetadata(), index, earliestMillis)) {
            planner.addChange(new MetadataChange.UpdateSettings(
                    indexId,
                    Map.of(IndexSettings.BLOCKS_WRITE.key(), "true", LifecyclePolicy.READ_ONLY_APPLIED_KEY, "true"),
                    List.of()));
        }
    }

    /** As {@link #planDeletion}, for the action {@code allocate}. */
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

    static boolean isDeletable(ClusterMetadata metadata, IndexMetadata index, long nowMillis) {
        return RestoreBlock.findSource(index) == null
                && LifecyclePolicy.getPolicy(metadata, index).isExpired(index, nowMillis)
                && !isWriteIndex(metadata, index);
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
