package io.seqstore.search.query.parse;

import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.field.TermPatterns;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.automaton.Automaton;

/**
 * The edit distance that a fuzzy term tolerates.
 *
 * @param oneEditLength the shortest term that may have one edit
 * @param twoEditLength the shortest term that may have two edits
 */
record Fuzziness(int oneEditLength, int twoEditLength, int prefixLength, boolean transpositions) {
    private static final int DEFAULT_MAX_EXPANSIONS = 50;
    private static final Pattern AUTO = Pattern.compile("(?i)auto(?::(\\d{1,6}),(\\d{1,6}))?");

    static Fuzziness parse(
            JsonFields fields, String defaultDistance, String prefixLengthKey, String transpositionsKey) {
        Fuzziness automatic =
                new Fuzziness(3, 6, fields.getInt(prefixLengthKey, 0, 0), fields.getBoolean(transpositionsKey, true));
        String distance = fields.getString("fuzziness", defaultDistance);
        Matcher matcher = AUTO.matcher(distance);
        if (matcher.matches()) {
            return matcher.group(1) == null
                    ? automatic
                    : new Fuzziness(
                            Integer.parseInt(matcher.group(1)),
                            Integer.parseInt(matcher.group(2)),
                            automatic.prefixLength,
                            automatic.transpositions);
        }
        if (!distance.matches("[012]")) {
            throw JsonFields.createError("[fuzziness] must be 0, 1, 2 or AUTO, but is [" + distance + "]");
        }
        return automatic.withEditCount(Integer.parseInt(distance));
    }

    /** Every matching term is expanded, as without the parameter. Client libraries send its default. */
    static void validateExpansionLimit(JsonFields fields, String key, boolean expandsTerms) {
        if (fields.getInt(key, DEFAULT_MAX_EXPANSIONS, 1) != DEFAULT_MAX_EXPANSIONS && expandsTerms) {
            throw JsonFields.createError("[" + key + "] supports only its default of [" + DEFAULT_MAX_EXPANSIONS
                    + "], with which every matching term is expanded");
        }
    }

    Fuzziness withEditCount(int editCount) {
        return new Fuzziness(
                editCount >= 1 ? 0 : Integer.MAX_VALUE,
                editCount >= 2 ? 0 : Integer.MAX_VALUE,
                prefixLength,
                transpositions);
    }

    boolean isExact() {
        return oneEditLength == Integer.MAX_VALUE;
    }

    Automaton compileTerm(String term) {
        int length = term.codePointCount(0, term.length());
        return TermPatterns.compileFuzzy(
                term, length >= twoEditLength ? 2 : length >= oneEditLength ? 1 : 0, prefixLength, transpositions);
    }
}
