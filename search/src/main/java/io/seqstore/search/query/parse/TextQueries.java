package io.seqstore.search.query.parse;

import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.segment.PrefixTerms;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.NumericStrings;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.Token;
import io.seqstore.search.query.field.ClauseOutcome;
import io.seqstore.search.query.field.FieldQueries;
import io.seqstore.search.query.field.FieldVariants;
import io.seqstore.search.query.field.TermPatterns;
import io.seqstore.search.query.field.VariantQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The {@code match}, {@code match_phrase}, {@code match_phrase_prefix} and {@code multi_match} queries. */
final class TextQueries {
    /** Repeated terms take quadratic time for each document, during which the search cannot be cancelled. */
    private static final int MAX_SLOPPY_TERM_COUNT = 64;

    /** The term, its state in each segment, and a cursor over its positions. */
    private static final int COMPLETION_BYTES = 4096;

    /** As in text, a comma between digits separates nothing: "1,000" does not mean 1 or 0. */
    private static final Pattern WORD_SEPARATOR = Pattern.compile("[\\s;|&()\\[\\]{}\"']|(?<!\\d),|,(?!\\d)");

    private TextQueries() {}

    static QueryDefinition parseMatch(String type, String name, JsonFields fields) {
        String text = fields.requireString("query");
        MatchOptions options = MatchOptions.parse(fields, type.equals("match_phrase"), _ -> false);
        fields.rejectKeys(options.isPhrase() ? List.of("operator", "minimum_should_match") : List.of("slop"));
        Query zeroTermsQuery = parseZeroTermsQuery(fields);
        return applyZeroTermsQuery(
                name,
                options.describeOperand(text),
                zeroTermsQuery,
                variants -> createMatchQuery(variants, text, options));
    }

    /** A shard without the untyped path {@code name} learns from the others whether {@code operand} has terms. */
    private static QueryDefinition applyZeroTermsQuery(
            String name, String operand, Query zeroTermsQuery, Function<FieldVariants, @Nullable Query> factory) {
        return context -> {
            FieldVariants variants = FieldVariants.resolve(context, name);
            Query query = factory.apply(variants);
            if (zeroTermsQuery.equals(Queries.ALL)
                    && (variants.fields().isEmpty() || variants.isUntyped())
                    && context.getView().getCatalog().isLimitReached()) {
                ClauseOutcome outcome = ClauseOutcome.NO_FIELD.mergeUntypedOutcomes(
                        context,
                        context.getIndex().name() + "#" + name + "#" + operand,
                        variants.isUntyped() ? ClauseOutcome.NO_FIELD.addQuery(query) : ClauseOutcome.NO_FIELD);
                query = outcome == ClauseOutcome.DROPPED ? null : query;
            }
            return Objects.requireNonNullElse(query, zeroTermsQuery);
        };
    }

    /** The last term is a prefix of any number of terms; {@code max_expansions} would make the result depend on the shards. */
    static QueryDefinition parsePhrasePrefix(String name, JsonFields fields) {
        String text = fields.requireString("query");
        int slop = fields.getInt("slop", 0, 0);
        Fuzziness.validateExpansionLimit(fields, "max_expansions", true);
        Query zeroTermsQuery = parseZeroTermsQuery(fields);
        return applyZeroTermsQuery(
                name,
                "prefix" + text,
                zeroTermsQuery,
                variants -> variants.combineQueries(
                        "prefix" + text, false, field -> matchPhrasePrefix(variants.context(), field, text, slop)));
    }

