package io.seqstore.node.catalog;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.catalog.name.AliasFilters;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.name.ResolutionCache;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.catalog.transaction.ClockSample;
import io.seqstore.node.catalog.transaction.CommitGuard;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.peer.Peers;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resolves names to indices against current metadata, and creates missing write targets. Thread-safe. */
public final class Catalog {
    private static final long PARTIAL_SEARCH_CONFIRMATION_TIMEOUT_MILLIS = 500;

    private final MetadataAccess metadataAccess;
    private final AliasMoves aliasMoves;
    private final DeletionFence deletionFence;
    private final ResolutionCache resolutionCache = new ResolutionCache();
    private final Map<Creation, CompletableFuture<ClusterMetadata>> pendingCreations = new ConcurrentHashMap<>();

    private record Creation(String name, CommitGuard guard) {}

    /**
     * Indices, with the metadata version in which they were resolved.
     *
     * @param isUnconfirmed whether the expression may select other indices in the controllers' metadata
     */
    public record ResolvedIndices(
            ClusterMetadata metadata,
            List<IndexMetadata> indices,
            AliasFilters filters,
            boolean isUnconfirmed,
            boolean hasRestoringIndex) {
        public ResolvedIndices(
                ClusterMetadata metadata, List<IndexMetadata> indices, AliasFilters filters, boolean isUnconfirmed) {
            this(metadata, indices, filters, isUnconfirmed, RestoreBlock.hasRestoringIndex(indices));
        }
    }

    public Catalog(Settings settings, ControllerClient controller, Peers peers) {
        metadataAccess = new MetadataAccess(settings.get(NodeSettings.CLUSTER_CONTROLLERS), controller, peers);
        aliasMoves = new AliasMoves(metadataAccess);
        deletionFence = new DeletionFence(metadataAccess);
        controller.addListener(resolutionCache::observeMetadata);
    }

    /** Returns the index settings whose default in this cluster differs from that in {@link IndexSettings}. Blocks. */
    public Map<String, String> getDefaultSettings() {
        return getDefaults(metadataAccess.getMetadata()).settings();
    }

    /** Other nodes can join a node that has no {@code cluster.controllers}. */
    private IndexDefinition getDefaults(ClusterMetadata metadata) {
        long dataNodeCount = metadata.getNodes().stream()
                .filter(node -> node.descriptor().hasDataRole())
                .count();
        return dataNodeCount <= 1 && metadataAccess.isClusterUnconfigured()
                ? IndexDefinition.EMPTY.withSetting(IndexSettings.NUMBER_OF_REPLICAS.key(), 0)
                : IndexDefinition.EMPTY;
    }

    public MetadataAccess getMetadataAccess() {
        return metadataAccess;
    }

