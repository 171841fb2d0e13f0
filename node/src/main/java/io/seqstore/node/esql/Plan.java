package io.seqstore.node.esql;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.search.task.SearchTask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How a query runs. The coordinator and every data node derive the same plan from one {@link PlanDefinition}. Immutable. */
final class Plan {
    /** The key of the definition in the body of a search. */
    static final String BODY_KEY = "_esql";

    private static final int MAX_HIT_SORT_KEY_COUNT = 16;

    /** Dashboards repeat their queries. Analyzing one on every node costs a third of a small search. */
    private static final Cache<String, Plan> CACHE = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 128)
            .weigher((String _, Plan plan) -> (int) Math.min(Integer.MAX_VALUE, plan.heapBytes))
            .executor(Runnable::run)
            .build();

    /** What the search computes, apart from its query. */
    enum Strategy {
        /** The number of matches. */
        COUNT,
        /** Sorted hits, of which only the final ones are fetched as rows. */
        HITS,
        /** The steps up to the first {@link Collector}, on every match. */
        SCAN
    }

    final ParsedQuery parsedQuery;
    final SequencedMap<String, Expression> columns;

    /** Without the filters that {@link #indexQueries} replace. */
    final List<Step> steps = new ArrayList<>();

    /** The first step that needs all rows. It is the last that shards run. */
    final int mergedStepIndex;

    final Strategy strategy;
    final PlanDefinition definition;
    final List<String> warnings;
    private final String encodedDefinition;
    private final ArrayNode indexQueries;
    private final long heapBytes;

    /** @param encodedDefinition the result of {@link PlanDefinition#encode} */
    static Plan resolve(String encodedDefinition, SearchTask task) {
        Plan plan = CACHE.getIfPresent(encodedDefinition);
        if (plan != null) {
            task.reserveBytes(plan.heapBytes);
            return plan;
        }
        plan = new Plan(encodedDefinition, new Evaluation(task));
        if (!plan.parsedQuery.usesTime()) {
            CACHE.put(encodedDefinition, plan);
        }
        return plan;
    }

    private Plan(String encodedDefinition, Evaluation evaluation) {
        this.encodedDefinition = encodedDefinition;
        definition = PlanDefinition.decode(encodedDefinition);
        parsedQuery = ParsedQuery.parse(definition.query());
        evaluation.reserveRetainedBytes(parsedQuery.estimateBytes()
                + 256L * definition.fields().size()
                + (long) Json.TREE_BYTES_PER_JSON_BYTE * encodedDefinition.length());
        CommandAnalyzer analyzer = new CommandAnalyzer(parsedQuery, definition, evaluation);
        columns = analyzer.columns;
        IndexFilter filter = new IndexFilter();
        int filterCount = 0;
        while (FaultPoints.allowsShortcuts()
                && parsedQuery.tree().from() != null
                && analyzer.steps.get(filterCount) instanceof Step.Filter step) {
            filter.addCondition(step.condition());
            filterCount++;
        }
        indexQueries = filter.queries;
        steps.addAll(filter.remainingFilters);
        steps.addAll(analyzer.steps.subList(filterCount, analyzer.steps.size()));
        mergedStepIndex = findCollectingStep(0);
        strategy = switch (steps.getFirst()) {
            case Step _ when !FaultPoints.allowsShortcuts() -> Strategy.SCAN;
            case Step.Stats stats when stats.countsOnlyRows() -> Strategy.COUNT;
            case Step.Limit limit
            when limit.count() <= definition.maxHitCount() && hasIndexedKeys(limit) -> Strategy.HITS;
            default -> Strategy.SCAN;
        };
        warnings = List.copyOf(evaluation.getWarnings());
        heapBytes = evaluation.getReservedBytes();
    }

    @JsonValue
    String getEncodedDefinition() {
        return encodedDefinition;
    }

    /** The index orders -0.0 before 0.0, where a further key must decide between them. Release 0.4.0 ignores that. */
    private boolean hasIndexedKeys(Step.Limit limit) {
        return limit.keys().size() <= MAX_HIT_SORT_KEY_COUNT
                && (definition.allowsRelease4()
                        || limit.keys().stream()
                                .limit(Math.max(0, limit.keys().size() - 1))
                                .noneMatch(key -> key.expression().type() == DataType.DOUBLE))
                && limit.listInputs().stream()
                        .map(Variable::findField)
                        .allMatch(field -> field != null
                                && field.hasExactIndex()
                                && !field.name().startsWith("_"));
    }

    /** Returns the index of the first limit or grouping from {@code start} on. The last step is one. */
    int findCollectingStep(int start) {
        int index = start;
        while (steps.get(index) instanceof Step.Filter || steps.get(index) instanceof Step.Expansion) {
            index++;
        }
        return index;
    }

    /** @param filter the request's query, if it has one */
    ObjectNode createSearchBody(@Nullable JsonNode filter) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("size", 0)
                .put("track_total_hits", strategy == Strategy.COUNT)
                .putPOJO(BODY_KEY, this);
        body.putObject("query")
                .putObject("bool")
                .putArray("filter")
                .addAll(indexQueries)
                .addAll(filter == null ? List.of() : List.of(filter));
        if (strategy == Strategy.HITS && steps.getFirst() instanceof Step.Limit limit) {
            body.put("size", limit.count());
            for (Step.SortKey key : limit.keys()) {
                Field field = requireNonNull(Variable.findField(key.expression()));
                body.withArrayProperty("sort")
                        .addObject()
                        .putObject(field.name())
                        .put("order", key.isDescending() ? "desc" : "asc")
                        .put("missing", key.hasNullsFirst() ? "_first" : "_last")
                        .put("unmapped_type", field.type().getName());
            }
        }
        return body;
    }

    /** Returns the stored variables that a row needs when it reaches step {@code start}, or the result. */
    List<Variable> listRequiredVariables(int start) {
        List<Expression> inputs = new ArrayList<>();
        Set<Variable> laterOutputs = new HashSet<>();
        boolean reachesResult = true;
        for (int index = start; index < steps.size() && reachesResult; index++) {
            inputs.addAll(steps.get(index).listInputs());
            reachesResult = !(steps.get(index) instanceof Step.Stats);
            if (steps.get(index) instanceof Step.Expansion expansion) {
                laterOutputs.add(expansion.output());
            }
        }
        if (reachesResult) {
            inputs.addAll(columns.values());
        }
        return Variable.listStoredVariables(inputs).stream()
                .filter(variable -> !laterOutputs.contains(variable))
                .toList();
    }

    Collector createCollector(int stepIndex, Evaluation evaluation) {
        return steps.get(stepIndex) instanceof Step.Limit limit
                ? new RowCollector(limit, listRequiredVariables(stepIndex + 1), evaluation)
                : new GroupCollector((Step.Stats) steps.get(stepIndex), evaluation);
    }

    /** Returns a consumer that runs the steps from {@code start} on, and passes the rows to the collector of the next that has one. */
    Consumer<Page> connectSteps(int start, Collector collector) {
        Consumer<Page> next = switch (steps.get(start)) {
            case Step.Filter filter -> StreamingSteps.createFilter(filter, connectSteps(start + 1, collector));
            case Step.Expansion expansion ->
                StreamingSteps.createExpansion(expansion, connectSteps(start + 1, collector), collector);
            case Step.Limit _, Step.Stats _ -> collector::addPage;
        };
        return page -> {
            if (page.rowCount > 0 && !collector.isComplete()) {
                next.accept(page);
            }
        };
    }
}
