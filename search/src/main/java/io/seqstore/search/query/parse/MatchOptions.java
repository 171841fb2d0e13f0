package io.seqstore.search.query.parse;

import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.QueryContext;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.search.BooleanClause;
import org.jspecify.annotations.Nullable;

/** How the terms of an analyzed text are combined. */
record MatchOptions(
        boolean isPhrase,
        int slop,
        BooleanClause.Occur operator,
        @Nullable String minimumShouldMatch,
        Fuzziness fuzziness,
        Predicate<QueryContext> leniency,
        ZoneId zone) {
    static MatchOptions parse(JsonFields fields, boolean isPhrase, Predicate<QueryContext> defaultLeniency) {
        fields.ignoreKeys("auto_generate_synonyms_phrase_query");
        if (isPhrase) {
            fields.rejectKeys(List.of("fuzziness"));
        }
        Fuzziness fuzziness = Fuzziness.parse(fields, "0", "prefix_length", "fuzzy_transpositions");
        Fuzziness.validateExpansionLimit(fields, "max_expansions", !fuzziness.isExact());
        return new MatchOptions(
                isPhrase,
                fields.getInt("slop", 0, 0),
                parseOperator(fields, "operator"),
                fields.getString("minimum_should_match"),
                fuzziness,
                parseLeniency(fields, defaultLeniency),
                ZoneOffset.UTC);
    }

    /** Returns the operand for {@link io.seqstore.search.query.field.FieldVariants#combineQueries}. */
    String describeOperand(String text) {
        return fuzziness.isExact() ? text : "fuzzy" + text;
    }

    /** The default can depend on the settings of the index. */
    static Predicate<QueryContext> parseLeniency(JsonFields fields, Predicate<QueryContext> defaultLeniency) {
        boolean lenient = fields.getBoolean("lenient", false);
        return fields.getNode("lenient") == null ? defaultLeniency : _ -> lenient;
    }

    static BooleanClause.Occur parseOperator(JsonFields fields, String key) {
        return fields.getChoice(key, "or", "and").equals("or") ? BooleanClause.Occur.SHOULD : BooleanClause.Occur.MUST;
    }
}
