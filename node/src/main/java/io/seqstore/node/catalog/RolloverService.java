package io.seqstore.node.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.admin.AdminService;
import io.seqstore.search.mapping.Mapping;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the write index of an alias or data stream in two transactions: the first creates the successor, and the second
 * switches to it once its shards accept writes. Ingest therefore never waits for shard allocation. A successor left by an
 * interrupted rollover is adopted by the next one that asks for the same index, unless its templates have changed.
 */
public final class RolloverService {
    /** Set on a successor to the id of the index that it replaces. */
    public static final String SOURCE_INDEX_ID_KEY = "index.lifecycle.rollover_source_id";

    /** Set on a successor to {@code GROUP/NEW_INDEX_NAME/BODY_DIGEST/TEMPLATE_DIGEST} of the request that created it. It stays after the switch. */
    public static final String REQUEST_KEY = "index.lifecycle.rollover_request";

    private static final Duration POLICY_SHARD_START_TIMEOUT = Duration.ofSeconds(30);
    private static final Logger LOGGER = LoggerFactory.getLogger(RolloverService.class);

    private final Catalog catalog;
    private final AdminService admin;

    /** @param newIndexName null to increment the number that ends the current name */
    public record Request(
            String groupName,
            @Nullable String newIndexName,
            IndexDefinition definition,
            RolloverConditions conditions,
            boolean isDryRun,
            boolean acceptsDataLoss,
            Duration timeout) {
        static Request ofPolicy(String groupName, RolloverConditions conditions) {
            return new Request(
                    groupName,
                    null,
                    IndexDefinition.EMPTY,
                    conditions.withDefaultMinimum(),
                    /* isDryRun= */ false,
                    /* acceptsDataLoss= */ false,
                    POLICY_SHARD_START_TIMEOUT);
        }

        private String formatTargetKey() {
            return groupName + "/" + requireNonNullElse(newIndexName, "") + "/";
        }

        private String formatRequestKey() {
            return formatTargetKey() + computeDigest(definition) + "/";
        }
    }

    /** The outcome of a request. */
    public record Result(
            String oldIndexName, String newIndexName, boolean isRolledOver, Map<String, Boolean> conditions) {}

    private static final class WriteIndexChangedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    public RolloverService(Catalog catalog, AdminService admin) {
        this.catalog = catalog;
        this.admin = admin;
    }

    /** Rolls over if the conditions hold. A request that loses against another starts again with the new write index. Blocks. */
    public Result rollOverIndex(Request request, Predicate<String> isAllowed) {
        return rollOverIndex(request, isAllowed, _ -> {});
    }

    /** @param precondition sees the metadata of each attempt and transaction, and throws to end the rollover */
    Result rollOverIndex(Request request, Predicate<String> isAllowed, Consumer<ClusterMetadata> precondition) {
        while (true) {
            try {
                return attemptRollover(request, isAllowed, precondition);
            } catch (WriteIndexChangedException changed) {
                LOGGER.debug("the write index of [{}] changed during its rollover", request.groupName);
            }
        }
    }

    private Result attemptRollover(
            Request request, Predicate<String> isAllowed, Consumer<ClusterMetadata> precondition) {
        ClusterMetadata metadata =
                catalog.getMetadataAccess().fetchConfirmedMetadata().join();
        precondition.accept(metadata);
        IndexMetadata source = Catalog.findWriteIndex(metadata, request.groupName, isAllowed);
        if (source == null || source.name().equals(request.groupName)) {
            throw StoreException.ofIllegalArgument(
                    "rollover target [" + request.groupName + "] is not an alias or data stream");
        }
        String plannedName = previewSuccessor(metadata, request, source, isAllowed);
        RolloverConditions.Evaluation evaluation = request.conditions.evaluateIndex(
                computeAgeMillis(source, request.conditions),
                admin.getCopyStatistics(List.of(source)).join());
        if (request.isDryRun || !evaluation.isSatisfied()) {
            return new Result(source.name(), plannedName, false, evaluation.results());
        }
        ClusterMetadata committed = catalog.commitPlan(planner -> {
            precondition.accept(planner.getMetadata());
            planSuccessor(planner, request, source, isAllowed);
        });
        String successorName = findSuccessor(committed, request, source).orElseThrow(WriteIndexChangedException::new);
        if (!catalog.waitForActiveShards(successorName, 1, request.timeout)) {
            throw StoreException.ofUnavailableShard(
                    "the shards of index [" + successorName + "] did not start within timeout="
                            + request.timeout.toMillis() + "ms; [" + source.name() + "] is still the write index");
        }
        catalog.commitPlan(
                planner -> {
                    precondition.accept(planner.getMetadata());
                    planSwitch(planner, request, source, successorName);
                },
                request.acceptsDataLoss);
        return new Result(source.name(), successorName, true, evaluation.results());
    }

