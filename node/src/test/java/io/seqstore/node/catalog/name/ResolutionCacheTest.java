package io.seqstore.node.catalog.name;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.ModelCatalog;
import io.seqstore.node.catalog.template.IndexDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResolutionCacheTest {
    private static final List<String> EXPRESSIONS = List.of(
            "",
            "logs-*",
            "logs-*,-logs-a-*",
            "*,-.ds-logs-b-1-*",
            ".ds-*",
            "logs-a-1",
            "logs-a-1,logs-b-*",
            "*-1",
            "alias");
    private static final List<IndexOptions> OPTIONS = List.of(
            IndexOptions.DEFAULT,
            new IndexOptions(true, true, true, true),
            new IndexOptions(false, false, true, false));

    private final ModelCatalog catalog = new ModelCatalog();
    private final ResolutionCache cache = new ResolutionCache();

    private record DeniedName(String name, AtomicInteger callCount) implements IndexResolver.Permission {
        @Override
        public boolean test(String indexName) {
            callCount.incrementAndGet();
            return !indexName.equals(name);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void equalsAFullResolutionAfterRandomChanges(int seed) {
        Random random = new Random(seed);
        List<DeniedName> permissions =
                List.of(new DeniedName("", new AtomicInteger()), new DeniedName("logs-a-1", new AtomicInteger()));
        for (int step = 0; step < 300; step++) {
            try {
                commitPlan(drawChange(random));
            } catch (StoreException _) {
                continue;
            }
            for (int count = 0; count < 20; count++) {
                String expression = drawElement(random, EXPRESSIONS);
                IndexResolver resolver = new IndexResolver(
                        catalog.getMetadata(), drawElement(random, OPTIONS), drawElement(random, permissions));
                assertThat(describeOutcome(() -> cache.resolveExpression(resolver, expression)))
                        .as("step=%d expression=%s", step, expression)
                        .isEqualTo(describeOutcome(() -> resolver.resolveExpression(expression)));
            }
        }
    }

    @Test
    void rolloverResolvesOnlyItsStream() {
        for (int number = 0; number < 100; number++) {
            String name = "logs-a-" + number;
            commitPlan(planner -> planner.createDataStream(name));
        }
        DeniedName permission = new DeniedName("", new AtomicInteger());
        Supplier<List<IndexMetadata>> resolution = () -> cache.resolveExpression(
                        new IndexResolver(catalog.getMetadata(), IndexOptions.DEFAULT, permission), "logs-a-*")
                .indices();
        List<IndexMetadata> first = resolution.get();
        permission.callCount.set(0);

        commitPlan(planner -> planner.createDataStream("logs-b-1"));
        assertThat(resolution.get()).isSameAs(first);

        commitPlan(planner -> planner.createBackingIndex("logs-a-7", IndexDefinition.EMPTY));
        String successorName = catalog.getMetadata().getIndices(".ds-logs-a-7-", ".ds-logs-a-7.").stream()
                .toList()
                .getLast()
                .name();
        commitPlan(planner -> planner.appendBackingIndex("logs-a-7", successorName));
        assertThat(resolution.get()).hasSize(101);
        assertThat(permission.callCount).hasValue(1);
    }

    private Consumer<IndexPlanner> drawChange(Random random) {
        String stream = "logs-" + drawElement(random, List.of("a-", "b-")) + random.nextInt(3);
        String plainName = "plain-" + random.nextInt(2);
        List<IndexMetadata> indices = new ArrayList<>(catalog.getMetadata().getIndices());
        return switch (indices.isEmpty() ? 0 : random.nextInt(20)) {
            case 0, 1, 2, 3, 4 -> planner -> planner.createDataStream(stream);
            case 5, 6, 7, 8 -> planner -> rollOverStream(planner, stream);
            case 9 -> planner -> planner.createBackingIndex(stream, IndexDefinition.EMPTY);
            case 10, 11 -> planner -> planner.deleteDataStream(stream);
            case 12, 13, 14 -> planner -> planner.deleteIndex(drawElement(random, indices));
            case 15, 16 ->
                planner -> planner.addChange(new MetadataChange.UpdateSettings(
                        drawElement(random, indices).indexId(),
                        Map.of("index.hidden", Boolean.toString(random.nextBoolean())),
                        List.of()));
            case 17 -> planner -> planner.createIndex(plainName, IndexDefinition.EMPTY, _ -> true);
            default ->
                planner -> planner.addAlias(
                        "alias",
                        planner.getMetadata().getIndex(plainName).name(),
                        new AliasOptions(null, random.nextBoolean() ? "{\"match_all\":{}}" : null));
        };
    }

    private static void rollOverStream(IndexPlanner planner, String stream) {
        if (!IndexGroup.isDataStream(planner.getMetadata(), stream)) {
            throw StoreException.ofIndexNotFound(stream);
        }
        planner.appendBackingIndex(stream, planner.createBackingIndex(stream, IndexDefinition.EMPTY));
    }

    private void commitPlan(Consumer<IndexPlanner> plan) {
        catalog.commitPlan(null, plan);
        ClusterMetadata metadata = catalog.getMetadata();
        cache.observeMetadata(metadata, metadata.computeDeltaFrom(cache.getMetadata()));
    }

    private static Object describeOutcome(Supplier<Catalog.ResolvedIndices> resolution) {
        try {
            return resolution.get();
        } catch (StoreException e) {
            return e.getStatus();
        }
    }

    private static <T> T drawElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
