package io.seqstore.node.esql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.aggregation.Aggregations;
import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.fetch.HitRenderer;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;

/** The query of a search that runs a {@link Plan}. Before a shard is searched, it checks that the plan fits the shard's fields. */
public final class PlannedSearch implements QueryDefinition {
    /** The coordinator's metadata lacked a field or type of the shard. */
    static final String STALE_FIELDS_ERROR_TYPE = "stale_fields_exception";

    private static final int ROWS_PER_FETCH = 256;

    private final Plan plan;
    private final QueryDefinition query;

    private PlannedSearch(Plan plan, QueryDefinition query) {
        this.plan = plan;
        this.query = query;
    }

    /** As {@link SearchSource#parse}, on the coordinator. A client cannot send a plan, which is an object and not JSON. */
    public static SearchSource parseLocalBody(ObjectNode body, long nowMillis) {
        return body.get(Plan.BODY_KEY) instanceof POJONode node && node.getPojo() instanceof Plan plan
                ? createSource(plan, body, nowMillis)
                : SearchSource.parse(body, nowMillis);
    }

    /** As {@link SearchSource#parse}, for the body that a coordinator has sent. */
    public static SearchSource parseRemoteBody(JsonNode body, long nowMillis, SearchTask task) {
        JsonNode definition = body.get(Plan.BODY_KEY);
        return definition == null
                ? SearchSource.parse(body, nowMillis)
                : createSource(Plan.resolve(definition.asText(), task), (ObjectNode) body, nowMillis);
    }

    private static SearchSource createSource(Plan plan, ObjectNode body, long nowMillis) {
        SearchSource source =
                SearchSource.parse(body.objectNode().<ObjectNode>setAll(body).without(Plan.BODY_KEY), nowMillis);
        return source.toInternal(
                new PlannedSearch(plan, source.query()),
                plan.strategy == Plan.Strategy.SCAN
                        ? Aggregations.ofSingle(new ScanAggregation(plan))
                        : source.aggregations());
    }

    @Override
    public Query toQuery(QueryContext context) {
        checkFields(context);
        return query.toQuery(context);
    }

    private void checkFields(QueryContext context) {
        ViewFields view = context.getView().getFields();
        Set<String> patterns = plan.parsedQuery.fieldPatterns();
        if (!view.unsettledSegments().isEmpty()) {
            // These throw for a field whose type is undecided.
            patterns.forEach(pattern -> {
                var _ = Wildcards.isPattern(pattern) ? view.expandPattern(pattern) : view.getVariants(pattern);
            });
        }
        Map<String, Field> shardFields = FieldResolver.resolveFields(patterns, List.of(view.catalog()));
        for (Field planned : plan.definition.fields()) {
            Field actual = shardFields.remove(planned.name());
            if (actual != null && view.catalog().hasPrecedingKey(planned.name())) {
                checkFlattenedKey(planned, context);
                actual = Field.findInCatalog(planned.name(), view.catalog());
            }
            if (actual != null
                    && actual.type().isNumber()
                    && planned.type() == DataType.UNSIGNED_LONG
                    && planned.indexedName().isEmpty()
                    && Field.hasOnlyIntegers(planned.name(), view.catalog())) {
                actual = actual.toUnindexed(DataType.UNSIGNED_LONG);
            }
            if (actual != null
                    ? !planned.merge(actual).equals(planned)
                    : FieldResolver.hasUnrelatedKeyword(planned, view.catalog())) {
                throw createStaleFieldError(planned.name());
            }
            // A coordinator of release 0.4.0 would only repeat its plan.
            if (!plan.definition.allowsRelease4() && FieldResolver.hasSharedKeyword(planned, view.catalog())) {
                throw createStaleFieldError(planned.name());
            }
        }
        if (plan.definition.requiresAllFields() && !shardFields.isEmpty()) {
            throw createStaleFieldError(shardFields.keySet().iterator().next());
        }
    }

    /** Resolving the name in the query phase also tells the other shards whether this one has the key. */
    private static void checkFlattenedKey(Field planned, QueryContext context) {
        for (SearchField field : context.resolveVariants(planned.name())) {
            if (field.isFlattenedKey()
                    && !planned.indexedName().isEmpty()
                    && !planned.type().isString()
                    && context.getView().getFields().hasFlattenedKey(field.getName())) {
                throw createStaleFieldError(planned.name());
            }
            if (field.isUntyped()
                    && field.getKind().isNumeric()
                    && planned.type().isString()) {
                throw StoreException.ofIllegalArgument("field [" + field.getName()
                        + "] is past [index.mapping.total_fields.limit]; raise the limit or map the field");
            }
        }
    }

    private static StoreException createStaleFieldError(String name) {
        return new StoreException(
                400, STALE_FIELDS_ERROR_TYPE, "the type of field [" + name + "] changed during the query");
    }

    /**
     * The fetch phase on one shard: encodes each hit as a row of the variables that the later steps need. The first row of a
     * page is followed by the warnings so far, if there are any. Release 0.4.0 reads only the row.
     */
    public void renderHits(
            List<Hit> hits,
            QueryContext context,
            Function<long[], List<StoredDocument>> documentLoader,
            BiConsumer<Hit, byte[]> consumer)
            throws IOException {
        Evaluation evaluation = new Evaluation(context.getTask(), context::reserveBytes);
        List<Variable> variables = plan.listRequiredVariables(1);
        DocumentReader reader = new DocumentReader(variables, context, documentLoader, evaluation);
        List<LeafReaderContext> segments = context.getSearcher().getLeafContexts();
        WireWriter writer = new WireWriter();
        for (Map.Entry<Integer, List<Hit>> entry :
                HitRenderer.groupBySegment(hits, segments).entrySet()) {
            LeafReaderContext segment = segments.get(entry.getKey());
            reader.openSegment(segment, true);
            for (List<Hit> window : entry.getValue().stream()
                    .gather(Gatherers.windowFixed(ROWS_PER_FETCH))
                    .toList()) {
                evaluation.runPage(() -> {
                    Page page = new Page(
                            evaluation,
                            new Page.Documents(
                                    reader,
                                    window.stream()
                                            .mapToInt(hit -> hit.document() - segment.docBase)
                                            .toArray()));
                    List<CellBlock> blocks =
                            variables.stream().map(page::getBlock).toList();
                    for (int row = 0; row < page.rowCount; row++) {
                        for (CellBlock block : blocks) {
                            block.type.writeCell(block.getCell(row), writer);
                        }
                        if (row == 0 && !evaluation.getWarnings().isEmpty()) {
                            evaluation.writeWarnings(writer);
                        }
                        context.getTask().reserveBytes(2L * writer.getLength());
                        consumer.accept(window.get(row), writer.toByteArray());
                        writer.clear();
                    }
                });
            }
            reader.closeSegment();
        }
    }
}
