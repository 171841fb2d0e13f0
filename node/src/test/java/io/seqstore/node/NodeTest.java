package io.seqstore.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.CopyCounts;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.admin.OperationPage;
import io.seqstore.node.admin.ShardVerification;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.read.Document;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.transport.Disconnection;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTest {
    private static InProcessCluster cluster;
    private static Node node;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new InProcessCluster(directory, Map.of());
        node = cluster.getNodes().getFirst();
    }

    @AfterAll
    static void closeCluster() {
        cluster.close();
    }

    @Test
    void spreadsGeneratedIdsFromOneCoordinatorEvenly() throws InterruptedException {
        IndexMetadata index = cluster.createIndex("generated", 6);
        Map<ShardId, Integer> bulkCounts = new HashMap<>();
        Map<ShardId, Integer> slowCounts = new HashMap<>();
        for (int round = 0; round < 240; round++) {
            BulkWrite bulk = new BulkWrite();
            IntStream.range(0, 100)
                    .forEach(value -> addItem(bulk, index, WriteItem.GENERATED, createSource(value, 700)));
            long startMillis = ShardLoop.getMonotonicMillis();
            BulkResults results = executeBulk(node, bulk);
            long elapsedMillis = ShardLoop.getMonotonicMillis() - startMillis;

            assertThat(results.hasFailures()).isFalse();
            assertThat(results.getShardIds()).hasSize(1);
            ShardId shardId = results.getShardIds().iterator().next();
            bulkCounts.merge(shardId, 1, Integer::sum);
            // Consecutive responses above 100 ms start a backoff, in which the shard would lose its turns. This
            // outlasts it.
            int slowCount = elapsedMillis > 100 ? slowCounts.getOrDefault(shardId, 0) + 1 : 0;
            slowCounts.put(shardId, slowCount);
            Thread.sleep(slowCount > 1 ? Math.min(10_000, slowCount * elapsedMillis) + 1 : 0);
            assertSourceOnEveryCopy(index, results.getId(round % 100), createSource(round % 100, 700));
        }
        assertThat(bulkCounts.values())
                .hasSize(6)
                .allSatisfy(count -> assertThat(count).isBetween(34, 46));
    }

    @Test
    void givesEachMergedRequestItsOwnResult() {
        IndexMetadata index = cluster.createIndex("merged", 2);
        List<BulkResults> results = Futures.collectResults(
                        IntStream.range(0, 500).boxed().toList(), value -> {
                            BulkWrite bulk = new BulkWrite();
                            bulk.addFailure(StoreException.ofIllegalArgument("invalid " + value));
                            addItem(
                                    bulk,
                                    index,
                                    value % 2 == 0
                                            ? WriteItem.GENERATED
                                            : WriteItem.of(WriteAction.CREATE, "key-" + value, null),
                                    createSource(value, 10));
                            return node.getWriteService().executeBulk(bulk, InProcessCluster.TIMEOUT);
                        })
                .join();

        for (int value = 0; value < results.size(); value++) {
            assertThat(results.get(value).getFailure(0)).hasMessage("invalid " + value);
            assertSourceOnEveryCopy(index, results.get(value).getId(1), createSource(value, 10));
        }
    }

    @Test
    void reportsNoFailureOfAnotherClientInAMergedRequest() {
        IndexMetadata index = cluster.createIndex("conflicts", 1);
        List<BulkResults> results = Futures.collectResults(
                        IntStream.range(0, 500).boxed().toList(), value -> {
                            BulkWrite bulk = new BulkWrite();
                            addItem(bulk, index, WriteItem.of(WriteAction.CREATE, "key-" + value / 2, null), "{}");
                            return node.getWriteService().executeBulk(bulk, InProcessCluster.TIMEOUT);
                        })
                .join();

        assertThat(results)
                .filteredOn(BulkResults::hasFailures)
                .hasSize(250)
                .allMatch(result -> result.getFailure(0).getStatus() == 409);
    }

    @Test
    void keepsTheOrderOfABulkThatNeedsSeveralShardRequests() {
        IndexMetadata index = cluster.createIndex("ordered", 1);
        BulkWrite bulk = new BulkWrite();
        IntStream.range(0, 20_000)
                .forEach(value ->
                        addItem(bulk, index, WriteItem.of(WriteAction.INDEX, "key", null), createSource(value, 200)));

        BulkResults results = executeBulk(node, bulk);

        assertThat(IntStream.range(0, 20_000)).allMatch(itemIndex -> results.getVersion(itemIndex) == itemIndex + 1);
        assertSourceOnEveryCopy(index, "key", createSource(19_999, 200));
    }

    @Test
    void splitsUpdatesOfLargeDocumentsIntoBoundedBatches() {
        IndexMetadata index = cluster.createIndex("updated", 1);
        BulkWrite bulk = new BulkWrite();
        addItem(bulk, index, WriteItem.of(WriteAction.INDEX, "key", null), createSource(0, 1 << 20));
        IntStream.rangeClosed(1, 40)
                .forEach(value -> addItem(
                        bulk,
                        index,
                        WriteItem.of(WriteAction.UPDATE, "key", null),
                        "{\"doc\":{\"value\":" + value + "}}"));
        double previousFailureCount = readFailureCount();

        BulkResults results = executeBulk(node, bulk);

        assertThat(readFailureCount()).isEqualTo(previousFailureCount);

        assertThat(IntStream.rangeClosed(0, 40)).allMatch(itemIndex -> results.getVersion(itemIndex) == itemIndex + 1);
        assertSourceOnEveryCopy(index, "key", createSource(40, 1 << 20));
        assertThat(node.getLocalCopies()
                        .getCopy(index.getShardIds().getFirst())
                        .history()
                        .readOverlappingBatches(0, 40, Integer.MAX_VALUE))
                .isNotEmpty()
                .allMatch(batch -> batch.getOperationCount() <= 8);
    }

    private static double readFailureCount() {
        CounterSnapshot counter = (CounterSnapshot) node.getMetricsRegistry()
                .scrape(name -> name.startsWith("seqstore_ingest_failures"))
                .get(0);
        return counter.getDataPoints().getFirst().getValue();
    }

    @Test
    void updatesKeepTheRoutingAndReportMissingDocuments() {
        IndexMetadata index = cluster.createIndex("routed", 1);
        BulkWrite bulk = new BulkWrite();
        addItem(bulk, index, WriteItem.of(WriteAction.INDEX, "key", "tenant"), "{}");
        addItem(bulk, index, WriteItem.of(WriteAction.UPDATE, "key", null), "{\"doc\":{\"a\":1}}");
        addItem(
                bulk,
                index,
                new WriteItem(WriteAction.UPDATE, "absent", null, 0, 1, VersionType.INTERNAL, 0),
                "{\"doc\":{}}");

        assertThat(executeBulk(node, bulk).getFailure(2).getStatus()).isEqualTo(404);
        assertThat(node.getGetService()
                        .getDocument(index, "key", null, null, Runnable::run)
                        .join()
                        .orElseThrow())
                .extracting(Document::version, Document::routing)
                .containsExactly(2L, "tenant");
    }

    @Test
    void verifiesCopiesThatAreCompactedDifferently() throws Exception {
        IndexMetadata index = cluster.createIndex("compacted", 1);
        ShardId shardId = index.getShardIds().getFirst();
        BulkWrite bulk = new BulkWrite();
        IntStream.range(0, 30)
                .forEach(value -> addItem(
                        bulk,
                        index,
                        WriteItem.of(WriteAction.INDEX, "key-" + value % 10, null),
                        createSource(value, 10)));
        addItem(bulk, index, WriteItem.of(WriteAction.DELETE, "key-0", null), "");
        executeBulk(node, bulk);
        AdminService admin = node.getAdminService();
        OperationPage page = admin.readOperations(shardId, 28, 2, null).join();
        assertThat(page.operations()).extracting(OperationPage.Entry::id).containsExactly("key-8", "key-9");
        assertThat(page.nextSeqNo()).isEqualTo(30);

        assertThat(admin.flushIndices(List.of(index)).join()).isEqualTo(new CopyCounts(3, 3, 0));
        LocalCopy copy = node.getLocalCopies().getCopy(shardId);
        for (int attempt = 0; attempt < 600 && copy.history().getUnreplayableSeqNo() < 30; attempt++) {
            Thread.sleep(50);
            copy.store().compact();
        }

        assertThatThrownBy(() ->
                        admin.readOperations(shardId, 28, 2, "_only_local").join())
                .hasMessageContaining("oldest_available_seq_no=31");
        ShardVerification verification =
                admin.verifyIndices(List.of(index)).join().getFirst();
        assertThat(verification.isConsistent()).isTrue();
        assertThat(verification.copies())
                .extracting(ShardVerification.CopyDigest::operationCount)
                .containsExactly(9L, 9L, 9L);
        assertThat(admin.getCopyStatistics(List.of(index)).join())
                .extracting(CopyStatistics::documentCount)
                .containsExactly(9L, 9L, 9L);
    }

    @Test
    void refusesWritesWhileARequiredCopyIsAtFloodStage(@TempDir Path directory) throws Exception {
        try (InProcessCluster fullCluster =
                new InProcessCluster(directory, Map.of("disk.flood_stage.free_bytes", "1000pb"))) {
            IndexMetadata index = fullCluster.createIndex("full", 3, 3);
            Node coordinator = fullCluster.getNodes().getFirst();
            // A barrier on each shard makes its primary hear from the full node.
            coordinator.getAdminService().verifyIndices(List.of(index)).join();
            BulkWrite bulk = new BulkWrite();
            IntStream.range(0, 30_000)
                    .forEach(
                            value -> addItem(bulk, index, WriteItem.of(WriteAction.INDEX, "key-" + value, null), "{}"));

            BulkResults results = executeBulk(coordinator, bulk);

            for (int itemIndex = 0; itemIndex < 30_000; itemIndex++) {
                assertThat(results.getFailure(itemIndex).getStatus()).isEqualTo(429);
                assertThat(results.getFailure(itemIndex)).hasMessageContainingAll("node-2", "retained_history_bytes=0");
            }
        }
    }

    @Test
    void keepsReplicasWhenAStaleInboundConnectionCloses() throws Exception {
        IndexMetadata index = cluster.createIndex("inbound", 1);
        ShardMetadata shard = node.getMetadata().getShard(index.getShardIds().getFirst());
        Map<Boolean, List<Node>> nodesByPrimaryRole = cluster.getNodes().stream()
                .collect(Collectors.partitioningBy(member -> member.getName().equals(shard.primaryNode())));
        Transport primary = nodesByPrimaryRole.get(true).getFirst().getTransport();
        NodeAddress replica =
                nodesByPrimaryRole.get(false).getFirst().getTransport().getLocalAddress();
        CountDownLatch closed = new CountDownLatch(1);
        primary.addDisconnectListener(disconnection -> {
            if (disconnection.equals(new Disconnection(replica, Lane.DATA, true))) {
                closed.countDown();
            }
        });

        // This transport publishes the replica's address, as a connection that the replica abandoned did.
        Settings settings = Settings.EMPTY
                .withValue("network.host", "127.0.0.2")
                .withValue("network.publish_host", replica.endpoint().host())
                .withValue("node.name", replica.name())
                .withValue("transport.port", replica.endpoint().port())
                .withValue("node.processors", 1);
        try (Transport stale = Transport.start(settings, null)) {
            assertThatThrownBy(() -> stale.request(
                                    primary.getLocalAddress(),
                                    Lane.DATA,
                                    255,
                                    new WireWriter(),
                                    InProcessCluster.TIMEOUT)
                            .join())
                    .hasMessageContaining("does not serve");
        }
        assertThat(closed.await(InProcessCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isTrue();

        // The admissions of a new index are committed after any removal that a primary has already requested.
        cluster.createIndex("inbound-later", 3);
        assertThat(node.getMetadata().getShard(shard.shardId()).inSyncVersion()).isEqualTo(shard.inSyncVersion());
    }

    private static void assertSourceOnEveryCopy(IndexMetadata index, String id, String expectedSource) {
        for (Node holder : cluster.getNodes()) {
            Optional<Document> document = node.getGetService()
                    .getDocument(index, id, null, "_only_nodes:" + holder.getName(), Runnable::run)
                    .join();
            assertThat(document.map(found -> new String(found.source(), UTF_8))).hasValue(expectedSource);
        }
    }

    private static BulkResults executeBulk(Node coordinator, BulkWrite bulk) {
        return coordinator
                .getWriteService()
                .executeBulk(bulk, InProcessCluster.TIMEOUT)
                .join();
    }

    private static void addItem(BulkWrite bulk, IndexMetadata index, WriteItem item, String source) {
        bulk.addItem(index, item, source.getBytes(UTF_8), 0, source.length());
    }

    private static String createSource(int value, int paddingLength) {
        return "{\"value\":" + value + ",\"padding\":\"" + "x".repeat(paddingLength) + "\"}";
    }
}
