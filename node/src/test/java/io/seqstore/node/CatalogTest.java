package io.seqstore.node;

import static io.seqstore.node.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.WriteBlocks;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.LifecycleService;
import io.seqstore.node.catalog.lifecycle.RepositoryReader;
import io.seqstore.node.catalog.lifecycle.RolloverConditions;
import io.seqstore.node.catalog.lifecycle.RolloverService;
import io.seqstore.node.catalog.lifecycle.SnapshotEvidence;
import io.seqstore.node.catalog.name.AliasOptions;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.transport.MessageTypes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first node has the catalog. The test decides whether its peers confirm a metadata version, and with which clock. */
class CatalogTest {
    private static final AliasOptions PLAIN_ALIAS = new AliasOptions(null, null);
    private static final Semaphore PEER_REQUESTS = new Semaphore(0);

    private static InProcessCluster cluster;
    private static Node node;
    private static Catalog catalog;
    private static volatile Predicate<ClusterMetadata> isConfirmedByPeers;
    private static volatile long peerClockOffsetMillis;

    /** This peer confirms nothing, and {@link #PEER_REQUESTS} then counts only its requests. */
    private static volatile @Nullable Node unconfirmingPeer;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new InProcessCluster(directory, Map.of());
        node = cluster.getNodes().getFirst();
        catalog = new Catalog(
                node.getSettings().withValue("cluster.controllers", ""), node.getController(), node.getPeers());
        for (Node peer : cluster.getNodes().subList(1, 3)) {
            peer.getTransport().registerHandler(MessageTypes.WAIT_FOR_VERSION, message -> {
                ClusterMetadata metadata = node.getMetadata();
                message.respondWhenComplete(
                        isConfirmedByPeers.test(metadata) && !peer.equals(unconfirmingPeer)
                                ? CompletableFuture.completedFuture(new WireWriter()
                                        .writeVarLong(metadata.getVersion())
                                        .writeLong(System.currentTimeMillis() + peerClockOffsetMillis))
                                : CompletableFuture.failedFuture(StoreException.ofUnavailableShard("no confirmation")));
                if (unconfirmingPeer == null || peer.equals(unconfirmingPeer)) {
                    PEER_REQUESTS.release();
                }
            });
        }
    }

    @AfterAll
    static void closeCluster() {
        cluster.close();
    }

    @BeforeEach
    void resetPeers() {
        isConfirmedByPeers = _ -> true;
        peerClockOffsetMillis = 0;
        unconfirmingPeer = null;
    }

    @Test
    void givesReplicasOnceNodesHaveJoinedAnUnconfiguredNode() {
        ClusterMetadata committed = catalog.commitPlan(planner -> planner.createDataStream("logs-joined-default"));

        assertThat(Catalog.findWriteIndex(committed, "logs-joined-default")
                        .settings()
                        .getReplicaCount())
                .isEqualTo(2);
    }

    @Test
    void commitsSlowPlanAmongContinuousChanges() {
        catalog.commitPlan(planner -> planner.createDataStream("logs-slow-old"));
        AtomicBoolean isFinished = new AtomicBoolean();
        createIndex("contended", Map.of());
        CompletableFuture<?> competitor = CompletableFuture.runAsync(
                () -> {
                    while (!isFinished.get()) {
                        catalog.commitPlan(planner -> planner.addAlias("contended-alias", "contended", PLAIN_ALIAS));
                    }
                },
                Thread::startVirtualThread);
        try {
            ClusterMetadata committed = catalog.commitPlan(planner -> {
                long version = planner.getMetadata().getVersion();
                catalog.getMetadataAccess().waitUntil(next -> next.getVersion() > version + 5, Duration.ofMillis(500));
                planner.deleteDataStream("logs-slow-old");
                planner.createDataStream("logs-slow-new");
            });

            assertThat(Catalog.findWriteIndex(committed, "logs-slow-new")).isNotNull();
        } finally {
            isFinished.set(true);
            competitor.join();
        }
    }

    @Test
    void removesAllWaitersOfACrashedProcessAtOnce() {
        node.getController()
                .executeTransaction(IntStream.range(0, 200)
                        .<MetadataChange>mapToObj(number -> new MetadataChange.PutEntry(
                                "catalog_waiter", "crashed/" + number, "{}", MetadataEntry.ANY_VERSION))
                        .toList())
                .join();

        assertThat(CompletableFuture.supplyAsync(
                        () -> catalog.commitPlan(planner -> planner.createDataStream("logs-queued-default")),
                        Thread::startVirtualThread))
                .succeedsWithin(TIMEOUT);
    }

    @Test
    void namesItsWaitersAfterItsProcess() {
        createIndex("queued", Map.of());
        List<String> processIds = new ArrayList<>();
        for (String alias : List.of("queued-first", "queued-second")) {
            catalog.commitPlan(planner -> {
                planner.addAlias(alias, "queued", PLAIN_ALIAS);
                var waiters = planner.getMetadata().getEntries("catalog_waiter");
                waiters.forEach(waiter -> processIds.add(waiter.name().split("/", 2)[0]));
                if (waiters.isEmpty()) {
                    node.getController()
                            .executeTransaction(List.of(new MetadataChange.PutEntry(
                                    "catalog_lock", "index_groups", "true", MetadataEntry.ANY_VERSION)))
                            .join();
                }
            });
        }

        assertThat(processIds).hasSizeGreaterThan(1).containsOnly(processIds.getFirst());
    }

    @Test
    void keepsIndexWhosePolicyIsDetachedDuringItsDeletion() {
        IndexMetadata index = createIndex("detached", Map.of(LifecyclePolicy.POLICY_NAME_KEY, "detached"));
        MetadataChange detachment =
                new MetadataChange.UpdateSettings(index.indexId(), Map.of(), List.of(LifecyclePolicy.POLICY_NAME_KEY));

        ClusterMetadata committed = commitInterleaved(
                planner -> LifecyclePolicy.listUsers(planner.getMetadata(), "detached")
                        .forEach(_ -> planner.deleteIndex(index)),
                () -> catalog.getMetadataAccess().commitChanges(_ -> List.of(detachment)));

        assertThat(committed.findIndex("detached")).isNotNull();
    }

    @Test
    void keepsPolicyThatGetsAnIndexDuringItsDeletion() {
        putPolicy("adopted", "30d");

        ClusterMetadata committed = commitInterleaved(
                planner -> {
                    if (LifecyclePolicy.listUsers(planner.getMetadata(), "adopted")
                            .isEmpty()) {
                        planner.addChange(LifecyclePolicy.ENTRIES.createChange(planner.getMetadata(), "adopted", null));
                    }
                },
                () -> createIndex("adopter", Map.of(LifecyclePolicy.POLICY_NAME_KEY, "adopted")));

        assertThat(LifecyclePolicy.ENTRIES.findValue(committed, "adopted")).isNotNull();
    }

    @Test
    void refusesDeletionThatOnlyAFormerCopyConfirms() {
        IndexMetadata index = cluster.createIndex("shrunk", 6, 1);
        isConfirmedByPeers = _ -> false;

        assertUnavailable(() -> commitInterleaved(planner -> planner.deleteIndex(index), () -> {
            // As for a primary's request, no catalog transaction changes the in-sync sets.
            node.getController()
                    .executeTransaction(List.of(new MetadataChange.UpdateSettings(
                            index.indexId(), Map.of("number_of_replicas", "0"), List.of())))
                    .join();
            waitForSingleCopies(index);
        }));
        assertThat(node.getMetadata().findIndex("shrunk")).isNotNull();
    }

    @Test
    void reservesNameAndWriteAliasOfUnconfirmedDeletion() {
        IndexMetadata index = createIndex("reserved", Map.of());
        createIndex("reserved-v2", Map.of());
        catalog.commitPlan(planner -> planner.addAlias("reserved-alias", "reserved", PLAIN_ALIAS));
        isConfirmedByPeers = metadata -> metadata.findIndex(index.indexId()) != null;
        assertUnavailable(() -> catalog.commitPlan(planner -> planner.deleteIndex(index)));

        for (String name : List.of("reserved", "reserved-alias")) {
            assertUnavailable(() -> catalog.commitPlan(planner -> planner.addAlias(name, "reserved-v2", PLAIN_ALIAS)));
            assertUnavailable(() -> createIndex(name, Map.of()));
        }
        isConfirmedByPeers = _ -> true;
        catalog.commitPlan(planner -> planner.addAlias("reserved", "reserved-v2", PLAIN_ALIAS));
    }

    @Test
    void refusesWritesThroughAliasThatReplacesUnconfirmedDeletion() {
        IndexMetadata index = createIndex("swapped", Map.of());
        createIndex("swapped-v2", Map.of());
        isConfirmedByPeers = metadata -> metadata.findIndex(index.indexId()) != null;
        assertUnavailable(() -> catalog.commitPlan(planner -> {
            planner.deleteIndex(index);
            planner.addAlias("swapped", "swapped-v2", PLAIN_ALIAS);
        }));

        assertUnavailable(
                () -> catalog.confirmAliasMove(node.getMetadata(), "swapped").join());
        isConfirmedByPeers = _ -> true;
        catalog.commitPlan(planner -> planner.addAlias("swapped", "swapped-v2", PLAIN_ALIAS));
        catalog.confirmAliasMove(node.getMetadata(), "swapped").join();
    }

    @Test
    void deletesNoIndexByTheLocalClockAlone() throws InterruptedException {
        putPolicy("immediate", "0ms");
        cluster.createIndex("expired", 1);
        catalog.getMetadataAccess()
                .commitChanges(metadata -> List.of(new MetadataChange.UpdateSettings(
                        metadata.getIndex("expired").indexId(),
                        Map.of(LifecyclePolicy.POLICY_NAME_KEY, "immediate"),
                        List.of())));
        isConfirmedByPeers = _ -> false;
        PEER_REQUESTS.drainPermits();

        try (var _ = startLifecycleService()) {
            boolean hasPolled = PEER_REQUESTS.tryAcquire(20, 20, TimeUnit.SECONDS);
            assertThat(node.getMetadata().findIndex("expired")).isNotNull();
            assertThat(hasPolled).isTrue();

            isConfirmedByPeers = _ -> true;
            waitUntil(metadata -> metadata.findIndex("expired") == null);
        }
    }

    @Test
    void restartsAgeThatOnlyTheLocalClockStarted() {
        peerClockOffsetMillis = Duration.ofDays(40).toMillis();
        long creationMillis = System.currentTimeMillis() + peerClockOffsetMillis;
        isConfirmedByPeers = _ -> false;
        catalog.commitPlan(planner -> planner.createDataStream("logs-clock-behind"));
        isConfirmedByPeers = _ -> true;

        try (var _ = startLifecycleService()) {
            waitUntil(metadata -> Catalog.findWriteIndex(metadata, "logs-clock-behind")
                            .settings()
                            .get(LifecyclePolicy.START_DATE)
                    >= creationMillis);
        }
    }

    /** The other two nodes are a majority of the clocks, and the controllers regard all three as reachable. */
    @Test
    void startsNoAgeUntilEachPrimaryHasConfirmedTheMetadata() throws InterruptedException {
        putPolicy("retained", "1000d");
        IndexMetadata index = createIndex(
                "unconfirmed-age",
                Map.of(LifecyclePolicy.POLICY_NAME_KEY, "retained", LifecyclePolicy.UNCONFIRMED_DATE_KEY, "true"));
        Predicate<ClusterMetadata> hasStartedAge = metadata -> !metadata.getIndex(index.indexId())
                .settings()
                .getValues()
                .containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY);
        waitUntil(metadata -> metadata.getShards(index).stream().allMatch(shard -> shard.primaryNode() != null));
        unconfirmingPeer = cluster.getNodes().subList(1, 3).stream()
                .filter(peer -> node.getMetadata().getShards(index).stream()
                        .anyMatch(shard -> peer.getName().equals(shard.primaryNode())))
                .findFirst()
                .orElseThrow();
        PEER_REQUESTS.drainPermits();

        try (var _ = startLifecycleService()) {
            boolean hasPolled = PEER_REQUESTS.tryAcquire(10, 60, TimeUnit.SECONDS);
            assertThat(hasStartedAge.test(node.getMetadata()))
                    .as("the age has started")
                    .isFalse();
            assertThat(hasPolled).isTrue();

            unconfirmingPeer = null;
            waitUntil(hasStartedAge);
        }
    }

    /** Otherwise its age would start only when it gets a policy. */
    @Test
    void confirmsTheRolloverOfAnIndexWithoutAPolicy() {
        long indexId = createIndex("unmanaged", Map.of(LifecyclePolicy.UNCONFIRMED_DATE_KEY, "true"))
                .indexId();

        try (var _ = startLifecycleService()) {
            waitUntil(metadata -> !metadata.getIndex(indexId)
                    .settings()
                    .getValues()
                    .containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY));
        }
    }

    @Test
    void liftsTheFenceOfAnInterruptedDeletionIfTheSnapshotPolicyIsMissing() {
        String json =
                "{'policy':{'phases':{'delete':{'actions':{'wait_for_snapshot':{'policy':'missing'},'delete':{}}}}}}"
                        .replace('\'', '"');
        catalog.getMetadataAccess()
                .commitChanges(_ -> List.of(new MetadataChange.PutEntry(
                        LifecyclePolicy.ENTRIES.getKind(), "waiting", json, MetadataEntry.ANY_VERSION)));
        IndexMetadata index = createIndex(
                "fenced",
                Map.of(
                        LifecyclePolicy.POLICY_NAME_KEY,
                        "waiting",
                        LifecyclePolicy.START_DATE.key(),
                        "1",
                        IndexSettings.EXPIRY_FENCE_KEY,
                        "true"));
        assertThat(index.settings().isWriteBlocked()).isTrue();
        AtomicBoolean hasFailed = new AtomicBoolean();

        try (var _ = startLifecycleService(() -> {
            hasFailed.set(true);
            throw new StoreException(404, "resource_not_found_exception", "no such snapshot policy");
        })) {
            waitUntil(metadata -> !metadata.getIndex(index.indexId()).settings().isWriteBlocked());
        }

        assertThat(hasFailed).isTrue();
    }

    @Test
    void startsTheAgeOfAnIndexWithItsRollover() {
        String name = "logs-age-confirmed";
        long indexId = Catalog.findWriteIndex(catalog.commitPlan(planner -> planner.createDataStream(name)), name)
                .indexId();

        new RolloverService(catalog, node.getAdminService())
                .rollOverIndex(
                        new RolloverService.Request(
                                name,
                                null,
                                IndexDefinition.EMPTY,
                                new RolloverConditions(List.of()),
                                false,
                                false,
                                Duration.ofMinutes(1)),
                        _ -> true);

        waitUntil(metadata ->
                !metadata.getIndex(indexId).settings().getValues().containsKey(LifecyclePolicy.UNCONFIRMED_DATE_KEY));
    }

    @ParameterizedTest
    @CsvSource({"logs-age-behind, 40, 0, false", "logs-age-ahead, 0, -40, false", "logs-age-equal, 0, 0, true"})
    void measuresRolloverAgeFromTheLatestToTheEarliestClock(
            String name, int creationOffsetDays, int rolloverOffsetDays, boolean isExpected)
            throws InterruptedException {
        peerClockOffsetMillis = Duration.ofDays(creationOffsetDays).toMillis();
        catalog.commitPlan(planner -> planner.createDataStream(name));
        Thread.sleep(5);
        peerClockOffsetMillis = Duration.ofDays(rolloverOffsetDays).toMillis();

        assertThat(isOlderThanOneMillisecond(name)).isEqualTo(isExpected);
    }

    private static boolean isOlderThanOneMillisecond(String name) {
        var request = new RolloverService.Request(
                name,
                null,
                IndexDefinition.parse("rollover", null),
                RolloverConditions.parse(Json.MAPPER.createObjectNode().put("max_age", "1ms")),
                /* isDryRun= */ true,
                /* acceptsDataLoss= */ false,
                TIMEOUT);
        return new RolloverService(catalog, node.getAdminService())
                .rollOverIndex(request, _ -> true)
                .conditions()
                .containsValue(true);
    }

    @Test
    void reservesNameUntilEveryNodeOfAnInSyncSetIsRemoved() {
        String peerName = cluster.getNodes().getLast().getName();
        Map.of("partly-removed", peerName, "wholly-removed", "removed-2")
                .forEach((indexName, nodeName) -> catalog.getMetadataAccess()
                        .commitChanges(_ -> List.of(new MetadataChange.PutEntry(
                                "unconfirmed_deletion",
                                indexName,
                                Json.MAPPER
                                        .valueToTree(Map.of(
                                                "indexName",
                                                indexName,
                                                "nodeSets",
                                                List.of(List.of("removed-1", nodeName))))
                                        .toString(),
                                MetadataEntry.ABSENT))));
        isConfirmedByPeers = _ -> false;

        assertUnavailable(() -> createIndex("partly-removed", Map.of()));
        createIndex("wholly-removed", Map.of());
    }

    private static LifecycleService startLifecycleService() {
        return startLifecycleService(Optional::empty);
    }

    private static LifecycleService startLifecycleService(Supplier<Optional<SnapshotEvidence>> evidenceSupplier) {
        return new LifecycleService(
                node.getSettings().withValue(LifecycleService.POLL_INTERVAL.key(), "20ms"),
                catalog,
                new RolloverService(catalog, node.getAdminService()),
                (_, _) -> _ -> true,
                new WriteBlocks(catalog.getMetadataAccess(), node.getAdminService()),
                new RepositoryReader() {
                    @Override
                    public Optional<SnapshotEvidence> findEvidence(String policyName) {
                        return evidenceSupplier.get();
                    }

                    @Override
                    public List<String> identifyEvidenceSource(ClusterMetadata metadata, String policyName) {
                        return List.of();
                    }

                    @Override
                    public void verifyRepository(String repositoryName) {}
                });
    }

    /** Runs {@code concurrentChange} between the first run of {@code plan} and its commit. */
    private static ClusterMetadata commitInterleaved(Consumer<IndexPlanner> plan, Runnable concurrentChange) {
        AtomicBoolean hasRun = new AtomicBoolean();
        return catalog.commitPlan(plan.andThen(_ -> {
            if (!hasRun.getAndSet(true)) {
                concurrentChange.run();
            }
        }));
    }

    private static void putPolicy(String name, String minimumAge) {
        String json = "{'policy':{'phases':{'delete':{'min_age':'%s','actions':{'delete':{}}}}}}"
                .formatted(minimumAge)
                .replace('\'', '"');
        catalog.getMetadataAccess()
                .commitChanges(_ -> List.of(new MetadataChange.PutEntry(
                        LifecyclePolicy.ENTRIES.getKind(), name, json, MetadataEntry.ANY_VERSION)));
    }

    /** Creates an index without replicas, with enough shards that a peer has one. */
    private static IndexMetadata createIndex(String name, Map<String, String> settings) {
        Map<String, String> values = new HashMap<>(settings);
        values.putAll(Map.of("number_of_shards", "6", "number_of_replicas", "0"));
        IndexMetadata index = catalog.commitPlan(
                        planner -> planner.addChange(new MetadataChange.CreateIndex(name, values, "{}")))
                .getIndex(name);
        waitForSingleCopies(index);
        return index;
    }

    private static void waitForSingleCopies(IndexMetadata index) {
        waitUntil(metadata -> metadata.getShards(index).stream()
                .allMatch(shard -> shard.inSyncCopies().size() == 1));
    }

    private static void waitUntil(Predicate<ClusterMetadata> condition) {
        assertThat(catalog.getMetadataAccess().waitUntil(condition, TIMEOUT)).isPresent();
    }

    private static void assertUnavailable(ThrowingCallable request) {
        assertThatThrownBy(request)
                .satisfies(failure ->
                        assertThat(StoreException.from(failure).getStatus()).isEqualTo(503));
    }
}
