package io.seqstore.node.snapshot.restore;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.DataStreamMembers;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.RestoredMembers;
import io.seqstore.node.catalog.RestoredMembers.WriteIndexState;
import io.seqstore.node.catalog.lifecycle.DataStreamLifecycle;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.RolloverPlanner;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.replication.primary.AliasFence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Decides how the indices of a restore join aliases and data streams, and which index takes their writes. */
record GroupRestorePlan(RestorePlan plan) {
    List<String> listAliasNames() {
        return plan.snapshot().groups().entrySet().stream()
                .filter(entry -> !entry.getValue().isDataStream()
                        && !selectMembers(entry.getValue()).isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    boolean precedesWriteIndex(ClusterMetadata metadata, String indexName) {
        IndexGroup stream = IndexGroup.ENTRIES.findValue(metadata, IndexNames.getResourceName(indexName));
        if (stream == null || !stream.isDataStream()) {
            return false;
        }
        IndexGroup.Member writeMember = stream.members().getLast();
        return !isRestoredWriteIndex(metadata, writeMember) || precedesIndex(indexName, writeMember.indexName());
    }

    /** The generations start again when a stream is recreated, so the snapshot's order decides if it has both indices. */
    private boolean precedesIndex(String indexName, String otherName) {
        IndexGroup stream = plan.snapshot().groups().get(IndexNames.getResourceName(indexName));
        List<String> names = stream == null ? List.of() : stream.listIndexNames();
        return (names.contains(indexName) && names.contains(otherName))
                ? names.indexOf(indexName) < names.indexOf(otherName)
                : IndexNames.GENERATION_ORDER.compare(indexName, otherName) < 0;
    }

    /** Such a write index of a stream yields to a later generation. One that release 0.3.0 restored has no origin. */
    private static boolean isRestoredWriteIndex(ClusterMetadata metadata, IndexGroup.Member writeMember) {
        return writeMember.origin() != null
                || metadata.getIndex(writeMember.indexName()).settings().get(LifecyclePolicy.ROLLOVER_DATE) >= 0;
    }

    /** A renamed index joins no alias, where it would duplicate the documents of the original. */
    private List<IndexGroup.Member> selectMembers(IndexGroup group) {
        return group.members().stream()
                .filter(member -> member.indexName().equals(plan.targetNames().get(member.indexName())))
                .toList();
    }

    void addAliasMember(IndexPlanner planner, String alias, String indexName) {
        IndexGroup.Member previous = planner.getGroup(alias).findWriteMember();
        IndexMetadata writeIndex =
                previous == null ? null : planner.getMetadata().findIndex(previous.indexName());
        IndexGroup snapshotAlias = requireNonNull(plan.snapshot().groups().get(alias));
        if (writeIndex == null || plan.isIncomplete(writeIndex)) {
            planner.restoreAlias(alias, WriteIndexState.UNWRITTEN, snapshotAlias, indexName);
            return;
        }
        planner.restoreAlias(
                alias,
                RolloverPlanner.hasRolloverAlias(writeIndex, alias)
                        ? WriteIndexState.ROLLS_OVER
                        : WriteIndexState.OTHER,
                snapshotAlias,
                indexName);
        if (!planner.getGroup(alias).hasWriteIndex(writeIndex.name())) {
            restartAge(planner, writeIndex.name());
        }
    }

    /** As after a rollover, the age of a previous write index counts from its last write. */
    private static void restartAge(IndexPlanner planner, String indexName) {
        planner.addChange(new MetadataChange.UpdateSettings(
                planner.getMetadata().getIndex(indexName).indexId(),
                planner.createDateSettings(LifecyclePolicy.ROLLOVER_DATE),
                List.of()));
    }

    /** An earlier transaction chose the lifecycle settings of its indices for a data stream that may have changed since. */
    private void updateJoiningIndices(IndexPlanner planner, IndexGroup snapshotStream, String name, IndexGroup joined) {
        ClusterMetadata metadata = planner.getMetadata();
        IndexGroup existing = planner.getGroup(name);
        for (String sourceName : snapshotStream.listIndexNames()) {
            String targetName = plan.targetNames().get(sourceName);
            IndexMetadata index = targetName == null ? null : metadata.findIndex(targetName);
            if (index == null || existing.findMember(index.name()) != null || joined.findMember(index.name()) == null) {
                continue;
            }
            if (joined.hasWriteIndex(index.name())) {
                Map<String, String> snapshotSettings = snapshotStream.hasWriteIndex(sourceName)
                        ? requireNonNull(plan.selectIndices().get(index.name())).settings()
                        : null;
                planner.addChange(DataStreamLifecycle.createChange(
                        index, DataStreamLifecycle.selectRestoredSettings(metadata, name, snapshotSettings)));
            } else if (index.settings().get(LifecyclePolicy.ROLLOVER_DATE) < 0) {
                restartAge(planner, index.name());
            }
        }
    }

    private boolean renamesStream(IndexGroup stream) {
        return stream.listIndexNames().stream()
                .anyMatch(name -> RestorePlan.isBackingIndex(name)
                        && !plan.targetNames().getOrDefault(name, name).equals(name));
    }

    void addDataStream(IndexPlanner planner, IndexGroup stream) {
        List<IndexGroup.Member> members = new ArrayList<>();
        for (String indexName : stream.listIndexNames()) {
            String targetName = plan.targetNames().get(indexName);
            if (targetName != null
                    && (RestorePlan.isBackingIndex(targetName)
                            || (targetName.equals(indexName) && !renamesStream(stream)))) {
                members.add(new IndexGroup.Member(
                        targetName,
                        null,
                        null,
                        RestoredMembers.createMember(stream, indexName).origin()));
            }
        }
        // An added index cannot be the write index, so without another one it joins only an existing stream.
        String sourceName =
                IndexNames.getResourceName(stream.members().getLast().indexName());
        boolean hasOwnIndex = !members.isEmpty()
                && RestorePlan.isBackingIndex(members.getLast().indexName());
        if (hasOwnIndex || (!members.isEmpty() && IndexGroup.isDataStream(planner.getMetadata(), sourceName))) {
            String name =
                    hasOwnIndex ? IndexNames.getResourceName(members.getLast().indexName()) : sourceName;
            IndexGroup existing = IndexGroup.ENTRIES.findValue(planner.getMetadata(), name);
            if (existing != null) {
                if (!existing.isDataStream()) {
                    throw RestorePlan.createError("an alias has the name of data stream [" + name + "]");
                }
                members.removeIf(member -> existing.findMember(member.indexName()) != null);
                String writeIndexName = existing.members().getLast().indexName();
                boolean takesWriteRole = !members.isEmpty()
                        && RestorePlan.isBackingIndex(members.getLast().indexName())
                        && !precedesWriteIndex(
                                planner.getMetadata(), members.getLast().indexName());
                members.addAll(takesWriteRole ? 0 : members.size(), existing.members());
                members.subList(0, members.size() - 1).sort(DataStreamMembers.ORDER);
                if (!members.getLast().indexName().equals(writeIndexName)) {
                    restartAge(planner, writeIndexName);
                    IndexMetadata previous = planner.getMetadata().getIndex(writeIndexName);
                    // An incomplete index has no writes of clients, and its restore uses the epoch.
                    if (RestoreBlock.findSource(previous) == null) {
                        planner.addChange(AliasFence.createEpochChange(previous));
                    }
                }
            }
            updateJoiningIndices(planner, stream, name, new IndexGroup(true, members));
            planner.addChange(new MetadataChange.RequireIndexAbsent(name));
            planner.addChange(
                    IndexGroup.ENTRIES.createChange(planner.getMetadata(), name, new IndexGroup(true, members)));
        }
    }
}
