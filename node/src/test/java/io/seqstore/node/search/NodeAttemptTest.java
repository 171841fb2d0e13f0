package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeAttemptTest {
    private static NodeAttempt createAttempt(String nodeName, List<ShardTarget> targets) {
        return new NodeAttempt(
                nodeName, new NodeRequest(0, false, targets, Duration.ZERO, Duration.ZERO, Duration.ZERO, null));
    }

    private static List<ShardTarget> createTargets(int count) {
        return ShardTarget.numberShards(IntStream.range(0, count)
                .mapToObj(number -> new ShardId(1, number))
                .toList());
    }

    @Test
    void answersCoverEachShardExactlyOnceAfterRandomHedgesAndFailures() {
        List<ShardTarget> targets = createTargets(7);
        int hedgedResultCount = 0;
        for (int seed = 0; seed < 2_000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            NodeAttempt root = createAttempt("a", targets);
            List<NodeAttempt> outstanding = new ArrayList<>(List.of(root));
            List<NodeAttempt> answered = new ArrayList<>();
            while (root.findCoveringAnswers().isEmpty()) {
                NodeAttempt attempt = outstanding.get(random.nextInt(outstanding.size()));
                int action = random.nextInt(5);
                if (action < 1 || (attempt.isRoot() && random.nextInt(10) > 0)) {
                    attempt.listUnhedgedTargets().stream()
                            .collect(Collectors.groupingBy(_ -> random.nextInt(2)))
                            .forEach((node, hedgeTargets) -> {
                                outstanding.add(createAttempt(node.toString(), hedgeTargets));
                                attempt.addHedge(outstanding.getLast());
                            });
                } else if (action < 2 && !attempt.isRoot()) {
                    attempt.removeFromTree();
                    outstanding.remove(attempt);
                } else {
                    attempt.recordAnswer();
                    answered.add(attempt);
                    outstanding.remove(attempt);
                }
            }
            List<NodeAttempt> answers = root.findCoveringAnswers();
            assertThat(answers).isSubsetOf(answered);
            assertThat(answers)
                    .flatMap(answer -> answer.request.targets())
                    .containsExactlyInAnyOrderElementsOf(targets);
            hedgedResultCount += answers.size() > 2 ? 1 : 0;
        }
        assertThat(hedgedResultCount).isGreaterThan(100);
    }

    @Test
    void hedgeAvoidsLateNodesAndThenThoseThatFailed() {
        List<String> candidates = List.of("a", "b", "c");
        NodeAttempt root = createAttempt("a", createTargets(1));
        assertThat(root.selectHedgeNode(candidates)).isEqualTo("b");
        NodeAttempt hedge = createAttempt("b", createTargets(1));
        root.addHedge(hedge);
        assertThat(hedge.selectHedgeNode(candidates)).isEqualTo("c");
        assertThat(hedge.selectHedgeNode(List.of("a", "b"))).isNull();
        hedge.removeFromTree();
        assertThat(root.selectHedgeNode(candidates)).isEqualTo("c");
    }
}
