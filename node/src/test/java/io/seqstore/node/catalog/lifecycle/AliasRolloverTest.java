package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.AliasOptions;
import io.seqstore.node.catalog.template.IndexDefinition;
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
