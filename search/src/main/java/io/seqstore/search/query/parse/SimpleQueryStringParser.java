package io.seqstore.search.query.parse;

import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import java.util.Locale;
import java.util.Map;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The {@code simple_query_string} query, which ignores syntax errors. */
final class SimpleQueryStringParser extends SimpleQueryParser {
    private final QueryContext context;
    private final QueryStringOptions options;

    private SimpleQueryStringParser(QueryContext context, QueryStringOptions options, int flags) {
        super(Analyzers.getAnalyzer(Analyzers.STANDARD), Map.of(), flags);
        this.context = context;
        this.options = options;
        setDefaultOperator(options.operator());
    }

    static QueryDefinition parseDefinition(JsonFields fields) {
        QueryStringOptions options = QueryStringOptions.parse(fields, fields.getStrings("fields"), 1);
        int flags = fields.getParsed("flags", -1, SimpleQueryStringParser::parseFlags);
        return context ->
                options.completeQuery(new SimpleQueryStringParser(context, options, flags).parse(options.text()));
    }

    private static int parseFlags(String names) {
        int flags = 0;
        for (String name : names.toUpperCase(Locale.ROOT).split("\\|")) {
            flags |= switch (name) {
                case "ALL" -> -1;
                case "NONE" -> 0;
                case "AND" -> AND_OPERATOR;
                case "OR" -> OR_OPERATOR;
                case "NOT" -> NOT_OPERATOR;
                case "PREFIX" -> PREFIX_OPERATOR;
                case "PHRASE" -> PHRASE_OPERATOR;
                case "PRECEDENCE" -> PRECEDENCE_OPERATORS;
                case "ESCAPE" -> ESCAPE_OPERATOR;
                case "WHITESPACE" -> WHITESPACE_OPERATOR;
                case "FUZZY" -> FUZZY_OPERATOR;
                case "NEAR", "SLOP" -> NEAR_OPERATOR;
                default -> Integer.parseInt(name);
            };
        }
        return flags;
    }

    @Override
    protected @Nullable Query newDefaultQuery(String text) {
        return options.createTextQuery(context, options.defaultFields(), text, false, 0);
    }

    @Override
    protected @Nullable Query newPhraseQuery(String text, int slop) {
        return options.createTextQuery(context, options.defaultFields(), text, true, slop);
    }

    @Override
    protected @Nullable Query newFuzzyQuery(String text, int editCount) {
        return options.createPatternQuery(
                context,
                options.defaultFields(),
                "fuzzy",
                text,
                options.fuzziness().withEditCount(editCount)::compileTerm);
    }

    @Override
    protected @Nullable Query newPrefixQuery(String text) {
        return options.createPrefixQuery(context, options.defaultFields(), text);
    }
}
