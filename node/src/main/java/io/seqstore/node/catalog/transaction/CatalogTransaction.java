package io.seqstore.node.catalog.transaction;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.state.ShardShare;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.replication.primary.AliasFence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One serializable change of the catalog. A plan may read any index, alias, template, policy or credential, so it commits only
 * if no other catalog transaction has committed since, and is otherwise made again. A transaction that keeps losing joins a
 * queue in the metadata, for which all later ones wait. Only progress depends on that queue.
 *
 * <p>Two kinds of transaction commute with each other, so the controller commits any number of them in one log entry: a
 * creation, and a change of one data stream. The latter may write only that stream and its indices, and may read of other
 * streams and indices only what it has conditions on. It rewrites the stream's entry, which orders the changes of one stream.
 * The steps of an alias's rollover count as such changes if they touch no other alias, and need no confirmation by primaries.
 */
public final class CatalogTransaction {
    private static final EntryType<Boolean> LOCKS = new EntryType<>("catalog_lock", Boolean.class);
    /** Rewritten by every transaction that does not commute. Release 0.2.0 rewrites it for group changes and deletions. */
    private static final String CHANGE_LOCK = "index_groups";

    /** Rewritten by every transaction that commutes. */
    private static final String CREATION_LOCK = "index_creations";
    /** The queue, in the order of entry versions. A name is {@code PROCESS/TRANSACTION}. */
    private static final String WAITER_KIND = "catalog_waiter";

    private static final int UNQUEUED_ATTEMPT_COUNT = 3;
    /** After this time at the head of the queue, a waiter's process is taken for crashed, and loses all its waiters. */
    private static final Duration WAITER_TIMEOUT = Duration.ofSeconds(3);

    /** Keeps a removal within the size of a transaction. */
    private static final int MAX_REMOVED_WAITERS = 2_000;

    private static final Duration CONFLICT_RETRY_TIMEOUT = Duration.ofSeconds(30);

    private final ControllerClient controller;
    private final Function<ClusterMetadata, List<MetadataChange>> planner;
    private final @Nullable String groupName;
    private final String waiterName;

    /**
     * @param processId the same for all transactions that one crash, pause or partition stops
     * @param groupName if it names a data stream, the plan is a change of only that stream; if an alias, a step of its rollover
     */
    CatalogTransaction(
            ControllerClient controller,
            UUID processId,
            @Nullable String groupName,
            Function<ClusterMetadata, List<MetadataChange>> planner) {
        this.controller = controller;
        this.groupName = groupName;
        this.planner = planner;
        waiterName = processId + "/" + UUID.randomUUID();
    }

    /** Returns metadata that has the changes. Never throws status 409, which a writer takes for "already stored". Blocks. */
    ClusterMetadata commitChanges() {
        for (int attempt = 0; attempt < UNQUEUED_ATTEMPT_COUNT; attempt++) {
            ClusterMetadata committed = attemptCommit(waitForPredecessors());
            if (committed != null) {
                return committed;
            }
        }
        try {
            return commitAsWaiter();
        } finally {
            var _ = removeWaiters(Stream.of(waiterName));
        }
    }

    private ClusterMetadata commitAsWaiter() {
        long remainingNanos = CONFLICT_RETRY_TIMEOUT.toNanos();
        while (remainingNanos > 0) {
            if (controller.getMetadata().findEntry(WAITER_KIND, waiterName) == null) {
                controller
                        .executeTransaction(List.of(
                                new MetadataChange.PutEntry(WAITER_KIND, waiterName, "{}", MetadataEntry.ANY_VERSION)))
                        .join();
            }
            ClusterMetadata metadata = waitForPredecessors();
            long startNanos = System.nanoTime();
            ClusterMetadata committed = attemptCommit(metadata);
            if (committed != null) {
                return committed;
            }
            remainingNanos -= System.nanoTime() - startNanos;
        }
        throw new StoreException(
                503,
                "process_cluster_event_timeout_exception",
                "a metadata change conflicted with others for " + CONFLICT_RETRY_TIMEOUT.toSeconds() + "s; retry");
    }

    /** Returns confirmed metadata, once the waiters that are now ahead of this transaction have left the queue. */
    private ClusterMetadata waitForPredecessors() {
        List<MetadataEntry> predecessors = controller.fetchLatestMetadata().join().getEntries(WAITER_KIND).stream()
                .sorted(Comparator.comparingLong(MetadataEntry::version))
                .takeWhile(waiter -> !waiter.name().equals(waiterName))
                .toList();
        for (MetadataEntry waiter : predecessors) {
            // With another version, the waiter has joined the queue again, at its tail.
            controller
                    .waitForMetadata(
                            metadata -> !waiter.equals(metadata.findEntry(WAITER_KIND, waiter.name())), WAITER_TIMEOUT)
                    .exceptionallyCompose(_ -> removeWaitersOfProcess(waiter))
                    .join();
        }
        return controller.getMetadata();
    }

    private CompletableFuture<ClusterMetadata> removeWaitersOfProcess(MetadataEntry waiter) {
        String processId = waiter.name().split("/", 2)[0];
        return removeWaiters(Stream.concat(Stream.of(waiter), controller.getMetadata().getEntries(WAITER_KIND).stream())
                .map(MetadataEntry::name)
                .filter(name -> name.startsWith(processId))
                .distinct()
                .limit(MAX_REMOVED_WAITERS));
    }

