package io.seqstore.node.catalog.lifecycle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.settings.Quantities;
import io.seqstore.common.settings.Setting;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.UnsupportedSettings;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.search.json.JsonFields;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an index lifecycle policy that have an effect here.
 *
 * @param deleteAge counts from the rollover, or from the creation of the index if the policy has no rollover
 * @param readOnlyAge counts as {@code deleteAge} does
 * @param problem why a policy that an earlier release stored is invalid, or null. Such a policy deletes nothing.
 */
public record LifecyclePolicy(
        @Nullable RolloverConditions rollover,
        @Nullable Duration readOnlyAge,
        @Nullable Duration deleteAge,
        @Nullable String problem,
        @Nullable ArchiveAction archive,
        DeleteOptions deleteOptions,
        List<AllocateAction> allocations) {
    /** The {@code number_of_replicas} of the action {@code allocate}. */
    record AllocateAction(String phaseName, Duration age, int replicaCount) {}

    /** The action {@code searchable_snapshot}, of the first phase that has it. */
    record ArchiveAction(String phaseName, Duration age, String repositoryName, boolean forcesMerge) {}

    /** @param snapshotPolicyName of the action {@code wait_for_snapshot}, or null */
    public record DeleteOptions(
            boolean deletesArchive, @Nullable String snapshotPolicyName) {
        static final DeleteOptions DEFAULT = new DeleteOptions(true, null);
    }

    LifecyclePolicy(
            @Nullable RolloverConditions rollover,
            @Nullable Duration readOnlyAge,
            @Nullable Duration deleteAge,
            @Nullable String problem) {
        this(rollover, readOnlyAge, deleteAge, problem, null, DeleteOptions.DEFAULT, List.of());
    }

    public static final EntryType<JsonNode> ENTRIES = new EntryType<>("lifecycle_policy", JsonNode.class);
    public static final String POLICY_NAME_KEY = "index.lifecycle.name";
    public static final String ROLLOVER_ALIAS_KEY = "index.lifecycle.rollover_alias";
    public static final Setting<Long> ROLLOVER_DATE =
            new Setting<>("index.lifecycle.rollover_date", "-1", Long::parseLong);

    /** The latest of several clocks when the index was created. Its creation time comes from one clock, which may be behind. */
    public static final Setting<Long> START_DATE = new Setting<>("index.lifecycle.start_date", "-1", Long::parseLong);

    /**
     * Set while the start or rollover date comes from too few clocks, and from a rollover until all primaries know of it. The age
     * starts again once that ends.
     */
    public static final String UNCONFIRMED_DATE_KEY = "index.lifecycle.unconfirmed_date";

    /** Set by the action {@code readonly}, which runs once, so that an operator can lift its block. */
    public static final String READ_ONLY_APPLIED_KEY = "index.lifecycle.readonly_applied";

    /** The last phase whose action {@code allocate} has run. Each runs once, so that an operator can change the replicas afterward. */
    public static final String ALLOCATED_PHASE_KEY = "index.lifecycle.allocated_phase";

    /** What an index loses with its policy. Its dates stay, as does {@link #SKIP}, which also suspends the retention of a data stream. */
    public static final List<String> POLICY_KEYS =
            List.of(POLICY_NAME_KEY, ROLLOVER_ALIAS_KEY, READ_ONLY_APPLIED_KEY, ALLOCATED_PHASE_KEY);

    public static final Setting<Boolean> SKIP = Setting.ofBoolean("index.lifecycle.skip", false);

    /** The policy of the built-in data stream template, until a client stores one of this name. */
    public static final String BUILT_IN_NAME = "logs";

    private static final LifecyclePolicy BUILT_IN = new LifecyclePolicy(
            RolloverConditions.parse(
                    Json.MAPPER.createObjectNode().put("max_age", "30d").put("max_primary_shard_size", "50gb")),
            null,
            null,
            null);

    /** Validates a policy and returns the JSON to store. */
    public static JsonNode preparePolicy(ClusterMetadata metadata, String name, ObjectNode body) {
        JsonFields fields = new JsonFields("lifecycle", body);
        parse(fields.requireNode("policy"));
        UnsupportedSettings.rejectPolicyActions(fields.requireNode("policy"));
        fields.rejectUnreadKeys();
        JsonNode previous = ENTRIES.findValue(metadata, name);
        return body.deepCopy()
                .put("version", previous == null ? 1 : previous.path("version").asLong() + 1)
                .put(
                        "modified_date",
                        Instant.ofEpochMilli(FaultPoints.getWallClockMillis()).toString());
    }

    public static List<String> listUsers(ClusterMetadata metadata, String policyName) {
        return metadata.getIndices().stream()
                .filter(index -> policyName.equals(index.settings().getValues().get(POLICY_NAME_KEY)))
                .map(IndexMetadata::name)
                .toList();
    }

    /** Returns the policy of {@code index}, or that of the lifecycle of its data stream; without one, a policy that does nothing. */
    static LifecyclePolicy getPolicy(ClusterMetadata metadata, IndexMetadata index) {
        DataStreamLifecycle lifecycle = DataStreamLifecycle.findManagingLifecycle(metadata, index);
        if (lifecycle != null) {
            return lifecycle.toPolicy(index.settings().getArchive() != null
                    && getNamedPolicy(metadata, index).expiresArchives());
        }
        LifecyclePolicy policy = getNamedPolicy(metadata, index);
        // A retention can be removed, and an index can leave its stream or be restored without it. None of that asks
        // for a deletion.
        return DataStreamLifecycle.isDeletedOnlyByRetention(index)
                ? new LifecyclePolicy(
                        policy.rollover,
                        policy.readOnlyAge,
                        null,
                        policy.problem,
                        policy.archive,
                        policy.deleteOptions,
                        policy.allocations)
                : policy;
    }

    private boolean expiresArchives() {
        return deleteAge != null && deleteOptions.deletesArchive;
    }

    /** Returns the policy that {@link #POLICY_NAME_KEY} names, whether or not it applies. */
    static LifecyclePolicy getNamedPolicy(ClusterMetadata metadata, IndexMetadata index) {
        String name = index.settings().getValues().getOrDefault(POLICY_NAME_KEY, "");
        JsonNode stored = ENTRIES.findValue(metadata, name);
        if (stored != null) {
            return parseStored(stored.path("policy"));
        }
        return name.equals(BUILT_IN_NAME) ? BUILT_IN : new LifecyclePolicy(null, null, null, null);
    }

    public static LifecyclePolicy parseStored(JsonNode json) {
        RolloverConditions rollover = null;
        try {
            if (json.at("/phases/hot/actions/rollover") instanceof ObjectNode conditions) {
                rollover = RolloverConditions.parse(conditions);
            }
            return parse(json);
        } catch (StoreException failure) {
            return new LifecyclePolicy(rollover, null, null, failure.getReason());
        }
    }

    boolean isExpired(IndexMetadata index, long nowMillis) {
        return hasReachedAge(index, deleteAge, nowMillis);
    }

    /** Returns the settings that {@code readonly} gave {@code index}, if that is a write index again, which the action skips. */
    public static List<String> listPrematureBlockKeys(ClusterMetadata metadata, IndexMetadata index) {
        return index.settings().getValues().containsKey(READ_ONLY_APPLIED_KEY)
                        && LifecyclePlanner.isWriteIndex(metadata, index)
                ? List.of(IndexSettings.BLOCKS_WRITE.key(), READ_ONLY_APPLIED_KEY)
                : List.of();
    }

    boolean isReadOnlyDue(IndexMetadata index, long nowMillis) {
        return !index.settings().getValues().containsKey(READ_ONLY_APPLIED_KEY)
                && hasReachedAge(index, readOnlyAge, nowMillis);
    }

    /** Returns the action of the latest phase that the index has reached, unless that or a later one has run. */
    @Nullable
    AllocateAction findDueAllocation(IndexMetadata index, long nowMillis) {
        for (AllocateAction action : allocations.reversed()) {
            if (action.phaseName.equals(index.settings().getValues().get(ALLOCATED_PHASE_KEY))) {
                return null;
            } else if (hasReachedAge(index, action.age, nowMillis)) {
                return action;
            }
        }
        return null;
    }

    boolean isArchiveDue(IndexMetadata index, long nowMillis) {
        return archive != null && hasReachedAge(index, archive.age, nowMillis);
    }

    private boolean hasReachedAge(IndexMetadata index, @Nullable Duration age, long nowMillis) {
        return age != null
                && !awaitsRollover(index)
                && !index.settings().get(SKIP)
                && !index.settings().getValues().containsKey(UNCONFIRMED_DATE_KEY)
                && nowMillis - getAgeOriginMillis(index) >= age.toMillis();
    }

    boolean awaitsRollover(IndexMetadata index) {
        return rollover != null && index.settings().get(ROLLOVER_DATE) < 0;
    }

    /** Returns the time from which {@code min_age} counts. */
    static long getAgeOriginMillis(IndexMetadata index) {
        long originationMillis = OriginationDate.findMillis(index);
        return originationMillis >= 0
                ? originationMillis
                : Math.max(index.settings().get(ROLLOVER_DATE), getStartMillis(index));
    }

    /** Returns the time from which the age of a rollover condition counts. */
    static long getStartMillis(IndexMetadata index) {
        return Math.max(index.creationTimeMillis(), index.settings().get(START_DATE));
    }

    static LifecyclePolicy parse(JsonNode json) {
        JsonFields policy = new JsonFields("policy", json);
        JsonFields phases = new JsonFields("phases", policy.requireNode("phases"));
        policy.ignoreKeys("_meta", "deprecated");
        policy.rejectUnreadKeys();
        RolloverConditions rollover = null;
        Duration readOnlyAge = null;
        Duration deleteAge = null;
        ArchiveAction archive = null;
        List<AllocateAction> allocations = new ArrayList<>();
        boolean deletesArchive = true;
        String snapshotPolicyName = null;
        // Phases run in order, so one without a min_age starts no earlier than its predecessor.
        Duration phaseAge = Duration.ZERO;
        for (String phaseName : List.of("hot", "warm", "cold", "frozen", "delete")) {
            JsonFields phase = new JsonFields(phaseName, IndexDefinition.getObject(phases, phaseName));
            Duration minimumAge = phase.getParsed("min_age", Duration.ZERO, Quantities::parseDuration);
            if (minimumAge.isNegative()
                    || json.path("phases").path(phaseName).path("min_age").isNull()) {
                throw StoreException.ofIllegalArgument(
                        "[min_age] of phase [" + phaseName + "] must not be negative or null");
            }
            if (minimumAge.compareTo(phaseAge) >= 0) {
                phaseAge = minimumAge;
            } else if (!minimumAge.isZero()) {
                throw StoreException.ofIllegalArgument(
                        "[min_age] of phase [" + phaseName + "] is below the [min_age] of an earlier phase");
            }
            JsonFields actions = new JsonFields(phaseName + ".actions", IndexDefinition.getObject(phase, "actions"));
            if (phaseName.equals("hot") && actions.getNode("rollover") != null) {
                rollover = RolloverConditions.parse(actions.requireNode("rollover"));
                if (rollover.conditions().isEmpty()) {
                    throw StoreException.ofIllegalArgument("[rollover] requires a max_* condition");
                }
            } else if (phaseName.equals("delete") && actions.getNode("delete") != null) {
                deletesArchive = JsonFields.ofSupportedKeys(
                                "delete", actions.requireNode("delete"), "delete_searchable_snapshot")
                        .getBoolean("delete_searchable_snapshot", true);
                deleteAge = phaseAge;
            }
            if (phaseName.equals("delete") && actions.getNode("wait_for_snapshot") != null) {
                snapshotPolicyName = JsonFields.ofSupportedKeys(
                                "wait_for_snapshot", actions.requireNode("wait_for_snapshot"), "policy")
                        .requireString("policy");
            }
            if (List.of("cold", "frozen").contains(phaseName) && actions.getNode("searchable_snapshot") != null) {
                archive = parseArchiveAction(phaseName, phaseAge, actions.requireNode("searchable_snapshot"), archive);
            }
            if (!phaseName.equals("delete") && actions.getNode("readonly") != null) {
                JsonFields.ofSupportedKeys("readonly", actions.requireNode("readonly"));
                if (phaseName.equals("hot") && rollover == null) {
                    throw StoreException.ofIllegalArgument(
                            "the [readonly] action may not be used in the [hot] phase without an accompanying [rollover] action");
                }
                readOnlyAge = readOnlyAge != null ? readOnlyAge : phaseAge;
            }
            JsonFields allocation = new JsonFields("allocate", IndexDefinition.getObject(actions, "allocate"));
            if (List.of("warm", "cold").contains(phaseName) && allocation.getNode("number_of_replicas") != null) {
                allocations.add(new AllocateAction(
                        phaseName,
                        phaseAge,
                        IndexSettings.NUMBER_OF_REPLICAS.parseValue(allocation.requireString("number_of_replicas"))));
            }
            actions.ignoreKeys("set_priority", "forcemerge", "shrink", "allocate", "migrate", "unfollow");
            actions.rejectUnreadKeys();
            phase.rejectUnreadKeys();
        }
        phases.rejectUnreadKeys();
        return new LifecyclePolicy(
                rollover,
                readOnlyAge,
                deleteAge,
                null,
                archive,
                new DeleteOptions(deletesArchive, snapshotPolicyName),
                allocations);
    }

    private static ArchiveAction parseArchiveAction(
            String phaseName, Duration age, JsonNode json, @Nullable ArchiveAction earlier) {
        JsonFields fields = JsonFields.ofSupportedKeys(
                "searchable_snapshot",
                json,
                "snapshot_repository",
                "force_merge_index",
                "force_merge_on_clone",
                "total_shards_per_node",
                "replicate_for");
        ArchiveAction action = new ArchiveAction(
                phaseName,
                age,
                fields.requireString("snapshot_repository"),
                fields.getBoolean("force_merge_index", true));
        if (earlier != null && !earlier.repositoryName.equals(action.repositoryName)) {
            throw StoreException.ofIllegalArgument(
                    "all [searchable_snapshot] actions of a policy must use the same [snapshot_repository]");
        }
        return earlier != null ? earlier : action;
    }
}
