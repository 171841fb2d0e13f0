package io.seqstore.node.catalog;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.lifecycle.DataStreamLifecycle;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code _data_stream/_modify}. The name of a backing index states its data stream, unless {@link #STREAM_KEY} does. */
public final class DataStreamMembers {
    /** The data stream to which an index was added, or {@link #NO_STREAM} after its removal. The group still decides on membership. */
    public static final String STREAM_KEY = "index.lifecycle.data_stream";

    /** The policy that an added index took from its stream, and loses with its removal. It needs feature level 4. */
    public static final String INHERITED_POLICY_KEY = "index.lifecycle.data_stream.inherited_policy";

    public static final String NO_STREAM = "_none";

    /** Added indices come first, by name. The others follow by generation. */
    public static final Comparator<IndexGroup.Member> ORDER =
            Comparator.comparing(IndexGroup.Member::indexName, DataStreamMembers::compareNames);

    private DataStreamMembers() {}

    private static int compareNames(String left, String right) {
        boolean isBacking = left.startsWith(IndexNames.BACKING_INDEX_PREFIX);
        if (isBacking != right.startsWith(IndexNames.BACKING_INDEX_PREFIX)) {
            return isBacking ? 1 : -1;
        }
        return isBacking ? IndexNames.GENERATION_ORDER.compare(left, right) : left.compareTo(right);
    }

    /** Returns the data stream that the index can belong to, which need not exist. */
    public static String getStreamName(String indexName, Map<String, String> settings) {
        return settings.getOrDefault(STREAM_KEY, IndexNames.getResourceName(indexName));
    }

    /** As {@link #getStreamName}, for an index of a snapshot with {@code groups}. A renamed copy of an added index has no stream. */
    public static String getSnapshotStreamName(
            Map<String, IndexGroup> groups, String indexName, Map<String, String> settings) {
        String streamName = getStreamName(indexName, settings);
        IndexGroup group = groups.get(streamName);
        return !settings.containsKey(STREAM_KEY)
                        || (group != null && group.isDataStream() && group.findMember(indexName) != null)
                ? streamName
                : indexName;
    }

    static boolean isRemoved(IndexMetadata index) {
        return NO_STREAM.equals(index.settings().getValues().get(STREAM_KEY));
    }

    static boolean isAdded(ClusterMetadata metadata, String indexName) {
        return findStreamOfAddedIndex(metadata, indexName) != null;
    }

    /** Returns null also for a member with the name of a backing index. */
    public static @Nullable String findStreamOfAddedIndex(ClusterMetadata metadata, String indexName) {
        IndexMetadata index = metadata.findIndex(indexName);
        String streamName = index == null ? null : index.settings().getValues().get(STREAM_KEY);
        IndexGroup group = streamName == null ? null : IndexGroup.ENTRIES.findValue(metadata, streamName);
        return group != null && group.isDataStream() && group.findMember(indexName) != null ? streamName : null;
    }

    /** A transaction may name an index once. */
    public static void planAddition(IndexPlanner planner, String streamName, String indexName) {
        IndexGroup stream = requireStream(planner, streamName);
        IndexMetadata index = requireIndex(planner.getMetadata(), indexName);
        if (stream.findMember(indexName) != null) {
            return;
        }
        boolean hasBackingName = indexName.startsWith(IndexNames.BACKING_INDEX_PREFIX);
        if (!IndexGroup.findGroups(planner.getMetadata(), indexName).isEmpty()
                || index.settings().getValues().containsKey(IndexSettings.ROLLOVER_SOURCE_ID_KEY)
                || (hasBackingName && !IndexNames.getResourceName(indexName).equals(streamName))) {
            throw StoreException.ofIllegalArgument(
                    "index [" + indexName + "] cannot be added to [" + streamName
                            + "]: it has an alias, awaits a rollover, or has the name of a backing index of another data stream");
        }
        List<IndexGroup.Member> members = new ArrayList<>(stream.members());
        members.addFirst(new IndexGroup.Member(indexName, null, null));
        members.subList(0, members.size() - 1).sort(ORDER);
        planner.replaceGroup(streamName, new IndexGroup(true, members));
        // As after a rollover, the age starts now.
        Map<String, String> settings = new HashMap<>(planner.createDateSettings(LifecyclePolicy.ROLLOVER_DATE));
        if (!hasBackingName) {
            settings.put(STREAM_KEY, streamName);
        }
        settings.putAll(selectInheritedPolicy(planner.getMetadata(), streamName, stream, index));
        planner.addChange(new MetadataChange.UpdateSettings(
                index.indexId(), settings, hasBackingName ? List.of(STREAM_KEY) : List.of()));
    }

    /** Returns the settings that give {@code index} the policy of the write index, unless a retention or its own policy expires it. */
    private static Map<String, String> selectInheritedPolicy(
            ClusterMetadata metadata, String streamName, IndexGroup stream, IndexMetadata index) {
        // A removal through release 0.4.0 would leave the policy.
        if (!FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0)
                || DataStreamLifecycle.findLifecycle(metadata, streamName) != null
                || !index.settings()
                        .getValues()
                        .getOrDefault(LifecyclePolicy.POLICY_NAME_KEY, "")
                        .isEmpty()) {
            return Map.of();
        }
        Map<String, String> settings =
                new HashMap<>(metadata.getIndex(stream.members().getLast().indexName())
                        .settings()
                        .getValues());
        settings.keySet().retainAll(List.of(LifecyclePolicy.POLICY_NAME_KEY, DataStreamLifecycle.PREFER_POLICY_KEY));
        String policyName = settings.get(LifecyclePolicy.POLICY_NAME_KEY);
        if (policyName != null) {
            settings.put(INHERITED_POLICY_KEY, policyName);
        }
        return settings;
    }

    /** Like an index that loses an alias, the removed one must confirm that it refuses writes through the stream. */
    public static void planRemoval(IndexPlanner planner, String streamName, String indexName) {
        IndexGroup stream = requireStream(planner, streamName);
        IndexMetadata index = requireIndex(planner.getMetadata(), indexName);
        if (stream.findMember(indexName) == null || stream.hasWriteIndex(indexName)) {
            throw StoreException.ofIllegalArgument(
                    "index [" + indexName + "] is not in data stream [" + streamName + "], or is its write index");
        }
        planner.replaceGroup(streamName, stream.withoutMember(indexName));
        Map<String, String> settings = index.settings().getValues();
        List<String> removedKeys = new ArrayList<>();
        String inheritedPolicy = settings.get(INHERITED_POLICY_KEY);
        if (inheritedPolicy != null) {
            removedKeys.add(INHERITED_POLICY_KEY);
            if (inheritedPolicy.equals(settings.get(LifecyclePolicy.POLICY_NAME_KEY))) {
                removedKeys.add(LifecyclePolicy.POLICY_NAME_KEY);
            }
        }
        planner.addChange(
                new MetadataChange.UpdateSettings(index.indexId(), Map.of(STREAM_KEY, NO_STREAM), removedKeys));
    }

    private static IndexGroup requireStream(IndexPlanner planner, String name) {
        FeatureLevels.requireLevel(planner.getMetadata(), Release.FEATURE_LEVEL_0_4_0, "[_data_stream/_modify]");
        IndexGroup group = planner.getGroup(name);
        if (!group.isDataStream()) {
            throw StoreException.ofIndexNotFound(name);
        }
        return group;
    }

    private static IndexMetadata requireIndex(ClusterMetadata metadata, String name) {
        IndexMetadata index = metadata.findIndex(name);
        if (index == null) {
            throw StoreException.ofIndexNotFound(name);
        }
        return RestoreBlock.requireRestored(index);
    }
}