    /** The other clocks can only lower the age, so they are sampled only if the local one satisfies a condition. */
    private long computeAgeMillis(IndexMetadata index, RolloverConditions conditions) {
        long startMillis = LifecyclePolicy.getStartMillis(index);
        long ageMillis = FaultPoints.getWallClockMillis() - startMillis;
        if (conditions.reachesAnyAge(ageMillis)) {
            ageMillis = catalog.getMetadataAccess().sampleClocks().earliestMillis() - startMillis;
        }
        return Math.max(0, ageMillis);
    }

    /** Returns why a policy cannot create the successor of {@code source}, the write index of {@code groupName}, or null. */
    static @Nullable String findProblem(ClusterMetadata metadata, String groupName, IndexMetadata source) {
        try {
            previewSuccessor(
                    metadata, Request.ofPolicy(groupName, new RolloverConditions(List.of())), source, _ -> true);
            return null;
        } catch (StoreException failure) {
            return failure.getReason();
        }
    }

    private static String previewSuccessor(
            ClusterMetadata metadata, Request request, IndexMetadata source, Predicate<String> isAllowed) {
        // This plan is never committed, so its dates do not matter.
        return planSuccessor(
                new IndexPlanner(metadata, IndexDefinition.EMPTY, () -> new ClockSample(0, 0, true, System.nanoTime())),
                request,
                source,
                isAllowed);
    }

    /** Returns whether {@code index} names {@code alias} as its rollover alias, or a rollover of that has created it. */
    public static boolean hasRolloverAlias(IndexMetadata index, String alias) {
        return alias.equals(index.settings().getValues().get(LifecycleService.ROLLOVER_ALIAS_KEY))
                || isCreatedFor(index, alias);
    }

    /** Returns whether a rollover of {@code groupName} has created {@code index}. */
    static boolean isCreatedFor(IndexMetadata index, String groupName) {
        return index.settings().getValues().getOrDefault(REQUEST_KEY, "").startsWith(groupName + "/");
    }

    private static Optional<String> findSuccessor(ClusterMetadata metadata, Request request, IndexMetadata source) {
        return metadata.getIndices().stream()
                .filter(index -> isAdoptable(index, request, source) && hasCurrentTemplates(metadata, index, request))
                .map(IndexMetadata::name)
                .findFirst();
    }

    /** Returns whether {@code index} awaits its switch, and has the group, the name and any body that {@code request} asks for. */
    private static boolean isAdoptable(IndexMetadata index, Request request, IndexMetadata source) {
        String sourceId = index.settings().getValues().get(SOURCE_INDEX_ID_KEY);
        if (sourceId == null) {
            return false;
        }
        boolean hasSameSource = sourceId.equals(Long.toString(source.indexId()));
        String requestKey = index.settings().getValues().get(REQUEST_KEY);
        if (requestKey == null) {
            // Release 0.2.0 recorded no request, so only the name tells.
            return hasSameSource
                    && (IndexNames.getResourceName(index.name()).equals(request.groupName)
                            || index.name().equals(IndexNames.resolveDateMath(getProvidedName(request, source))));
        }
        return (hasSameSource || request.newIndexName != null)
                && (request.definition.isEmpty()
                        ? requestKey.startsWith(request.formatTargetKey())
                        : requestKey.startsWith(request.formatRequestKey()));
    }

    /** A pending successor belongs to no group, so it misses the updates that accompany a change of its templates. */
    private static boolean hasCurrentTemplates(ClusterMetadata metadata, IndexMetadata successor, Request request) {
        IndexDefinition templates = IndexPlanner.getTemplateDefinition(metadata, successor.name());
        Map<String, String> settings = successor.settings().getValues();
        String requestKey = settings.get(REQUEST_KEY);
        if (requestKey != null) {
            return requestKey.endsWith(computeDigest(templates));
        }
        // Release 0.2.0 recorded no digest.
        IndexDefinition expected = templates.withOverrides(request.definition);
        boolean hasAliases = expected.aliases().entrySet().stream().allMatch(alias -> {
            IndexGroup group = IndexGroup.ENTRIES.findValue(
                    metadata, IndexNames.resolveDateMath(alias.getKey().replace("{index}", successor.name())));
            IndexGroup.Member member = group == null ? null : group.findMember(successor.name());
            return member != null && member.toOptions().equals(alias.getValue());
        });
        Map<String, String> expectedSettings = new HashMap<>(expected.settings());
        if (!expectedSettings
                .getOrDefault(ReplicaExpansion.SETTING_KEY, "false")
                .equals("false")) {
            expectedSettings.remove(IndexSettings.NUMBER_OF_REPLICAS.key());
        }
        return hasAliases
                && settings.entrySet().containsAll(expectedSettings.entrySet())
                && Objects.equals(
                        settings.get(LifecyclePolicy.POLICY_NAME_KEY),
                        expected.settings().get(LifecyclePolicy.POLICY_NAME_KEY))
                && Mapping.parse(successor.getMappingJson())
                        .toJson()
                        .equals(expected.composeMapping().toJson());
    }