    /**
     * Resolves an expression as {@link IndexResolver} does. Stale metadata would omit new indices from a pattern, alias or
     * data stream, or report one as missing, so only the name of a known index is resolved without the controller.
     *
     * @param isQuorumRequired false to accept, without a quorum, a result that is marked as unconfirmed
     * @param executor resolves the expression if the metadata arrives later, because that can take long
     */
    public CompletableFuture<ResolvedIndices> resolveIndices(
            @Nullable String expression,
            IndexOptions options,
            Predicate<String> isAllowed,
            boolean isQuorumRequired,
            Executor executor) {
        ClusterMetadata local = metadataAccess.getMetadata();
        boolean isKnownIndex = expression != null && local.findIndex(expression) != null;
        Function<ClusterMetadata, ResolvedIndices> resolver = metadata -> isKnownIndex
                ? new IndexResolver(metadata, options, isAllowed).resolveExpression(expression)
                : resolutionCache.resolveExpression(new IndexResolver(metadata, options, isAllowed), expression);
        CompletableFuture<ClusterMetadata> current =
                isKnownIndex ? CompletableFuture.completedFuture(local) : metadataAccess.fetchConfirmedMetadata();
        CompletableFuture<ResolvedIndices> confirmed =
                current.thenApplyAsync(resolver, current.isDone() ? Runnable::run : executor);
        if (isQuorumRequired) {
            return confirmed;
        }
        return current.copy()
                .orTimeout(PARTIAL_SEARCH_CONFIRMATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(_ -> confirmed)
                .exceptionallyAsync(
                        _ -> resolveUnconfirmedIndices(expression, options, isAllowed)
                                .map(CompletableFuture::completedFuture)
                                .orElse(confirmed),
                        executor)
                .thenCompose(Function.identity());
    }

    /** Resolves an expression in the local metadata, which may be stale. */
    public ResolvedIndices resolveLocalIndices(
            @Nullable String expression, IndexOptions options, Predicate<String> isAllowed) {
        return resolutionCache.resolveExpression(
                new IndexResolver(resolutionCache.getMetadata(), options, isAllowed), expression);
    }

    /**
     * Resolves {@code expression} in the local metadata, if that can only omit indices. A stale alias could select an index that
     * has lost it or apply an old filter, and a missing name could exist.
     */
    private Optional<ResolvedIndices> resolveUnconfirmedIndices(
            @Nullable String expression, IndexOptions options, Predicate<String> isAllowed) {
        ClusterMetadata local = metadataAccess.getMetadata();
        IndexResolver resolver = new IndexResolver(local, options, isAllowed);
        try {
            ResolvedIndices resolved = resolver.resolveExpression(expression);
            Set<String> directNames = new HashSet<>();
            for (String name : resolver.resolveNames(expression)) {
                IndexGroup group = IndexGroup.ENTRIES.findValue(local, name);
                if (group == null || group.isDataStream()) {
                    directNames.addAll(group == null ? List.of(name) : group.listIndexNames());
                }
            }
            return local.getVersion() > 0
                            && resolved.indices.stream().allMatch(index -> directNames.contains(index.name()))
                    ? Optional.of(
                            new ResolvedIndices(local, resolved.indices, resolved.filters, /* isUnconfirmed= */ true))
                    : Optional.empty();
        } catch (StoreException _) {
            return Optional.empty();
        }
    }

    /** Returns the index that receives the writes to an index, alias or data stream, or null if the name is unused. */
    public static @Nullable IndexMetadata findWriteIndex(ClusterMetadata metadata, String name) {
        IndexMetadata index = metadata.findIndex(name);
        IndexGroup group = index != null ? null : IndexGroup.ENTRIES.findValue(metadata, name);
        return group == null
                ? index
                : metadata.getIndex(group.requireWriteMember(name).indexName());
    }

    /** As {@link #findWriteIndex(ClusterMetadata, String)}, but first throws a 403 that names only {@code name}. */
    public static @Nullable IndexMetadata findWriteIndex(
            ClusterMetadata metadata, String name, Predicate<String> isAllowed) {
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        IndexGroup.Member member = group == null ? null : group.findWriteMember();
        IndexResolver.checkAuthorization(isAllowed, member == null ? name : member.indexName(), name);
        return findWriteIndex(metadata, name);
    }

    /** Returns {@code metadata} once no index that has lost the alias {@code name}, by a move or by its deletion, accepts writes through it. */
    public CompletableFuture<ClusterMetadata> confirmAliasMove(ClusterMetadata metadata, String name) {
        return aliasMoves
                .confirmMove(metadata, name)
                .thenCompose(_ -> deletionFence.confirmName(name))
                .thenApply(_ -> metadata);
    }

    /** Creates an index or data stream, as the templates say, unless the name is in use. Concurrent calls with equal arguments share one attempt. */
    public CompletableFuture<ClusterMetadata> createWriteTarget(String name, CommitGuard guard) {
        Consumer<IndexPlanner> creation = planner -> {
            if (IndexNames.isInUse(planner.getMetadata(), name)) {
                return;
            }
            requireWritableDisk(planner.getMetadata(), name);
            if (Templates.matchTemplates(planner.getMetadata(), name).target() == Templates.Target.INDEX) {
                // The caller has resolved and authorized the name, so it must not be resolved again.
                IndexNames.validateName(name, false);
                planner.createIndex(name, IndexDefinition.EMPTY, _ -> true);
            } else {
                planner.createDataStream(name);
            }
        };
        Creation key = new Creation(name, guard);
        CompletableFuture<ClusterMetadata> pending = pendingCreations.computeIfAbsent(
                key,
                _ -> CompletableFuture.supplyAsync(
                        () -> ScopedValue.where(CommitGuard.CURRENT, guard).call(() -> commitPlan(creation)),
                        Thread::startVirtualThread));
        return pending.whenComplete((metadata, failure) -> pendingCreations.remove(key, pending));
    }

    /** The write would be refused anyway, and the index would take the space that the controllers keep for deletions. */
    private static void requireWritableDisk(ClusterMetadata metadata, String name) {
        List<DiskState> states = metadata.getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole())
                .map(NodeMetadata::diskState)
                .toList();
        if (!states.isEmpty()
                && states.stream().allMatch(state -> state == DiskState.AT_FLOOD_STAGE || state == DiskState.FAILED)) {
            throw new StoreException(
                    429,
                    "cluster_block_exception",
                    "[" + name + "] is not created, because the disk of every data node is at its flood-stage watermark"
                            + " or has failed; delete indices or add nodes");
        }
    }