    private static @Nullable Query matchPhrasePrefix(QueryContext context, SearchField field, String text, int slop) {
        List<Token> tokens = analyzeQueryText(context, field, text);
        if (tokens.size() <= 1) {
            return tokens.isEmpty()
                    ? null
                    : FieldQueries.matchPattern(
                            context,
                            field,
                            "phrase prefix",
                            TermPatterns.compilePrefix(tokens.getFirst().term().utf8ToString(), false));
        }
        if (field.isUntyped() || (slop > 0 && tokens.size() > MAX_SLOPPY_TERM_COUNT)) {
            // Not a StoreException, which another variant would suppress.
            throw new IllegalArgumentException(
                    "[match_phrase_prefix] requires a field within the field limit, and with [slop] at most ["
                            + MAX_SLOPPY_TERM_COUNT + "] terms");
        }
        String indexedName = field.getMapping().getIndexedName();
        MultiPhraseQuery.Builder builder = new MultiPhraseQuery.Builder().setSlop(slop);
        tokens.subList(0, tokens.size() - 1)
                .forEach(token -> builder.add(new Term[] {new Term(indexedName, token.term())}, token.position()));
        Term[] completions =
                listCompletions(context, indexedName, tokens.getLast().term());
        return completions.length == 0
                ? Queries.NONE
                : builder.add(completions, tokens.getLast().position()).build();
    }

