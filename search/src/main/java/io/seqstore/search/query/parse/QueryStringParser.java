package io.seqstore.search.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.field.ExistsQueries;
import io.seqstore.search.query.field.RangeBounds;
import io.seqstore.search.query.field.RangeQuery;
import io.seqstore.search.query.field.TermPatterns;
import io.seqstore.search.query.field.UntypedKinds;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** The {@code query_string} query: Lucene's classic grammar, with each term resolved by the type of its field. */
final class QueryStringParser extends org.apache.lucene.queryparser.classic.QueryParser {
    private static final Pattern COMPARISON = Pattern.compile("([<>])(=?)(.+)", Pattern.DOTALL);
    private static final float AUTOMATIC_FUZZINESS = 3;

    /** What selects the fields of a term that names none. */
    private enum FieldSource {
        FIELDS,
        DEFAULT_FIELD,
        INDEX_SETTING
    }

    private final QueryContext context;
    private final FieldSource fieldSource;
    private final QueryStringOptions options;
    private final boolean allowsLeadingWildcard;

    private QueryStringParser(
            QueryContext context,
            QueryStringOptions options,
            FieldSource fieldSource,
            int slop,
            boolean allowsLeadingWildcard) {
        super(null, Analyzers.getAnalyzer(Analyzers.STANDARD));
        this.context = context;
        this.options = options;
        this.fieldSource = fieldSource;
        this.allowsLeadingWildcard = allowsLeadingWildcard;
        setDefaultOperator(options.operator() == BooleanClause.Occur.MUST ? AND_OPERATOR : OR_OPERATOR);
        setPhraseSlop(slop);
        setFuzzyMinSim(AUTOMATIC_FUZZINESS);
    }

    static QueryDefinition parseDefinition(JsonFields fields) {
        boolean hasFieldList = !fields.getStrings("fields").isEmpty();
        List<String> patterns = fields.getStrings(hasFieldList ? "fields" : "default_field");
        FieldSource fieldSource = hasFieldList
                ? FieldSource.FIELDS
                : patterns.isEmpty() ? FieldSource.INDEX_SETTING : FieldSource.DEFAULT_FIELD;
        boolean sumsFields =
                fields.getChoice("type", "best_fields", "most_fields").equals("most_fields");
        QueryStringOptions options =
                QueryStringOptions.parse(fields, patterns, (float) fields.getDouble("tie_breaker", sumsFields ? 1 : 0));
        int slop = fields.getInt("phrase_slop", 0, 0);
        boolean allowsLeadingWildcard = fields.getBoolean("allow_leading_wildcard", true);
        String text = fields.getBoolean("escape", false) ? escape(options.text()) : options.text();
        fields.getChoice("enable_position_increments", "true");
        return context -> {
            try {
                return options.completeQuery(
                        text.isBlank()
                                ? null
                                : new QueryStringParser(context, options, fieldSource, slop, allowsLeadingWildcard)
                                        .parse(text));
            } catch (ParseException e) {
                throw e.getCause() instanceof IndexSearcher.TooManyClauses
                        ? QueryParser.createClauseLimitError(e)
                        : new StoreException(
                                400,
                                "query_shard_exception",
                                "Failed to parse query [" + text + "]: "
                                        + String.valueOf(e.getMessage())
                                                .lines()
                                                .findFirst()
                                                .orElse(""),
                                e);
            }
        };
    }

    private FieldPatterns selectFields(@Nullable String name) {
        return name == null ? options.defaultFields() : new FieldPatterns(List.of(name));
    }

    @Override
    protected @Nullable Query getFieldQuery(@Nullable String name, String text, boolean quoted) {
        if (Objects.equals(name, "_exists_")) {
            return ExistsQueries.createQuery(context, text);
        }
        Matcher comparison = COMPARISON.matcher(text);
        if (!quoted && comparison.matches() && isComparison(name, comparison.group(3))) {
            boolean inclusive = !comparison.group(2).isEmpty();
            return comparison.group(1).equals(">")
                    ? getRangeQuery(name, comparison.group(3), null, inclusive, true)
                    : getRangeQuery(name, null, comparison.group(3), true, inclusive);
        }
        return options.createTextQuery(context, selectFields(name), text, quoted, getPhraseSlop());
    }

