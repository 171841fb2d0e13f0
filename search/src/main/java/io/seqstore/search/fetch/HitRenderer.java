package io.seqstore.search.fetch;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadCapability;
import com.fasterxml.jackson.core.util.JacksonFeatureSet;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.batch.Operation;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.query.HighlightTerms;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.query.sort.Hit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;

/** The fetch phase on one shard: reads the documents of hits and renders each as a JSON object, without its sort values. Not thread-safe. */
public final class HitRenderer {
    private record HighlightedField(SourceValues values, FieldHighlighter highlighter) {}

    private final FetchOptions options;
    private final QueryContext context;
    private final HitFields hitFields;
    private final HighlightTerms queryTerms;

    private final Map<String, HighlightedField> highlightedFields = new LinkedHashMap<>();

    private final Map<String, Weight> namedWeights = new LinkedHashMap<>();

    /** The matches of each named query in the current segment. */
    private final Map<String, Bits> namedMatches = new LinkedHashMap<>();

    public HitRenderer(FetchOptions options, QueryDefinition query, QueryContext context) {
        this.options = options;
        this.context = context;
        this.hitFields = new HitFields(options, context);

        queryTerms =
                options.highlights().isEmpty() ? new HighlightTerms() : HighlightTerms.ofQuery(query.toQuery(context));
        for (HighlightOptions highlight : options.highlights()) {
            context.expandFieldPattern(highlight.fieldPattern())
                    .forEach(name -> addHighlighter(highlight, name, highlightedFields));
        }
    }

    private void addHighlighter(HighlightOptions highlight, String name, Map<String, HighlightedField> fields) {
        for (SearchField field : context.resolveVariants(name)) {
            HighlightTerms terms = queryTerms.selectField(field, highlight.requiresFieldMatch());
            if (!terms.isEmpty() && (field.getKind() == FieldKind.TEXT || field.getKind() == FieldKind.KEYWORD)) {
                fields.put(
                        name,
                        new HighlightedField(
                                new SourceValues(field, context.getView().getFields()),
                                new FieldHighlighter(field, terms, highlight, hitFields.budget)));
            }
        }
    }

    /** The pattern {@code *} can stand for millions of untyped paths, so those are taken from each source. */
    private Map<String, HighlightedField> resolveHighlightedFields(JsonNode source) {
        Map<String, HighlightedField> fields = new LinkedHashMap<>(highlightedFields);
        ViewFields viewFields = context.getView().getFields();
        for (HighlightOptions highlight : options.highlights()) {
            if (highlight.fieldPattern().equals("*")
                    && !viewFields.untypedSegments().isEmpty()) {
                SourceValues.listKeyedNames(source, viewFields, hitFields.budget).stream()
                        .filter(viewFields.catalog()::isPastLimit)
                        .forEach(name -> addHighlighter(highlight, name, fields));
            }
        }
        return fields;
    }

