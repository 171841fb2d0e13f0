package io.seqstore.search.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.RuleRangeQuery;
import io.seqstore.search.query.field.ExistsQueries;
import io.seqstore.search.query.field.FieldQueries;
import io.seqstore.search.query.field.RangeBounds;
import io.seqstore.search.query.field.TermPatterns;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.util.automaton.Automaton;
import org.jspecify.annotations.Nullable;

/** Parses the query DSL of one request and enforces its limits. Not thread-safe. */
public final class QueryParser {
    private static final int MAX_DEPTH = 32;
    private static final int MAX_TERM_COUNT = 65_536;

    private final long nowMillis;
    private int clauseCount;
    private int depth;
    private final Map<String, QueryDefinition> namedQueries = new TreeMap<>();
    private final Set<String> parsedTypes = new TreeSet<>();

    /** @param nowMillis the coordinator's time, which {@code now} means on every shard */
    public QueryParser(long nowMillis) {
        this.nowMillis = nowMillis;
    }

    public long getNowMillis() {
        return nowMillis;
    }

    /** Returns the queries with a {@code _name} that have been parsed so far, in name order. Of several with one name, the last counts. */
    public Map<String, QueryDefinition> copyNamedQueries() {
        return new TreeMap<>(namedQueries);
    }

    /** Returns the types of the queries that have been parsed so far, in name order. */
    public List<String> listParsedTypes() {
        return List.copyOf(parsedTypes);
    }

    public QueryDefinition parseQuery(@Nullable JsonNode definition) {
        if (definition == null) {
            return _ -> Queries.ALL;
        }
        if (++clauseCount > Queries.MAX_CLAUSE_COUNT) {
            throw createClauseLimitError(null);
        }
        if (++depth > MAX_DEPTH) {
            throw JsonFields.createError("the query is nested deeper than the limit of [" + MAX_DEPTH + "] levels");
        }
        Map.Entry<String, JsonNode> entry = JsonFields.getOnlyEntry("query", definition);
        QueryDefinition query = parseByType(entry.getKey(), entry.getValue());
        parsedTypes.add(entry.getKey());
        depth--;
        return query;
    }

    public static StoreException createClauseLimitError(@Nullable Throwable cause) {
        return new StoreException(
                400,
                "too_many_clauses",
                "the query has more than the limit of [" + Queries.MAX_CLAUSE_COUNT + "] clauses",
                cause);
    }

    private QueryDefinition parseByType(String type, JsonNode body) {
        return switch (type) {
            case "match_all" -> parseOptions(type, body, _ -> _ -> Queries.ALL);
            case "match_none" -> parseOptions(type, body, _ -> _ -> Queries.NONE);
            case "bool" -> parseOptions(type, body, this::parseBool);
            case "constant_score" -> parseOptions(type, body, this::parseConstantScore);
            case "dis_max" -> parseOptions(type, body, this::parseDisjunctionMax);
            case "exists" -> parseOptions(type, body, QueryParser::parseExists);
            case "has_value", "has_multiple_values" ->
                parseOptions(type, body, fields -> MultipleValuesQuery.parseDefinition(type, fields));
            case "mapping_version" -> parseOptions(type, body, QueryParser::parseMappingVersion);
            case "ids" -> parseOptions(type, body, fields -> parseValueList("_id", fields.getNode("values")));
            case "terms" -> parseOptions(type, body, QueryParser::parseTerms);
            case "multi_match" -> parseOptions(type, body, TextQueries::parseMultiMatch);
            case "query_string" -> parseOptions(type, body, QueryStringParser::parseDefinition);
            case "simple_query_string" -> parseOptions(type, body, SimpleQueryStringParser::parseDefinition);
            case "match", "match_phrase" ->
                parseFieldQuery(type, body, "query", (field, fields) -> TextQueries.parseMatch(type, field, fields));
            case "match_phrase_prefix" -> parseFieldQuery(type, body, "query", TextQueries::parsePhrasePrefix);
            case "range" -> parseFieldQuery(type, body, "value", QueryParser::parseRange);
            case "term", "prefix", "wildcard", "regexp" ->
                parseFieldQuery(type, body, "value", (field, fields) -> parseTermLevel(type, field, fields));
            case "fuzzy" -> parseFieldQuery(type, body, "value", QueryParser::parseFuzzy);
            default -> throw JsonFields.createError("query type [" + type + "] is not supported");
        };
    }

    private QueryDefinition parseOptions(String type, JsonNode body, Function<JsonFields, QueryDefinition> parser) {
        JsonFields fields = new JsonFields(type, body);
        float boost = (float) fields.getDouble("boost", 1);
        // A [terms] query can be on a field of that name.
        String name = body.path("_name").isArray() ? null : fields.getString("_name");
        QueryDefinition query = parser.apply(fields);
        fields.rejectUnreadKeys();
        if (name != null) {
            namedQueries.put(name, query);
        }
        return boost == 1 ? query : context -> Queries.applyBoost(query.toQuery(context), boost);
    }

    /** Parses {@code {field: {options}}} or its short form {@code {field: value}}. */
    private QueryDefinition parseFieldQuery(
            String type, JsonNode body, String valueKey, BiFunction<String, JsonFields, QueryDefinition> parser) {
        Map.Entry<String, JsonNode> entry = JsonFields.getOnlyEntry(type, body);
        JsonNode options = entry.getValue().isObject()
                ? entry.getValue()
                : Json.MAPPER.createObjectNode().set(valueKey, entry.getValue());
        return parseOptions(type, options, fields -> parser.apply(entry.getKey(), fields));
    }

