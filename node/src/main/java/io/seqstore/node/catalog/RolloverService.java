package io.seqstore.node.catalog;

import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.admin.AdminService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the write index of an alias or data stream in two transactions: the first creates the successor, and the second
 * switches to it once its shards accept writes. Ingest therefore never waits for shard allocation. A successor left by an
 * interrupted rollover is adopted by the next one.
 */
public final class RolloverService {
    /** Set on a successor to the id of the index that it replaces. */
    public static final String SOURCE_INDEX_ID_KEY = "index.lifecycle.rollover_source_id";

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
            Duration timeout) {}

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
        while (true) {
            try {
                return attemptRollover(request, isAllowed);
            } catch (WriteIndexChangedException changed) {
                LOGGER.debug("the write index of [{}] changed during its rollover", request.groupName);
            }
        }
    }

    private Result attemptRollover(Request request, Predicate<String> isAllowed) {
        ClusterMetadata metadata =
                catalog.getMetadataAccess().fetchConfirmedMetadata().join();
        IndexMetadata source = Catalog.findWriteIndex(metadata, request.groupName, isAllowed);
        if (source == null || source.name().equals(request.groupName)) {
            throw StoreException.ofIllegalArgument(
                    "rollover target [" + request.groupName + "] is not an alias or data stream");
        }
        String plannedName = planSuccessor(
                new IndexPlanner(metadata, IndexDefinition.EMPTY, FaultPoints::getWallClockMillis), request, source);
        IndexResolver.checkAuthorization(
                isAllowed, plannedName, requireNonNullElse(request.newIndexName, request.groupName));
        request.definition.aliases().keySet().forEach(alias -> IndexResolver.checkAuthorization(isAllowed, alias));
        RolloverConditions.Evaluation evaluation = request.conditions.evaluateIndex(
                FaultPoints.getWallClockMillis() - source.creationTimeMillis(),
                admin.getCopyStatistics(List.of(source)).join());
        if (request.isDryRun || !evaluation.isSatisfied()) {
            return new Result(source.name(), plannedName, false, evaluation.results());
        }
        String successorName = findSuccessor(
                        catalog.commitPlan(planner -> planSuccessor(planner, request, source)), source)
                .orElseThrow(WriteIndexChangedException::new);
        if (!catalog.waitForActiveShards(successorName, 1, request.timeout)) {
            throw StoreException.ofUnavailableShard(
                    "the shards of index [" + successorName + "] did not start within timeout="
                            + request.timeout.toMillis() + "ms; [" + source.name() + "] is still the write index");
        }
        catalog.commitPlan(
                planner -> planSwitch(planner, request.groupName, source, successorName), request.acceptsDataLoss);
        return new Result(source.name(), successorName, true, evaluation.results());
    }

    private static Optional<String> findSuccessor(ClusterMetadata metadata, IndexMetadata source) {
        String sourceId = Long.toString(source.indexId());
        return metadata.getIndices().stream()
                .filter(index -> sourceId.equals(index.settings().getValues().get(SOURCE_INDEX_ID_KEY)))
                .map(IndexMetadata::name)
                .findAny();
    }

    private static String planSuccessor(IndexPlanner planner, Request request, IndexMetadata source) {
        requireWriteIndex(planner, request.groupName, source);
        Optional<String> existing = findSuccessor(planner.getMetadata(), source);
        if (existing.isPresent()) {
            return existing.get();
        }
        IndexDefinition definition = request.definition.withSetting(SOURCE_INDEX_ID_KEY, source.indexId());
        if (IndexGroup.isDataStream(planner.getMetadata(), request.groupName)) {
            if (request.newIndexName != null) {
                throw StoreException.ofIllegalArgument(
                        "the new index of data stream [" + request.groupName + "] cannot be named");
            }
            return planner.createBackingIndex(request.groupName, definition);
        }
        String name = request.newIndexName != null
                ? request.newIndexName
                : IndexNames.incrementGeneration(
                        source.settings().getValues().getOrDefault(IndexPlanner.PROVIDED_NAME_KEY, source.name()));
        String successorName = planner.createIndex(name, definition);
        if (planner.getGroup(request.groupName).findMember(successorName) != null) {
            throw StoreException.ofIllegalArgument("rollover alias [" + request.groupName
                    + "] must not be among the [aliases] of the new index or its template");
        }
        return successorName;
    }

    private static IndexGroup requireWriteIndex(IndexPlanner planner, String groupName, IndexMetadata source) {
        IndexGroup group = planner.getGroup(groupName);
        if (!group.hasWriteIndex(source.name()) || planner.getMetadata().findIndex(source.indexId()) == null) {
            throw new WriteIndexChangedException();
        }
        return group;
    }

    private static void planSwitch(IndexPlanner planner, String groupName, IndexMetadata source, String successorName) {

        IndexGroup group = requireWriteIndex(planner, groupName, source);
        if (group.isDataStream()) {
            planner.appendBackingIndex(groupName, successorName);
            ClusterMetadata metadata = planner.getMetadata();
            planner.addChange(DataStreamLifecycle.createChange(
                    metadata.getIndex(successorName),
                    metadata.getIndex(source.indexId()).settings().getValues()));
            planner.addChange(DataStreamLifecycle.createChange(source, Map.of()));
        } else {
            planner.rollOverAlias(groupName, successorName);
        }
        long successorId = planner.getMetadata().getIndex(successorName).indexId();
        planner.addChange(new MetadataChange.UpdateSettings(successorId, Map.of(), List.of(SOURCE_INDEX_ID_KEY)));
        Map<String, String> rolloverDate =
                Map.of(LifecyclePolicy.ROLLOVER_DATE.key(), Long.toString(planner.getLatestClockMillis()));
        planner.addChange(new MetadataChange.UpdateSettings(source.indexId(), rolloverDate, List.of()));
    }
}