    /** Throws what {@link #commitPlan} would before it commits. Blocks. */
    public void checkPlan(Consumer<IndexPlanner> plan) {
        ClusterMetadata metadata = metadataAccess.fetchConfirmedMetadata().join();
        ClockSample clocks = metadataAccess.sampleClocks();
        IndexPlanner planner = new IndexPlanner(metadata, getDefaults(metadata), () -> clocks);
        plan.accept(planner);
        planner.buildTransaction();
    }

    /** Commits what {@code plan} adds to a planner. It runs again after a conflict. Blocks. */
    public ClusterMetadata commitPlan(Consumer<IndexPlanner> plan) {
        return commitPlan(plan, /* acceptsDataLoss= */ false);
    }

    /** With {@code acceptsDataLoss}, deletes an index or moves an alias even if copies that do not answer may still accept writes */
    public ClusterMetadata commitPlan(Consumer<IndexPlanner> plan, boolean acceptsDataLoss) {
        return commitGroupPlan(null, acceptsDataLoss, plan);
    }

    /** As {@link #commitPlan}. See {@link io.seqstore.node.catalog.transaction.CatalogTransaction} for what a plan with a {@code groupName} may read and write. */
    public ClusterMetadata commitGroupPlan(
            @Nullable String groupName, boolean acceptsDataLoss, Consumer<IndexPlanner> plan) {
        Set<String> changedNames = new HashSet<>();
        DeletionFence.Request deletions = deletionFence.new Request();
        // A sample can wait for a silent peer, so all attempts share one.
        AtomicReference<ClockSample> clocks = new AtomicReference<>();
        Supplier<ClockSample> clockSampler =
                () -> clocks.updateAndGet(sample -> sample != null ? sample : metadataAccess.sampleClocks());
        ClusterMetadata committed = metadataAccess.commitChanges(groupName, metadata -> {
            IndexPlanner planner = new IndexPlanner(metadata, getDefaults(metadata), clockSampler);
            plan.accept(planner);
            List<MetadataChange> changes = planner.buildTransaction();
            Map<String, AliasMoves.Move> moves = planner.listAliasMoves();
            changedNames.addAll(moves.keySet());
            changes.addAll(aliasMoves.prepareMoves(metadata, moves, acceptsDataLoss));
            changes.addAll(deletions.prepareChanges(planner, acceptsDataLoss));
            return changes;
        });
        deletions.completeDeletions();
        aliasMoves.completeMoves(committed, changedNames);
        return committed;
    }

    /** Blocks until every shard of the index accepts writes and has {@code minimumCopies} started copies, or all of them. */
    public boolean waitForActiveShards(String indexName, int minimumCopies, Duration timeout) {
        return metadataAccess
                .waitUntil(
                        metadata -> {
                            IndexMetadata index = metadata.findIndex(indexName);
                            return index == null
                                    || metadata.getShards(index).stream()
                                            .map(shard -> ClusterHealth.ofShard(metadata, shard))
                                            .allMatch(health -> health.status() == ClusterHealth.Status.GREEN
                                                    || (health.status() == ClusterHealth.Status.YELLOW
                                                            && health.activeShards() >= minimumCopies));
                        },
                        timeout)
                .isPresent();
    }
}
