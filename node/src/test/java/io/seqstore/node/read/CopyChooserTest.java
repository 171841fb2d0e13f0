package io.seqstore.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.read.CopyChooser.NodeQueue;
import io.seqstore.node.read.CopyChooser.SearchScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One shard on the nodes a, b and c, with its primary on b. Times are simulated milliseconds. */
class CopyChooserTest {
    private static final long MILLISECOND = 1_000_000;
    private static final String SHARE_KEY = "logs";
    private static final int SEARCH_MILLIS = 5;

    private Set<String> silentNodes = Set.of();
    private Set<String> behindNodes = Set.of();
    private Map<String, Integer> primaryCounts = Map.of("b", 1);
    private int dataNodeCount = 10;
    private NodeState primaryState = NodeState.LIVE;
    private Preference preference = Preference.DEFAULT;
    private final CopyChooser chooser = new CopyChooser(name -> silentNodes.contains(name));

    private String chooseCopies(CopyChooser coordinator, long nowMillis) {
        List<NodeMetadata> nodes = new ArrayList<>();
        List<InSyncCopy> inSyncCopies = new ArrayList<>();
        List<AssignedCopy> assignedCopies = new ArrayList<>();
        for (String name : List.of("a", "b", "c")) {
            Endpoint endpoint = new Endpoint(name, 9300);
            NodeDescriptor descriptor = new NodeDescriptor(name, name, name, endpoint, endpoint, false, true);
            NodeState state = name.equals("b") ? primaryState : NodeState.LIVE;
            nodes.add(new NodeMetadata(descriptor, 1, 1, 1, state, 0, false, DiskState.NORMAL, false));
            inSyncCopies.add(new InSyncCopy(nodes.size(), name, 1));
            assignedCopies.add(AssignedCopy.of(nodes.size(), name).withIndexBehind(behindNodes.contains(name)));
        }
        ShardMetadata shard = ShardMetadata.createUnassigned(new ShardId(1, 0))
                .withAssignedCopies(assignedCopies)
                .withInSyncCopies(inSyncCopies)
                .withPrimary("b");
        ClusterMetadata metadata = ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(shard), List.of(), List.of()));
        coordinator.removeExpiredEntries(nowMillis * MILLISECOND);
        return String.join(
                "",
                coordinator.chooseCopies(
                        metadata,
                        shard,
                        preference,
                        new SearchScope(SHARE_KEY, primaryCounts, dataNodeCount),
                        nowMillis * MILLISECOND));
    }

    private void recordWaits(String nodeName, String shareKey, long networkMillis, long queueMillis) {
        for (int sample = 0; sample < 20; sample++) {
            chooser.recordWaits(
                    new NodeQueue(nodeName, shareKey), networkMillis * MILLISECOND, queueMillis * MILLISECOND, 0);
        }
    }

    @Test
    void refusalExpiresAfterASecond() {
        chooser.recordRefusal("a", 0);
        chooser.removeExpiredEntries(999 * MILLISECOND);

        assertThat(chooser.hasRecentRefusal("a", 999 * MILLISECOND)).isTrue();
        assertThat(chooser.hasRecentRefusal("b", 999 * MILLISECOND)).isFalse();
        assertThat(chooser.hasRecentRefusal("a", 1_000 * MILLISECOND)).isFalse();
    }

    @Test
    void ordersBySilenceThenPreferenceThenSearchReadinessThenRole() {
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
        behindNodes = Set.of("b");
        assertThat(chooseCopies(chooser, 0)).isEqualTo("acb");
        preference = Preference.parse("_local", "b");
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
        silentNodes = Set.of("b", "a");
        assertThat(chooseCopies(chooser, 0)).isEqualTo("cba");
        primaryState = NodeState.ABSENT;
        assertThat(chooseCopies(chooser, 0)).isEqualTo("ca");
        preference = Preference.parse("_only_nodes:b", "a");
        assertThat(chooseCopies(chooser, 0)).isEqualTo("b");
    }

    @Test
    void avoidsASlowPrimaryUntilItsWaitHasDecayed() {
        recordWaits("b", "another share", 500, 0);
        for (long nowMillis = 0; nowMillis < 15_000; nowMillis += 1000) {
            assertThat(chooseCopies(chooser, nowMillis)).isEqualTo("abc");
        }
        assertThat(chooseCopies(chooser, 22_000)).isEqualTo("bac");
    }

    @Test
    void neverPrefersACopyThatIsNotSearchReadyOrNotListed() {
        recordWaits("b", SHARE_KEY, 60_000, 60_000);
        behindNodes = Set.of("a");
        assertThat(chooseCopies(chooser, 0)).isEqualTo("cba");
        behindNodes = Set.of("a", "c");
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
        behindNodes = Set.of();
        preference = Preference.parse("_prefer_nodes:b", "a");
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
        preference = Preference.parse("session-1", "a");
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
    }

    @Test
    void keepsThePrimaryIfOnlyAnotherShareWaitsOrAllNodesAreBusy() {
        recordWaits("b", "another share", 0, 5_000);
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
        recordWaits("a", SHARE_KEY, 0, 1_000);
        recordWaits("b", SHARE_KEY, 0, 1_800);
        recordWaits("c", SHARE_KEY, 0, 1_000);
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
    }

    @Test
    void queueMovesAShardOnlyToANodeWithoutAPrimaryOfTheSearch() {
        recordWaits("b", SHARE_KEY, 50, 400);
        primaryCounts = Map.of("a", 4, "b", 4, "c", 4);
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
        primaryCounts = Map.of("a", 1, "b", 1);
        assertThat(chooseCopies(chooser, 0)).isEqualTo("cba");
    }

    @Test
    void pausedNodeLosesItsSearchesToANodeWithAPrimaryOfTheSearch() {
        primaryCounts = Map.of("a", 4, "b", 4, "c", 4);
        recordWaits("b", SHARE_KEY, 450, 0);
        assertThat(chooseCopies(chooser, 0)).isEqualTo("abc");
    }

    @Test
    void wideSearchLeavesANodeOnlyWhileTheOthersHaveCapacity() {
        dataNodeCount = 3;
        primaryCounts = Map.of("a", 4, "b", 4, "c", 4);
        SearchScope scope = new SearchScope(SHARE_KEY, primaryCounts, dataNodeCount);
        recordWaits("a", SHARE_KEY, 500, 500);
        recordWaits("b", SHARE_KEY, 5_000, 5_000);
        for (long second = 0; second < 2; second++) {
            chooser.recordSearch(
                    scope,
                    Map.of("a", 1_000 * MILLISECOND, "b", 10_000 * MILLISECOND, "c", 900 * MILLISECOND),
                    second * 1000 * MILLISECOND);
        }
        assertThat(chooseCopies(chooser, 1000)).isEqualTo("bac");

        for (long second = 2; second < 4; second++) {
            chooser.recordSearch(
                    scope, Map.of("a", 0L, "b", 2_000 * MILLISECOND, "c", 0L), second * 1000 * MILLISECOND);
        }
        assertThat(chooseCopies(chooser, 3000)).isEqualTo("abc");
        behindNodes = Set.of("a", "c");
        assertThat(chooseCopies(chooser, 3000)).isEqualTo("bac");
    }

    @Test
    void coldNodeCostsMoreForEachShardThatWouldMoveToIt() {
        primaryCounts = Map.of("a", 6, "b", 6);
        recordWaits("b", SHARE_KEY, 50, 400);
        assertThat(chooseCopies(chooser, 0)).isEqualTo("bac");
        recordWaits("b", SHARE_KEY, 50, 2_000);
        assertThat(chooseCopies(chooser, 0)).isEqualTo("cba");
    }

    private record Response(long endMillis, long queueMillis, int client, NodeQueue queue) {}

    /** Runs closed-loop clients on three coordinators for 10 s, with one search thread per node. Returns the searches by node. */
    private Map<String, Integer> runClients(int clientCount) {
        List<CopyChooser> coordinators =
                Stream.generate(() -> new CopyChooser(_ -> false)).limit(3).toList();
        Map<String, Long> idleMillisByNode = new HashMap<>();
        Map<String, Integer> countsByNode = new HashMap<>();
        PriorityQueue<Response> responses = new PriorityQueue<>(Comparator.comparingLong(Response::endMillis));
        for (int startedCount = 0; responses.isEmpty() || responses.element().endMillis < 10_000; startedCount++) {
            int client = startedCount;
            long nowMillis = 0;
            if (startedCount >= clientCount) {
                Response response = responses.remove();
                client = response.client;
                nowMillis = response.endMillis;
                CopyChooser coordinator = coordinators.get(client % 3);
                coordinator.recordCompletion(response.queue);
                coordinator.recordWaits(response.queue, 0, response.queueMillis * MILLISECOND, nowMillis * MILLISECOND);
                countsByNode.merge(response.queue.nodeName(), 1, Integer::sum);
            }
            NodeQueue queue = new NodeQueue(
                    chooseCopies(coordinators.get(client % 3), nowMillis).substring(0, 1), SHARE_KEY);
            coordinators.get(client % 3).recordRequest(queue);
            long startMillis = Math.max(nowMillis, idleMillisByNode.getOrDefault(queue.nodeName(), 0L));
            idleMillisByNode.put(queue.nodeName(), startMillis + SEARCH_MILLIS);
            responses.add(new Response(startMillis + SEARCH_MILLIS, startMillis - nowMillis, client, queue));
        }
        return countsByNode;
    }

    @Test
    void fewClientsUseOnlyThePrimary() {
        assertThat(runClients(6)).containsOnlyKeys("b");
    }

    @Test
    void manyClientsKeepAllCopiesBusy() {
        assertThat(runClients(40).values()).hasSize(3).allMatch(count -> count > 0.9 * 10_000 / SEARCH_MILLIS);
    }
}
