package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.AliasOptions;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.replication.primary.AliasFence;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which steps of the rollovers of aliases commute. */
class AliasRolloverTest {
    private final ModelCatalog catalog = new ModelCatalog();

    @Test
    void stepsOfDifferentAliasesCommitInOneEntry() {
        List<String> aliases =
                IntStream.range(0, 50).mapToObj(number -> "tenant" + number).toList();
        aliases.forEach(alias -> createIndex(alias + "-000001", alias));

        assertThat(catalog.applyCommands(aliases.stream()
                        .map(alias -> planSuccessor(alias, null))
                        .toList()))
                .containsOnly(true);
        assertThat(catalog.applyCommands(
                        aliases.stream().map(alias -> planSwitch(alias, null)).toList()))
                .containsOnly(true);

        assertThat(aliases).allMatch(alias -> getWriteIndex(alias).name().equals(alias + "-000002"));
    }

    @Test
    void stepsOfOneAliasConflict() {
        createIndex("a-000001", "a");

        assertThat(catalog.applyCommands(List.of(planSuccessor("a", "x"), planSuccessor("a", "y"))))
                .containsExactly(true, false);
        assertThat(catalog.applyCommands(List.of(planSwitch("a", "x"), planSwitch("a", "x"))))
                .containsExactly(true, false);
    }

    @Test
    void delayedSwitchDoesNotLowerTheEpochOfASharedIndex() {
        createIndex("shared", "a", "b", "c");
        for (String alias : List.of("a", "b", "c")) {
            catalog.applyCommands(List.of(planSuccessor(alias, alias + "-next")));
        }
        Command delayedSwitch = planSwitch("a", "a-next");
        assertThat(catalog.applyCommands(List.of(planSwitch("b", "b-next")))).containsExactly(true);

        assertThat(catalog.applyCommands(List.of(planSwitch("c", "c-next"), delayedSwitch)))
                .containsExactly(true, false);
    }

    @Test
    void storedWriteKeepsItsResultAfterARolloverThatKeepsEveryName() {
        createIndex("a-000001", "a", "all");
        catalog.applyCommands(List.of(planSuccessor("a", null)));
        catalog.applyCommands(List.of(planSwitch("a", null)));

        assertThat(mayHaveLostName("a-000001")).isFalse();

        catalog.commitPlan(null, planner -> planner.removeAliases(List.of("a"), "a-000001"));
        assertThat(mayHaveLostName("a-000001")).isTrue();
    }

    @Test
    void concurrentRolloverDoesNotHideTheMoveOfAnotherAlias() {
        createIndex("shared", "a");
        catalog.commitPlan(null, planner -> planner.addAlias("b", "shared", new AliasOptions(null, null)));
        catalog.applyCommands(List.of(planSuccessor("a", "a-next"), planSuccessor("b", "b-next")));

        assertThat(catalog.applyCommands(List.of(planSwitch("b", "b-next"), planSwitch("a", "a-next"))))
                .containsExactly(true, false);
        assertThat(mayHaveLostName("shared")).isTrue();
    }

    private boolean mayHaveLostName(String indexName) {
        WriteRequest request = new WriteRequest.Builder()
                .addItem(WriteItem.of(WriteAction.DELETE, "1", null), new byte[0], 0, 0)
                .build(new RequestId(1, 1))
                .withAliasEpoch(0);
        return AliasFence.mayHaveLostName(request, catalog.getMetadata().getIndex(indexName));
    }

    private void createIndex(String indexName, String... aliases) {
        catalog.commitPlan(null, planner -> {
            planner.createIndex(indexName, IndexDefinition.EMPTY, _ -> true);
            List.of(aliases).forEach(alias -> planner.addAlias(alias, indexName, new AliasOptions(true, null)));
        });
    }

    private Command planSuccessor(String alias, String newIndexName) {
        RolloverService.Request request = createRequest(alias, newIndexName);
        return catalog.planTransaction(
                alias, planner -> RolloverPlanner.planSuccessor(planner, request, getWriteIndex(alias), _ -> true));
    }

    private Command planSwitch(String alias, String newIndexName) {
        RolloverService.Request request = createRequest(alias, newIndexName);
        IndexMetadata source = getWriteIndex(alias);
        String successorName = RolloverPlanner.findSuccessor(catalog.getMetadata(), request, source)
                .orElseThrow();
        return catalog.planTransaction(
                alias, planner -> RolloverPlanner.planSwitch(planner, request, source, successorName));
    }

    private static RolloverService.Request createRequest(String alias, String newIndexName) {
        return new RolloverService.Request(
                alias,
                newIndexName,
                IndexDefinition.EMPTY,
                new RolloverConditions(List.of()),
                /* isDryRun= */ false,
                /* acceptsDataLoss= */ false,
                Duration.ZERO);
    }

    private IndexMetadata getWriteIndex(String alias) {
        return Catalog.findWriteIndex(catalog.getMetadata(), alias);
    }
}