    private static String computeDigest(IndexDefinition definition) {
        return UUID.nameUUIDFromBytes(definition.toString().getBytes(UTF_8)).toString();
    }

    private static IndexDefinition defineSuccessor(Request request, IndexMetadata source, IndexDefinition templates) {
        return request.definition
                .withSetting(SOURCE_INDEX_ID_KEY, source.indexId())
                .withSetting(REQUEST_KEY, request.formatRequestKey() + computeDigest(templates));
    }

    private static String getProvidedName(Request request, IndexMetadata source) {
        return request.newIndexName != null
                ? request.newIndexName
                : IndexNames.incrementGeneration(
                        source.settings().getValues().getOrDefault(IndexPlanner.PROVIDED_NAME_KEY, source.name()));
    }

    private static String planSuccessor(
            IndexPlanner planner, Request request, IndexMetadata source, Predicate<String> isAllowed) {
        requireWriteIndex(planner, request.groupName, source);
        Optional<String> existing = findSuccessor(planner.getMetadata(), request, source);
        if (existing.isPresent()) {
            IndexResolver.checkAuthorization(
                    isAllowed, existing.get(), requireNonNullElse(request.newIndexName, request.groupName));
            return existing.get();
        }
        if (IndexGroup.isDataStream(planner.getMetadata(), request.groupName)) {
            if (request.newIndexName != null) {
                throw StoreException.ofIllegalArgument(
                        "the new index of data stream [" + request.groupName + "] cannot be named");
            }
            IndexDefinition templates = IndexPlanner.getDataStreamDefinition(planner.getMetadata(), request.groupName);
            return planner.createBackingIndex(request.groupName, defineSuccessor(request, source, templates));
        }
        String name = getProvidedName(request, source);
        while (request.newIndexName == null
                && isPendingSuccessor(
                        planner.getMetadata().findIndex(IndexNames.resolveDateMath(name)), request.groupName)) {
            name = IndexNames.incrementGeneration(name);
        }
        IndexDefinition templates =
                IndexPlanner.getTemplateDefinition(planner.getMetadata(), IndexNames.resolveDateMath(name));
        String successorName = planner.createIndex(name, defineSuccessor(request, source, templates), isAllowed);
        if (planner.getGroup(request.groupName).findMember(successorName) != null) {
            throw StoreException.ofIllegalArgument("rollover alias [" + request.groupName
                    + "] must not be among the [aliases] of the new index or its template");
        }
        return successorName;
    }

    private static boolean isPendingSuccessor(@Nullable IndexMetadata index, String groupName) {
        return index != null
                && (isCreatedFor(index, groupName)
                        || !index.settings().getValues().containsKey(REQUEST_KEY))
                && index.settings().getValues().containsKey(SOURCE_INDEX_ID_KEY);
    }

    private static IndexGroup requireWriteIndex(IndexPlanner planner, String groupName, IndexMetadata source) {
        IndexGroup group = planner.getGroup(groupName);
        if (!group.hasWriteIndex(source.name()) || planner.getMetadata().findIndex(source.indexId()) == null) {
            throw new WriteIndexChangedException();
        }
        return group;
    }

    private static void planSwitch(IndexPlanner planner, Request request, IndexMetadata source, String successorName) {
        String groupName = request.groupName;
        IndexGroup group = requireWriteIndex(planner, groupName, source);
        IndexMetadata successor = planner.getMetadata().findIndex(successorName);
        // A named successor cannot be replaced, and this request has found its templates current.
        if (successor == null
                || !isAdoptable(successor, request, source)
                || (request.newIndexName == null && !hasCurrentTemplates(planner.getMetadata(), successor, request))) {
            throw new WriteIndexChangedException();
        }
        if (group.isDataStream()) {
            planner.appendBackingIndex(groupName, successorName);
            DataStreamLifecycle.planRollover(planner, source, successor);
        } else {
            planner.rollOverAlias(groupName, successorName);
        }
        planner.addChange(new MetadataChange.UpdateSettings(
                successor.indexId(),
                planner.createDateSettings(LifecyclePolicy.START_DATE),
                List.of(SOURCE_INDEX_ID_KEY)));
        Map<String, String> rolloverDate = planner.createDateSettings(LifecyclePolicy.ROLLOVER_DATE);
        planner.addChange(new MetadataChange.UpdateSettings(source.indexId(), rolloverDate, List.of()));
    }
}
