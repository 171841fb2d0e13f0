package io.seqstore.node.esql;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.node.search.SearchResult;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Coordinates one ES|QL request. Methods block. Not thread-safe. */
public final class EsqlQuery {
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** The indices of {@code FROM}, as the caller may read them. */
    public interface Target {
        /** Returns the fields of the indices by the local metadata, or none if that cannot resolve them. */
        List<IndexFields> listLocalFields();

        /** Returns the fields of the confirmed indices, including those of every acknowledged write. */
        List<IndexFields> collectFields();

        SearchResult executeSearch(ObjectNode body) throws IOException, InterruptedException;

        boolean hasFeatureLevel(int level);
    }

    public record IndexFields(IndexMetadata index, MappedFields catalog) {}

    private final String text;
    private final ParsedQuery parsedQuery;
    private final JsonNode parameters;
    private final @Nullable JsonNode filter;
    private final Locale locale;
    private final long nowMillis = FaultPoints.getWallClockMillis();
    private int originYear;

    /** Throws status 400 for an invalid request or a syntax error. */
    public EsqlQuery(JsonFields body) {
        text = body.requireString("query");
        parameters = Objects.requireNonNullElse(body.getNode("params"), Json.MAPPER.createArrayNode());
        filter = body.getNode("filter");
        locale = body.getParsed("locale", Locale.US, DateFormat::parseLocale);
        parsedQuery = ParsedQuery.parse(text);
    }

    /** Returns the index expression of {@code FROM}, or null for {@code ROW}. */
    public @Nullable String getIndexExpression() {
        return parsedQuery.getIndexExpression();
    }

    /**
     * Plans with the local metadata first, which costs no request. If that fails, or a shard has other fields, it asks the
     * shards for theirs.
     */
    public ResultTable execute(Target target, SearchTask task) throws IOException, InterruptedException {
        // Elasticsearch counts from the year 1, and the shards on release 0.4.0 from the year 0.
        originYear = target.hasFeatureLevel(Release.FEATURE_LEVEL_0_5_0) ? 1 : 0;
        if (parsedQuery.tree().from() == null) {
            Evaluation evaluation = new Evaluation(task);
            return runSteps(
                    addWarnings(createPlan(List.of(), Set.of(), false, task), evaluation),
                    0,
                    consumer -> consumer.accept(new Page(evaluation, 1)),
                    evaluation);
        }
        List<IndexFields> indices = target.listLocalFields();
        for (int attempt = indices.isEmpty() ? 2 : 1; ; attempt++) {
            try {
                return searchIndices(
                        attempt == 1 ? indices : collectFields(target), attempt < MAX_ATTEMPT_COUNT, target, task);
            } catch (StoreException e) {
                boolean isStale = e.getType().equals(PlannedSearch.STALE_FIELDS_ERROR_TYPE);
                if (isStale && attempt == MAX_ATTEMPT_COUNT) {
                    throw new StoreException(503, e.getType(), e.getReason());
                }
                if (!isStale && (attempt > 1 || !e.getType().equals(Location.VERIFICATION_ERROR_TYPE))) {
                    throw e;
                }
            }
        }
    }

    private List<IndexFields> collectFields(Target target) {
        try {
            List<IndexFields> indices = target.collectFields();
            if (!indices.isEmpty()) {
                return indices;
            }
        } catch (StoreException | CompletionException e) {
            if (StoreException.from(e).getStatus() != 404) {
                throw e;
            }
        }
        throw new Location(parsedQuery.tree().from())
                .createError("Unknown index [" + Location.abbreviateText(requireNonNull(getIndexExpression())) + "]");
    }

    /** @param unsignedNames the fields with signed and unsigned integers that are read as unsigned */
    private Plan createPlan(
            List<IndexFields> indices, Set<String> unsignedNames, boolean requiresAllFields, SearchTask task) {
        List<Field> fields = FieldResolver.resolveFields(
                        parsedQuery.fieldPatterns(),
                        indices.stream().map(IndexFields::catalog).toList())
                .values()
                .stream()
                .map(field -> unsignedNames.contains(field.name()) ? field.toUnindexed(DataType.UNSIGNED_LONG) : field)
                .map(field -> indices.stream().anyMatch(index -> FieldResolver.hasSharedKeyword(field, index.catalog))
                        ? field.toUnindexed(field.type())
                        : field)
                .toList();
        int maxHitCount = indices.stream()
                .mapToInt(entry -> entry.index.settings().get(IndexSettings.MAX_RESULT_WINDOW))
                .min()
                .orElse(0);
        PlanDefinition definition = new PlanDefinition(
                text,
                parameters,
                locale.toLanguageTag(),
                parsedQuery.usesTime() ? nowMillis : 0,
                fields,
                maxHitCount,
                requiresAllFields,
                originYear);
        return Plan.resolve(definition.encode(), task);
    }

    private static Plan addWarnings(Plan plan, Evaluation evaluation) {
        plan.warnings.forEach(evaluation::addWarning);
        return plan;
    }

