package io.seqstore.replication.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.replication.flow.QueueModel.Index;
import io.seqstore.replication.flow.QueueModel.Node;
import java.util.Comparator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Each seed draws a cluster, its load and its faults. The system property {@code flow.seeds} sets the number of seeds. */
@ParameterizedClass
@MethodSource("streamSeeds")
class FlowSimulationTest {
    private final QueueModel model;
    private final Index index;

    FlowSimulationTest(long seed) {
        model = new QueueModel(seed);
        index = model.addIndex(model.nodes.size() * model.random.nextInt(1, 4));
    }

    static LongStream streamSeeds() {
        return LongStream.range(0, Long.getLong("flow.seeds", 12));
    }

    @Test
    void pausesAndBurstsMakeNoCopyOverdue() {
        for (int round = 0; round < 10; round++) {
            setLoad(model.random.nextDouble(0.05, 0.6));
            if (model.random.nextBoolean()) {
                model.drawNode().pauseEndMillis = model.nowMillis + model.random.nextInt(1_500);
            }
            index.writerCount = model.random.nextBoolean() ? 0 : model.random.nextInt(500);
            model.runFor(500);
            index.writerCount = 0;
            model.runFor(3_000);
        }
        setLoad(0);
        model.runFor(5_000);
        assertThat(model.overdueMillisByNode).isEmpty();
        assertThat(index.pendingCount).isZero();
    }

    @Test
    void slowDiskIsOverdueWithinFourFsyncs() {
        Node node = runNormalLoad();
        node.syncMillis = 400;
        assertOnlyOverdueNode(node, 800, 1_600);
        assertThat(model.computeOverdueShare(node)).isEqualTo(1);
    }

    @Test
    void slowLinkIsOverdueWithinTwoSeconds() {
        Node node = runNormalLoad();
        node.linkMillis = model.random.nextInt(125, 500);
        assertOnlyOverdueNode(node, 800, 2_000);
    }

    @Test
    void stoppedNodeIsOverdueAfterTwoSeconds() {
        Node node = runNormalLoad();
        node.pauseEndMillis = Long.MAX_VALUE;
        assertOnlyOverdueNode(node, 1_700, 2_100);
        assertThat(model.computeOverdueShare(node)).isEqualTo(1);
    }

    @Test
    void disksThatAreSlowTogetherMakeNoCopyOverdue() {
        runNormalLoad();
        int syncMillis = model.random.nextInt(100, 1_000);
        model.nodes.forEach(node -> node.syncMillis = model.random.nextInt(syncMillis, 3 * syncMillis));
        model.runFor(20_000);
        assertThat(model.overdueMillisByNode).isEmpty();
    }

    @Test
    void overloadKeepsTheWeakestDiskBusyAndMakesNoCopyOverdue() {
        index.writerCount = 2_000;
        model.runFor(5_000);
        index.resetStatistics();
        model.runFor(5_000);
        assertThat(index.acknowledgedBytes / 5_000.0).isGreaterThan(0.6 * computeDiskCapacity());
        assertThat(model.overdueMillisByNode).isEmpty();
    }

    @Test
    void overloadedNodeMayHaveSlowEpisodes() {
        Node node = runOverload();
        int syncMillis = node.syncMillis;
        for (int episode = 0; episode < 4; episode++) {
            node.syncMillis = model.random.nextInt(200, 840);
            model.runFor(2_000);
            node.syncMillis = syncMillis;
            model.runFor(3_000);
        }
        assertThat(model.overdueMillisByNode).isEmpty();
    }

    @Test
    void overloadOnlyDelaysTheVerdictOnASlowDisk() {
        Node node = runOverload();
        node.syncMillis = 400;
        assertOnlyOverdueNode(node, 2_000, 21_000);
    }

    @Test
    void backlogStaysBelowItsLimitWhileTheIndexerStaysBusy() {
        double capacity = limitIndexing();
        index.writerCount = model.random.nextInt(64, 2_000);
        model.runFor(10_000);
        index.resetStatistics();
        model.nodes.forEach(node -> node.maxBacklogPercent = 0);
        model.runFor(10_000);
        assertThat(index.acknowledgedBytes / 10_000.0).isGreaterThan(0.85 * capacity);
        assertThat(model.nodes).allMatch(node -> node.maxBacklogPercent <= 100);
        assertThat(model.overdueMillisByNode).isEmpty();
    }

    @Test
    void floodsShareTheIndexerEquallyWhateverTheirShardsAndWriters() {
        limitIndexing();
        Index larger = model.addIndex(10 * model.nodes.size());
        index.writerCount = 100;
        larger.writerCount = 2_000;
        model.runFor(10_000);
        index.resetStatistics();
        larger.resetStatistics();
        model.runFor(20_000);
        assertThat((double) index.acknowledgedBytes / larger.acknowledgedBytes).isBetween(0.7, 1.3);
    }

    @Test
    void floodOfTheIndexerLeavesAnotherIndexItsLatency() {
        limitIndexing();
        assertLatencyBesideFlood(0);
    }

    @Test
    void floodOfTheDisksAddsABoundedQueueForAnotherIndex() {
        assertLatencyBesideFlood(200);
    }

    private void assertLatencyBesideFlood(long maxQueueMillis) {
        Index quiet = model.addIndex(3);
        quiet.writesPerSecond = 10;
        model.runFor(10_000);
        long idleP99Millis = quiet.computeP99Millis();
        index.writerCount = model.random.nextInt(64, 2_000);
        model.runFor(8_000);
        quiet.resetStatistics();
        model.runFor(20_000);
        assertThat(quiet.computeP99Millis()).isLessThanOrEqualTo(3 * idleP99Millis + maxQueueMillis);
    }

    /** Returns the node that is to fail. */
    private Node runNormalLoad() {
        setLoad(model.random.nextDouble(0.2, 0.6));
        model.runFor(model.random.nextInt(2_000, 5_000));
        return model.drawNode();
    }

    /** Returns the node whose indexer is saturated. */
    private Node runOverload() {
        Node node = findWeakestNode();
        node.indexedBytesPerMilli = node.diskBytesPerMilli / 3;
        index.writerCount = 2_000;
        model.runFor(10_000);
        return node;
    }

    private void assertOnlyOverdueNode(Node node, long minMillis, long maxMillis) {
        long faultMillis = model.nowMillis;
        model.runFor(maxMillis);
        assertThat(model.overdueMillisByNode).containsOnlyKeys(node);
        assertThat(model.overdueMillisByNode.get(node) - faultMillis).isGreaterThanOrEqualTo(minMillis);
    }

    /** Makes indexing the bottleneck, and returns the bytes per millisecond that the cluster can index. */
    private double limitIndexing() {
        long bytesPerMilli = findWeakestNode().diskBytesPerMilli / model.random.nextInt(3, 5);
        model.nodes.forEach(node -> node.indexedBytesPerMilli = bytesPerMilli);
        return (double) bytesPerMilli * model.nodes.size() / 3;
    }

    private void setLoad(double fractionOfCapacity) {
        index.writesPerSecond = 1_000 * fractionOfCapacity * computeDiskCapacity() / (double) index.writeBytes;
    }

    /** Returns the bytes per millisecond at which the weakest disk is saturated. */
    private double computeDiskCapacity() {
        return (double) findWeakestNode().diskBytesPerMilli * model.nodes.size() / 3;
    }

    private Node findWeakestNode() {
        return model.nodes.stream()
                .min(Comparator.comparingLong(node -> node.diskBytesPerMilli))
                .orElseThrow();
    }
}