    /** As in Elasticsearch, a list of fields has no comparisons. On all fields, a word as a bound would match nearly everything. */
    private boolean isComparison(@Nullable String name, String bound) {
        if (name == null && fieldSource == FieldSource.FIELDS) {
            return false;
        }
        return selectFields(name).selectsAllFields(context)
                ? RangeBounds.isNumberOrDate(bound) && !bound.contains(">")
                : name != null || fieldSource == FieldSource.DEFAULT_FIELD;
    }

    @Override
    protected @Nullable Query getFieldQuery(@Nullable String name, String text, int slop) {
        return Objects.equals(name, "_exists_")
                ? ExistsQueries.createQuery(context, text)
                : options.createTextQuery(context, selectFields(name), text, true, slop);
    }

    @Override
    protected @Nullable Query getRangeQuery(
            @Nullable String name,
            @Nullable String lower,
            @Nullable String upper,
            boolean includesLower,
            boolean includesUpper) {
        boolean lenient = options.leniency().test(context);
        RangeQuery range = new RangeQuery(
                context,
                target -> new RangeBounds(
                        toBound(target, lower),
                        includesLower,
                        toBound(target, upper),
                        includesUpper,
                        null,
                        options.zone()),
                lenient);
        if (context.hasPreviousRelease()
                && selectFields(name).selectsAllFields(context)
                && Stream.of(lower, upper).anyMatch(bound -> bound != null && RangeBounds.isNumberOrDate(bound))) {
            UntypedKinds.reportAllPaths(context);
        }
        return options.combineFields(context, selectFields(name), lower + " TO " + upper, range);
    }

    private static @Nullable JsonNode toBound(SearchField target, @Nullable String text) {
        return text == null ? null : TextNode.valueOf(QueryStringOptions.normalizeText(target, text));
    }

    @Override
    protected @Nullable Query getWildcardQuery(@Nullable String name, String pattern) throws ParseException {
        FieldPatterns fields = selectFields(name);
        if (pattern.equals("*")) {
            return fields.selectsAllFields(context)
                    ? Queries.ALL
                    : new ConstantScoreQuery(Queries.combineClauses(
                            fields.resolvePatterns(context).stream()
                                    .map(target -> ExistsQueries.createQuery(context, target.split("\\^", 2)[0]))
                                    .toList(),
                            BooleanClause.Occur.SHOULD));
        }
        if (!allowsLeadingWildcard && (pattern.startsWith("*") || pattern.startsWith("?"))) {
            throw new ParseException("[allow_leading_wildcard] is false, but a term is [" + pattern + "]");
        }
        return options.createPatternQuery(
                context, fields, "wildcard", pattern, text -> TermPatterns.compileWildcard(text, false));
    }

    @Override
    protected @Nullable Query getPrefixQuery(@Nullable String name, String prefix) {
        return options.createPrefixQuery(context, selectFields(name), prefix);
    }

    @Override
    protected @Nullable Query getRegexpQuery(@Nullable String name, String pattern) {
        return options.createPatternQuery(
                context,
                selectFields(name),
                "regexp",
                pattern,
                text -> TermPatterns.compileRegexp(text, RegExp.ALL, false));
    }

    @Override
    protected @Nullable Query getFuzzyQuery(@Nullable String name, String term, float editCount) {
        Fuzziness fuzziness = editCount == AUTOMATIC_FUZZINESS
                ? options.fuzziness()
                : options.fuzziness().withEditCount((int) editCount);
        return options.createPatternQuery(context, selectFields(name), "fuzzy", term, fuzziness::compileTerm);
    }

    @Override
    protected @Nullable Query getBooleanQuery(List<BooleanClause> clauses) throws ParseException {
        return clauses.isEmpty() ? null : Queries.completeNegation(super.getBooleanQuery(clauses));
    }
}