    private static QueryDefinition parseMappingVersion(JsonFields fields) {
        int first = fields.getInt("gte", 0, 0);
        int last = fields.getInt("lte", Integer.MAX_VALUE, 0);
        return _ -> RuleRangeQuery.matchVersions(first, last);
    }

    private List<QueryDefinition> parseClauses(JsonFields fields, String key) {
        return JsonFields.toElements(fields.getNode(key)).stream()
                .map(this::parseQuery)
                .toList();
    }

    private QueryDefinition parseBool(JsonFields fields) {
        Map<BooleanClause.Occur, List<QueryDefinition>> clauses = new TreeMap<>();
        for (BooleanClause.Occur occur : BooleanClause.Occur.values()) {
            clauses.put(occur, parseClauses(fields, occur.name().toLowerCase(Locale.ROOT)));
        }
        String minimumShouldMatch = fields.getString("minimum_should_match");
        fields.getChoice("adjust_pure_negative", "true");
        boolean startsWithIndexFilter = JsonFields.toElements(fields.getNode("filter")).stream()
                .limit(1)
                .anyMatch(filter -> filter.path("terms").has("_index"));
        return context -> {
            // The clauses for other indices, such as their alias filters, need not fit the mapping of this one.
            if (startsWithIndexFilter
                    && clauses.getOrDefault(BooleanClause.Occur.FILTER, List.of())
                            .getFirst()
                            .toQuery(context)
                            .equals(Queries.NONE)) {
                return Queries.NONE;
            }
            BooleanQuery.Builder builder = new BooleanQuery.Builder();
            clauses.forEach((occur, definitions) -> {
                for (QueryDefinition definition : definitions) {
                    builder.add(definition.toQuery(context), occur);
                }
            });
            BooleanQuery query = builder.build();
            return query.clauses().isEmpty()
                    ? Queries.ALL
                    : Queries.completeNegation(Queries.applyMinimumShouldMatch(query, minimumShouldMatch));
        };
    }

    private QueryDefinition parseConstantScore(JsonFields fields) {
        QueryDefinition filter = parseQuery(fields.requireNode("filter"));
        return context -> new ConstantScoreQuery(filter.toQuery(context));
    }

    private QueryDefinition parseDisjunctionMax(JsonFields fields) {
        List<QueryDefinition> clauses = parseClauses(fields, "queries");
        float tieBreaker = (float) fields.getDouble("tie_breaker", 0);
        return context -> new DisjunctionMaxQuery(
                clauses.stream().map(clause -> clause.toQuery(context)).toList(), tieBreaker);
    }

    private static QueryDefinition parseExists(JsonFields fields) {
        String field = fields.requireString("field");
        return context -> ExistsQueries.createQuery(context, field);
    }

    private static QueryDefinition parseTerms(JsonFields fields) {
        List<String> names = fields.getUnreadKeys();
        if (names.size() != 1) {
            throw JsonFields.createError("[terms] requires exactly one field, but has " + names);
        }
        JsonNode values = fields.requireNode(names.getFirst());
        if (!values.isArray()) {
            throw JsonFields.createError("[terms] requires an array of values; a terms lookup is not supported");
        }
        return parseValueList(names.getFirst(), values);
    }

    private static QueryDefinition parseValueList(String field, @Nullable JsonNode definition) {
        List<JsonNode> values = JsonFields.toElements(definition);
        if (values.size() > MAX_TERM_COUNT) {
            throw StoreException.ofIllegalArgument("the query lists [" + values.size() + "] values of [" + field
                    + "], which exceeds the limit of [" + MAX_TERM_COUNT + "]");
        }
        values.forEach(value -> JsonFields.requireScalar(field, value));
        return context -> FieldQueries.createTermsQuery(context, field, values);
    }

    private static QueryDefinition parseRange(String field, JsonFields fields) {
        RangeBounds bounds = RangeBounds.parse(fields);
        return context -> FieldQueries.createRangeQuery(context, field, bounds);
    }

    private static QueryDefinition parseTermLevel(String type, String field, JsonFields fields) {
        String valueKey = type.equals("wildcard") && fields.getNode(type) != null ? type : "value";
        JsonNode value = JsonFields.requireScalar(type, fields.requireNode(valueKey));
        boolean ignoreCase = fields.getBoolean("case_insensitive", false);
        if (type.equals("term") && !ignoreCase) {
            return context -> FieldQueries.createTermQuery(context, field, value);
        }
        fields.getChoice("rewrite", "constant_score", "constant_score_blended");
        Function<String, Automaton> compiler = switch (type) {
            case "term" -> text -> TermPatterns.compileWildcard(TermPatterns.escapeWildcard(text), true);
            case "prefix" -> text -> TermPatterns.compilePrefix(text, ignoreCase);
            case "wildcard" -> text -> TermPatterns.compileWildcard(text, ignoreCase);
            default -> {
                fields.ignoreKeys("max_determinized_states");
                int flags =
                        fields.getParsed("flags", TermPatterns.parseRegexpFlags("ALL"), TermPatterns::parseRegexpFlags);
                yield text -> TermPatterns.compileRegexp(text, flags, ignoreCase);
            }
        };
        return context -> type.equals("term")
                ? FieldQueries.createCaseInsensitiveQuery(context, field, value, compiler)
                : FieldQueries.createPatternQuery(context, field, type, value.asText(), compiler);
    }

    private static QueryDefinition parseFuzzy(String field, JsonFields fields) {
        String term = fields.requireString("value");
        Fuzziness fuzziness = Fuzziness.parse(fields, "AUTO", "prefix_length", "transpositions");
        Fuzziness.validateExpansionLimit(fields, "max_expansions", true);
        return context -> FieldQueries.createPatternQuery(context, field, "fuzzy", term, fuzziness::compileTerm);
    }
}