    private static Term[] listCompletions(QueryContext context, String indexedName, BytesRef prefix) {
        Set<Term> completions = new TreeSet<>();
        try {
            for (LeafReaderContext segment : context.getSearcher().getLeafContexts()) {
                PrefixTerms.visitTerms(segment.reader(), indexedName, prefix, term -> {
                    if (completions.add(new Term(indexedName, term))) {
                        context.reserveBytes(COMPLETION_BYTES);
                    }
                });
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return completions.toArray(Term[]::new);
    }

    static QueryDefinition parseMultiMatch(JsonFields fields) {
        String text = fields.requireString("query");
        String type = fields.getChoice("type", "best_fields", "most_fields", "phrase");
        FieldPatterns patterns = new FieldPatterns(fields.getStrings("fields"));
        MatchOptions options = MatchOptions.parse(fields, type.equals("phrase"), patterns::selectsAllFields);
        float tieBreaker = (float) fields.getDouble("tie_breaker", type.equals("most_fields") ? 1 : 0);
        Query zeroTermsQuery = parseZeroTermsQuery(fields);
        return context -> Objects.requireNonNullElse(
                patterns.combineFields(
                        context,
                        tieBreaker,
                        options.describeOperand(text) + zeroTermsQuery,
                        zeroTermsQuery.equals(Queries.ALL),
                        variants -> createMatchQuery(variants, text, options)),
                zeroTermsQuery);
    }

    private static Query parseZeroTermsQuery(JsonFields fields) {
        return fields.getChoice("zero_terms_query", "none", "all").equals("all") ? Queries.ALL : Queries.NONE;
    }

    /** Returns null if {@code text} has no terms. */
    static @Nullable Query createMatchQuery(FieldVariants variants, String text, MatchOptions options) {
        QueryContext context = variants.context();
        if (FieldQueries.isVirtualField(variants.name())) {
            return FieldQueries.createTermQuery(context, variants.name(), TextNode.valueOf(text));
        }
        return variants.combineQueries(
                options.describeOperand(text), options.leniency().test(context), new VariantQuery() {
                    @Override
                    public @Nullable Query createQuery(SearchField field) {
                        return FieldQueries.isString(field)
                                        || !options.fuzziness().isExact()
                                ? matchText(context, field, text, options)
                                : FieldQueries.matchValue(context, field, TextNode.valueOf(text), options.zone());
                    }

                    @Override
                    public Query createPartialQuery(SearchField field) {
                        return options.isPhrase() || !options.fuzziness().isExact()
                                ? Queries.NONE
                                : matchWords(context, field, text, options);
                    }

                    @Override
                    public @Nullable Query createSecondaryQuery(SearchField field, boolean isTypedOperand) {
                        if (field.hasNumericMarkers()
                                && options.fuzziness().isExact()
                                && NumericStrings.isDecimal(text)) {
                            return matchNumber(context, field, text);
                        }
                        return isTypedOperand ? matchWholeValue(context, field, text) : createQuery(field);
                    }
                });
    }

    /** A number, date or address is one value, so a text must have all of its tokens in order. Tokens have no sign. */
    private static Query matchWholeValue(QueryContext context, SearchField field, String text) {
        List<Token> tokens = analyzeQueryText(context, field, text);
        Query query = tokens.size() > 1
                ? matchPhrase(context, field, tokens, 0)
                : field.newTermQuery(new BytesRef(QueryStringOptions.normalizeText(
                        field, field.getKind() == FieldKind.TEXT ? text.trim() : text)));
        return FieldQueries.addNumericStrings(
                context,
                field,
                List.of(TextNode.valueOf(text)),
                tokens.stream().map(Token::term).toList(),
                query);
    }

    /** Reads each word as a value. Dates count only if all words are dates, since the others can be a time of day. */
    private static Query matchWords(QueryContext context, SearchField field, String text, MatchOptions options) {
        List<String> words = WORD_SEPARATOR
                .splitAsStream(text)
                .filter(word -> !word.isEmpty())
                .limit(Queries.MAX_CLAUSE_COUNT + 1)
                .toList();
        List<Query> clauses = new ArrayList<>();
        for (String word : words) {
            try {
                clauses.add(FieldQueries.matchValue(
                        context, field, FieldQueries.foldBooleanCase(field, TextNode.valueOf(word)), options.zone()));
                context.countClauses(1);
            } catch (StoreException error) {
                FieldVariants.requireBadRequest(error);
                if (field.getKind().isDate()) {
                    return Queries.NONE;
                }
                clauses.add(Queries.NONE);
            }
        }
        return Queries.applyMinimumShouldMatch(
                Queries.combineClauses(clauses, options.operator()), options.minimumShouldMatch());
    }

    /** Matches the numeric strings that equal {@code number}, and the other texts that spell it out. */
    private static Query matchNumber(QueryContext context, SearchField field, String number) {
        String spelling = NumericStrings.normalizeSpelling(number);
        List<Token> tokens = analyzeQueryText(context, field, spelling);
        Query query = switch (tokens.size()) {
            case 0 -> Queries.NONE;
            case 1 -> field.newTermQuery(tokens.getFirst().term());
            default -> matchPhrase(context, field, tokens, 0);
        };
        if (!NumericStrings.isPlainNumber(spelling)) {
            query = new BooleanQuery.Builder()
                    .add(query, BooleanClause.Occur.MUST)
                    .add(new TermQuery(field.createNumericMarker(spelling)), BooleanClause.Occur.FILTER)
                    .build();
        }
        return FieldQueries.addNumericStrings(
                context, field, List.of(TextNode.valueOf(number)), List.of(new BytesRef(spelling)), query);
    }

    private static Query matchPhrase(QueryContext context, SearchField field, List<Token> tokens, int slop) {
        return field.newPhraseQuery(
                tokens.stream().map(Token::term).toList(),
                tokens.stream().mapToInt(Token::position).toArray(),
                slop,
                context::reserveBytes);
    }

    static List<Token> analyzeQueryText(QueryContext context, SearchField field, String text) {
        List<Token> tokens = Token.analyzeText(field, field.getSearchAnalyzer(), text, Queries.MAX_CLAUSE_COUNT + 1);
        context.countClauses(Math.max(0, tokens.size() - 1));
        return tokens;
    }

    private static @Nullable Query matchText(
            QueryContext context, SearchField field, String text, MatchOptions options) {
        List<Token> tokens = analyzeQueryText(context, field, text);
        List<BytesRef> terms = tokens.stream().map(Token::term).toList();
        if (options.isPhrase() && terms.size() > 1) {
            if (options.slop() > 0 && terms.size() > MAX_SLOPPY_TERM_COUNT) {
                // Not a StoreException, which a lenient query would suppress.
                throw new IllegalArgumentException("a phrase with [slop] has [" + terms.size()
                        + "] terms, which exceeds the limit of [" + MAX_SLOPPY_TERM_COUNT + "]");
            }
            return matchPhrase(context, field, tokens, options.slop());
        }
        List<Query> clauses = terms.stream()
                .map(term -> options.fuzziness().isExact()
                        ? field.newTermQuery(term)
                        : FieldQueries.matchPattern(
                                context, field, "fuzzy", options.fuzziness().compileTerm(term.utf8ToString())))
                .toList();
        return clauses.isEmpty()
                ? null
                : Queries.applyMinimumShouldMatch(
                        Queries.combineClauses(clauses, options.operator()), options.minimumShouldMatch());
    }
}