    private CompletableFuture<ClusterMetadata> removeWaiters(Stream<String> names) {
        return controller.executeTransaction(names.<MetadataChange>map(
                        name -> new MetadataChange.DeleteEntry(WAITER_KIND, name, MetadataEntry.ANY_VERSION))
                .toList());
    }

    /** Returns null after a conflict. */
    private @Nullable ClusterMetadata attemptCommit(ClusterMetadata metadata) {
        if (CommitGuard.CURRENT.isBound()) {
            CommitGuard.CURRENT.get().requireValid(metadata);
        }
        List<MetadataChange> planned = planner.apply(metadata);
        if (planned.isEmpty()) {
            return metadata;
        }
        CatalogLevels.requireFeatureLevel(metadata, planned);
        // The locks come first, so that an outdated plan fails with a conflict, and not with an error of its changes.
        List<MetadataChange> changes = new ArrayList<>(createLockChanges(metadata, groupName, planned));
        changes.addAll(planned);
        Predicate<String> isTenantIndex =
                CommitGuard.CURRENT.isBound() ? CommitGuard.CURRENT.get().findTenantIndices() : null;
        if (isTenantIndex != null) {
            changes.addAll(ShardShare.planConditions(metadata, planned, isTenantIndex));
        }
        try {
            return controller.executeTransaction(changes).join();
        } catch (CompletionException failure) {
            // The planner reports an existing index itself, unless that outcome is acceptable to it.
            String type = StoreException.from(failure).getType();
            if (!type.equals(MetadataChange.CONFLICT_TYPE) && !type.equals(IndexPlanner.ALREADY_EXISTS_TYPE)) {
                throw failure;
            }
            if (controller.fetchLatestMetadata().join().getVersion() == metadata.getVersion()) {
                // The plan conflicts with itself.
                throw new StoreException(400, type, StoreException.from(failure).getReason(), failure);
            }
            return null;
        }
    }

    /** Returns the changes that make {@code planned} fail if a transaction that it does not commute with has followed {@code metadata}. */
    public static List<MetadataChange> createLockChanges(
            ClusterMetadata metadata, @Nullable String groupName, List<MetadataChange> planned) {
        List<MetadataChange> changes = new ArrayList<>(List.of(
                LOCKS.createCondition(metadata, CHANGE_LOCK),
                new MetadataChange.PutEntry(LOCKS.getKind(), CREATION_LOCK, "true", MetadataEntry.ANY_VERSION)));
        MetadataEntry group = groupName == null ? null : metadata.findEntry(IndexGroup.ENTRIES.getKind(), groupName);
        if (group != null
                && (IndexGroup.isDataStream(metadata, group.name())
                        || planned.stream().allMatch(change -> commutesWithOtherAliases(change, group.key())))) {
            changes.add(
                    planned.stream().anyMatch(change -> writesEntry(change, group.key()))
                            ? IndexGroup.ENTRIES.createCondition(metadata, group.name())
                            : new MetadataChange.PutEntry(
                                    group.key().kind(), group.name(), group.json(), group.version()));
            return changes;
        }
        // A creation has conditions on the names that it takes.
        return planned.stream().allMatch(CatalogTransaction::isPartOfCreation)
                        && planned.stream().anyMatch(MetadataChange.CreateIndex.class::isInstance)
                ? changes
                : List.of(
                        LOCKS.createCondition(metadata, CREATION_LOCK),
                        LOCKS.createChange(metadata, CHANGE_LOCK, true));
    }

    /** Aliases can share an index. Of concurrent increments of its epoch, only those from 0 cannot lower it, and only
     * those of rollovers that keep the index in the alias cannot hide a move. */
    private static boolean commutesWithOtherAliases(MetadataChange change, EntryKey aliasKey) {
        return switch (change) {
            case MetadataChange.UpdateSettings update ->
                !update.values().containsKey(AliasFence.EPOCH.key())
                        || "1".equals(update.values().get(AliasFence.ROLLOVER_EPOCH_KEY));
            case MetadataChange.CreateIndex _, MetadataChange.RequireEntry _, MetadataChange.RequireIndexAbsent _ ->
                true;
            default -> writesEntry(change, aliasKey);
        };
    }

    private static boolean writesEntry(MetadataChange change, EntryKey key) {
        return change instanceof MetadataChange.PutEntry put && key.equals(new EntryKey(put.kind(), put.name()));
    }

    private static boolean isPartOfCreation(MetadataChange change) {
        return switch (change) {
            // A rollover has also read that no other successor exists.
            case MetadataChange.CreateIndex create ->
                !create.settings().containsKey(IndexSettings.ROLLOVER_SOURCE_ID_KEY);
            case MetadataChange.PutEntry put ->
                put.kind().equals(IndexGroup.ENTRIES.getKind()) && put.expectedVersion() == MetadataEntry.ABSENT;
            case MetadataChange.RequireEntry _, MetadataChange.RequireIndexAbsent _ -> true;
            default -> false;
        };
    }
}