    /** @param loader see {@link StoredDocument#loadChunk} */
    public void renderHits(
            List<Hit> hits, Function<long[], List<StoredDocument>> loader, BiConsumer<Hit, byte[]> consumer)
            throws IOException {
        List<LeafReaderContext> segments = context.getSearcher().getLeafContexts();
        Map<Integer, List<Hit>> hitsBySegment = groupBySegment(hits, segments);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(output).setRootValueSeparator(null)) {
            for (Map.Entry<Integer, List<Hit>> entry : hitsBySegment.entrySet()) {
                LeafReaderContext segment = segments.get(entry.getKey());
                hitFields.openSegment(segment);
                openNamedQueries(segment);
                long[] seqNos = readSeqNos(segment, entry.getValue());
                int next = 0;
                while (next < seqNos.length) {
                    context.getTask().checkActive();
                    for (StoredDocument document : StoredDocument.loadChunk(loader, seqNos, next, seqNos.length)) {
                        Hit hit = entry.getValue().get(next++);
                        renderHit(hit, hit.document() - segment.docBase, document, generator);
                        generator.flush();
                        hitFields.budget.releaseAll();
                        context.getTask().reserveBytes(2L * output.size());
                        consumer.accept(hit, output.toByteArray());
                        output.reset();
                    }
                }
            }
        }
    }

    /** Returns the hits of each segment in document order, by the segment's index. */
    public static Map<Integer, List<Hit>> groupBySegment(List<Hit> hits, List<LeafReaderContext> segments) {
        return hits.stream()
                .sorted(Comparator.comparingInt(Hit::document))
                .collect(Collectors.groupingBy(hit -> ReaderUtil.subIndex(hit.document(), segments)));
    }

    private void openNamedQueries(LeafReaderContext segment) throws IOException {
        for (Map.Entry<String, QueryDefinition> query : options.namedQueries().entrySet()) {
            Weight weight = namedWeights.get(query.getKey());
            if (weight == null) {
                weight = context.createWeight(query.getValue(), ScoreMode.COMPLETE_NO_SCORES);
                namedWeights.put(query.getKey(), weight);
            }
            context.getTask().checkActive();
            namedMatches.put(query.getKey(), new SegmentMatches(context, segment, weight).toSequentialBits());
        }
    }

    private long[] readSeqNos(LeafReaderContext segment, List<Hit> hits) throws IOException {
        long[] seqNos = new long[hits.size()];
        context.getView()
                .getSeqNos(segment.reader())
                .longValues(
                        seqNos.length,
                        hits.stream()
                                .mapToInt(hit -> hit.document() - segment.docBase)
                                .toArray(),
                        seqNos,
                        -1);
        return seqNos;
    }

    private void renderHit(Hit hit, int segmentDocument, StoredDocument document, JsonGenerator generator)
            throws IOException {
        generator.writeStartObject();
        renderMetadata(hit, document, generator);
        writeUnlessEmpty("_ignored", hitFields.readIgnoredFields(segmentDocument), generator);
        if (options.sourceFilter() != null) {
            generator.writeFieldName("_source");
            RawJson.writeValue(generator, new BytesRef(options.sourceFilter().filterSource(document.source())));
        }
        boolean needsTree = !options.fields().isEmpty() || !queryTerms.isEmpty();
        long treeBytes = needsTree ? 16L * document.source().length : 0;
        context.getTask().reserveBytes(treeBytes);
        JsonNode source = needsTree ? parseSource(document.source()) : MissingNode.getInstance();
        writeUnlessEmpty("fields", hitFields.readFields(segmentDocument, source), generator);
        ObjectNode highlights = Json.MAPPER.createObjectNode();
        resolveHighlightedFields(source)
                .forEach((name, field) -> field.highlighter
                        .highlightValues(field.values.extractValues(source))
                        .forEach(fragment -> highlights.withArrayProperty(name).add(fragment)));
        writeUnlessEmpty("highlight", highlights, generator);
        context.getTask().releaseBytes(treeBytes);
        if (!namedMatches.isEmpty()) {
            ArrayNode names = Json.MAPPER.createArrayNode();
            namedMatches.forEach((name, matches) -> {
                if (matches.get(segmentDocument)) {
                    names.add(name);
                }
            });
            writeUnlessEmpty("matched_queries", names, generator);
        }
        generator.writeEndObject();
    }

    /** Every value of a repeated key is indexed, so they become one array. */
    private static JsonNode parseSource(byte[] source) throws IOException {
        try (JsonParser parser = new JsonParserDelegate(Json.MAPPER.createParser(source)) {
            @Override
            public JacksonFeatureSet<StreamReadCapability> getReadCapabilities() {
                return super.getReadCapabilities().with(StreamReadCapability.DUPLICATE_PROPERTIES);
            }
        }) {
            return Json.MAPPER.readTree(parser);
        }
    }

    private void renderMetadata(Hit hit, StoredDocument document, JsonGenerator generator) throws IOException {
        Operation operation = document.operation();
        generator.writeStringField("_index", context.getIndex().name());
        if (options.showsMetadata()) {
            generator.writeStringField("_id", operation.getId());
        }
        if (options.showsVersion()) {
            generator.writeNumberField("_version", operation.version());
        }
        if (options.showsSeqNo()) {
            generator.writeNumberField("_seq_no", operation.seqNo());
            generator.writeNumberField("_primary_term", document.term());
        }
        if (Float.isNaN(hit.score())) {
            generator.writeNullField("_score");
        } else {
            generator.writeNumberField("_score", hit.score());
        }
        if (options.showsMetadata() && operation.routing() != null) {
            generator.writeStringField("_routing", operation.routing());
        }
    }

    private static void writeUnlessEmpty(String name, JsonNode value, JsonGenerator generator) throws IOException {
        if (!value.isEmpty()) {
            generator.writeObjectField(name, value);
        }
    }
}