    /**
     * No type has both signed and unsigned integers exactly, so such a field is a double. It becomes unsigned if it has no negative
     * value, and the query needs no arithmetic on it.
     */
    private Plan createExactPlan(List<IndexFields> indices, boolean requiresAllFields, Target target, SearchTask task)
            throws IOException, InterruptedException {
        Plan plan = createPlan(indices, Set.of(), requiresAllFields, task);
        Set<String> unsignedNames = new HashSet<>();
        for (Variable variable : plan.listRequiredVariables(0)) {
            Field field = variable.field;
            if (field != null
                    && field.type() == DataType.DOUBLE
                    && indices.stream().allMatch(index -> Field.hasOnlyIntegers(field.name(), index.catalog))
                    && target.hasFeatureLevel(Release.FEATURE_LEVEL_0_5_0)
                    && !hasNegativeValue(field, target)) {
                unsignedNames.add(field.name());
            }
        }
        try {
            return unsignedNames.isEmpty() ? plan : createPlan(indices, unsignedNames, requiresAllFields, task);
        } catch (StoreException e) {
            if (e.getStatus() != 400) {
                throw e;
            }
            return plan;
        }
    }

    private static boolean hasNegativeValue(Field field, Target target) throws IOException, InterruptedException {
        ObjectNode body = Json.MAPPER.createObjectNode().put("size", 0).put("track_total_hits", 1);
        body.putObject("query").putObject("range").putObject(field.name()).put("lt", 0);
        return target.executeSearch(body).getTotalHits() > 0;
    }

    private ResultTable searchIndices(
            List<IndexFields> indices, boolean requiresAllFields, Target target, SearchTask task)
            throws IOException, InterruptedException {
        Evaluation evaluation = new Evaluation(task);
        Plan plan = addWarnings(createExactPlan(indices, requiresAllFields, target, task), evaluation);
        for (Variable variable : plan.listRequiredVariables(0)) {
            if (variable.field != null
                    && variable.type() != DataType.UNSUPPORTED
                    && !variable.field.problem().isEmpty()) {
                evaluation.addWarning("Field [" + variable.field.name() + "] " + variable.field.problem());
            }
        }
        SearchResult result = target.executeSearch(plan.createSearchBody(filter));
        AtomicReference<ResultTable> table = new AtomicReference<>();
        result.runFinalComputation(() -> table.set(runSteps(
                plan,
                plan.mergedStepIndex + 1,
                consumer -> emitMergedRows(plan, result, task, evaluation, consumer),
                evaluation)));
        return requireNonNull(table.get());
    }

    /** Passes the result of the last step that the shards ran. */
    private static void emitMergedRows(
            Plan plan, SearchResult result, SearchTask task, Evaluation evaluation, Consumer<Page> consumer) {
        switch (plan.strategy) {
            case COUNT -> {
                GroupCollector counts = (GroupCollector) plan.createCollector(0, evaluation);
                counts.addRowCount(new Object[0], result.getTotalHits());
                counts.emitPages(consumer);
            }
            case HITS -> {
                List<Variable> variables = plan.listRequiredVariables(1);
                List<BytesRef> hits = result.getRenderedHits();
                Page.forEachPage(
                        variables,
                        hits.size(),
                        row -> {
                            WireReader reader =
                                    new WireReader(hits.get(row).bytes, hits.get(row).offset, hits.get(row).length);
                            @Nullable Object[] cells = RowCollector.readCells(variables, reader);
                            if (reader.hasRemaining()) {
                                evaluation.mergeWarnings(reader);
                            }
                            return cells;
                        },
                        evaluation,
                        consumer);
            }
            case SCAN -> {
                ScanAggregation.State state =
                        ((ScanAggregation.Result) result.getAggregations().getResult(0)).getState(task);
                state.collector().emitPages(consumer);
                state.evaluation().getWarnings().forEach(evaluation::addWarning);
            }
        }
    }

    /** Runs the steps from {@code start} on. {@code input} passes its pages to a consumer. */
    private static ResultTable runSteps(Plan plan, int start, Consumer<Consumer<Page>> input, Evaluation evaluation) {
        if (start < plan.steps.size()) {
            int end = plan.findCollectingStep(start);
            Collector collector = plan.createCollector(end, evaluation);
            input.accept(plan.connectSteps(start, collector));
            return runSteps(plan, end + 1, collector::emitPages, evaluation);
        }
        List<@Nullable Object[]> rows = new ArrayList<>();
        input.accept(page -> {
            List<CellBlock> blocks = plan.columns.values().stream()
                    .map(column -> column.evaluate(page))
                    .toList();
            for (int row = 0; row < page.rowCount; row++) {
                @Nullable Object[] cells = new Object[blocks.size()];
                for (int index = 0; index < cells.length; index++) {
                    cells[index] =
                            blocks.get(index).type.formatCell(blocks.get(index).getCell(row));
                    evaluation.reserveRetainedBytes(Cells.estimateBytes(cells[index]));
                }
                rows.add(cells);
            }
        });
        // The evaluation drops warnings past its limit, which must not hide this one.
        Set<String> warnings = new LinkedHashSet<>(evaluation.getWarnings());
        if (rows.size() > CommandAnalyzer.MAX_ROW_COUNT) {
            rows.removeLast();
            warnings.add(CommandAnalyzer.TRUNCATION_WARNING);
        }
        return new ResultTable(
                plan.columns.entrySet().stream()
                        .map(column -> new ResultTable.Header(
                                column.getKey(), column.getValue().type().getName()))
                        .toList(),
                rows,
                List.copyOf(warnings));
    }
}
