package io.seqstore.search.query.field;

import static io.seqstore.search.mapping.FieldMapping.TIMESTAMP_NAME;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.TimeBounds;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** The ranges of {@code @timestamp} that every match of a search lies in, and what else decides whether it can omit an index. */
public final class TimeFilter {
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** Each range is resolved once per combination of types. Further ones are ignored, which only omits less. */
    private static final int MAX_RANGE_COUNT = 8;

    /** The coordinator caches the types of these fields, and so their names. */
    private static final int MAX_FIELD_CHARACTERS = 2_048;

    private final List<RangeBounds> ranges = new ArrayList<>();
    private final Set<String> typedFields = new TreeSet<>();
    private final long nowMillis;
    private boolean readsUnmatchedDocuments;

    private TimeFilter(long nowMillis) {
        this.nowMillis = nowMillis;
    }

    /** Returns null if the search has no such range, is malformed, or depends on documents that it does not match. */
    public static @Nullable TimeFilter findInSearch(JsonNode body, long nowMillis) {
        TimeFilter filter = new TimeFilter(nowMillis);
        try {
            filter.collectRanges(body.path("query"));
        } catch (StoreException _) {
            return null;
        }
        filter.collectSortFields(body.path("sort"));
        List.of("aggs", "aggregations", "collapse").forEach(key -> filter.collectFields(key, body.path(key)));
        boolean hasFewFields =
                filter.typedFields.stream().mapToLong(String::length).sum() <= MAX_FIELD_CHARACTERS;
        return !filter.ranges.isEmpty() && !filter.readsUnmatchedDocuments && hasFewFields ? filter : null;
    }

    private void collectRanges(JsonNode query) {
        JsonNode range = query.path("range").path(TIMESTAMP_NAME);
        if (range.isObject() && ranges.size() < MAX_RANGE_COUNT) {
            ranges.add(RangeBounds.parse(new JsonFields("range", range)));
        }
        for (String pointer : List.of("/bool/filter", "/bool/must", "/constant_score/filter")) {
            JsonNode clauses = query.at(pointer);
            if (clauses.isContainerNode()) {
                JsonFields.toElements(clauses).forEach(this::collectRanges);
            }
        }
    }

    private void collectFields(String key, JsonNode value) {
        if (key.equals("field") && value.isTextual()) {
            typedFields.add(value.asText());
        } else if (key.equals("sort")) {
            collectSortFields(value);
        }
        // The empty buckets of a histogram come from its bounds; those of other aggregations come from all documents.
        readsUnmatchedDocuments |=
                !key.endsWith("histogram") && value.path("min_doc_count").asInt(1) == 0;
        if (value.isArray()) {
            value.forEach(element -> collectFields(key, element));
        }
        value.forEachEntry(this::collectFields);
    }

    private void collectSortFields(JsonNode sort) {
        for (JsonNode key : JsonFields.toElements(sort)) {
            if (key.isTextual()) {
                typedFields.add(key.asText());
            }
            key.fieldNames().forEachRemaining(typedFields::add);
        }
    }

    /** Returns the fields that the search sorts or aggregates on. Their types in any index can shape the response. */
    public List<String> listTypedFields() {
        return List.copyOf(typedFields);
    }

    /** Returns a value that is equal for two catalogs if they resolve every range alike, and give {@code fields} the same types. */
    public static List<Object> describeTypes(MappedFields catalog, List<String> fields) {
        FieldMapping timestamp = findTimestamp(catalog);
        List<Object> types = new ArrayList<>();
        types.add(timestamp == null ? List.of() : List.of(timestamp, catalog.getInputDatePattern(timestamp)));
        for (String field : fields) {
            types.add(List.of(catalog.getVariants(field), catalog.listKeyPaths(field)));
        }
        return types;
    }

    /** Returns bounds that a shard with {@code catalog} must all overlap to match. A document can have several timestamps. */
    public List<TimeBounds> resolveRanges(MappedFields catalog) {
        FieldMapping timestamp = findTimestamp(catalog);
        if (timestamp == null) {
            return List.of(TimeBounds.ALL);
        }
        try {
            return ranges.stream()
                    .map(bounds -> NumericRange.resolve(catalog, nowMillis, new SearchField(timestamp), bounds))
                    .map(range -> toMillis(timestamp, range.lower(), range.upper()))
                    .toList();
        } catch (StoreException | IllegalArgumentException _) {
            // The shards report the error.
            return List.of(TimeBounds.ALL);
        }
    }

    /**
     * Returns bounds that cover the timestamps of {@code view}, or null if it must be searched whatever the range, because it can
     * cause a warning or decide how other shards read the query. Throws status 503 while a field awaits its type.
     */
    public static @Nullable TimeBounds computeBounds(SearchView view) throws IOException {
        view.getFields().requireAllSettled();
        if (view.getReader().maxDoc() == 0) {
            return TimeBounds.EMPTY;
        }
        FieldMapping timestamp = findTimestamp(view.getCatalog());
        if (timestamp == null
                || !view.getFields().untypedSegments().isEmpty()
                || view.getFields().hasIgnoredValues(TIMESTAMP_NAME)) {
            return null;
        }
        TimeBounds bounds = TimeBounds.EMPTY;
        for (LeafReaderContext segment : view.getSearcher().getLeafContexts()) {
            DocValuesSkipper skipper = new SearchField(timestamp).getSkipper(segment.reader());
            if (skipper != null) {
                bounds = bounds.computeUnion(toMillis(timestamp, skipper.minValue(), skipper.maxValue()));
            }
        }
        // Empty bounds would stay valid under any later mapping.
        return bounds.equals(TimeBounds.EMPTY) ? null : bounds;
    }

    /** Returns null unless the timestamp has one variant, which is a date. The target of an alias could change. */
    private static @Nullable FieldMapping findTimestamp(MappedFields catalog) {
        List<FieldMapping> variants = catalog.getVariants(TIMESTAMP_NAME);
        FieldMapping field = variants.size() == 1 ? variants.getFirst() : null;
        return field != null
                        && field.name().equals(TIMESTAMP_NAME)
                        && field.kind().isDate()
                        && field.isSearchable()
                ? field
                : null;
    }

    private static TimeBounds toMillis(FieldMapping timestamp, long lower, long upper) {
        long divisor = timestamp.kind() == FieldKind.DATE_NANOS ? NANOS_PER_MILLI : 1;
        return lower > upper
                ? TimeBounds.EMPTY
                : new TimeBounds(Math.floorDiv(lower, divisor), Math.floorDiv(upper, divisor));
    }
}
