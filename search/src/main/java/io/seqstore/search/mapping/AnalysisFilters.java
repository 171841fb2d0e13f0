package io.seqstore.search.mapping;

import io.seqstore.search.json.JsonFields;
import java.io.IOException;
import java.io.Reader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.analysis.charfilter.MappingCharFilter;
import org.apache.lucene.analysis.charfilter.NormalizeCharMap;
import org.apache.lucene.analysis.cjk.CJKWidthFilter;
import org.apache.lucene.analysis.core.DecimalDigitFilter;
import org.apache.lucene.analysis.core.UpperCaseFilter;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.miscellaneous.LimitTokenCountFilter;
import org.apache.lucene.analysis.miscellaneous.TrimFilter;
import org.apache.lucene.analysis.miscellaneous.TruncateTokenFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterIterator;
import org.apache.lucene.analysis.reverse.ReverseStringFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.index.IndexWriter;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's token filters and char filters, under Elasticsearch's names and parameters. None reads a file. None emits two
 * tokens at one position, which the index cannot represent.
 */
final class AnalysisFilters {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(u\\p{XDigit}{4}|.)");
    private static final int MAX_MAPPED_LENGTH = 64;

    private static final Map<String, Integer> WORD_DELIMITER_FLAGS = Map.of(
            "generate_word_parts", WordDelimiterGraphFilter.GENERATE_WORD_PARTS,
            "generate_number_parts", WordDelimiterGraphFilter.GENERATE_NUMBER_PARTS,
            "split_on_case_change", WordDelimiterGraphFilter.SPLIT_ON_CASE_CHANGE,
            "split_on_numerics", WordDelimiterGraphFilter.SPLIT_ON_NUMERICS,
            "stem_english_possessive", WordDelimiterGraphFilter.STEM_ENGLISH_POSSESSIVE);

    private AnalysisFilters() {}

    static UnaryOperator<TokenStream> parseTokenFilter(JsonFields parameters) {
        String type = parameters.requireString("type");
        parameters.getChoice("preserve_original", "false");
        return switch (type) {
            case "lowercase" -> LowerCaseFilter::new;
            case "uppercase" -> UpperCaseFilter::new;
            case "asciifolding" -> ASCIIFoldingFilter::new;
            case "decimal_digit" -> DecimalDigitFilter::new;
            case "cjk_width" -> CJKWidthFilter::new;
            case "trim" -> TrimFilter::new;
            case "reverse" -> ReverseStringFilter::new;
            case "porter_stem" -> PorterStemFilter::new;
            case "kstem" -> KStemFilter::new;
            case "stemmer" -> {
                parameters.getChoice("name", "english");
                parameters.getChoice("language", "english");
                yield PorterStemFilter::new;
            }
            case "stop" -> parseStopFilter(parameters, "_english_");
            case "length" -> {
                int minimum = parameters.getInt("min", 0, 0);
                int maximum = parameters.getInt("max", Integer.MAX_VALUE, minimum);
                yield input -> new LengthFilter(input, minimum, maximum);
            }
            case "truncate" -> {
                int length = parameters.getInt("length", 10, 1);
                yield input -> new TruncateTokenFilter(input, length);
            }
            case "limit" -> {
                int count = parameters.getInt("max_token_count", 1, 1);
                yield input -> new LimitTokenCountFilter(input, count);
            }
            case "word_delimiter", "word_delimiter_graph" -> parseWordDelimiter(parameters);
            case "pattern_replace" -> {
                Replacement replacement = Replacement.parse(parameters, parameters.getBoolean("all", true));
                yield input -> new ReplacingTokenFilter(input, replacement);
            }
            default -> throw new IllegalArgumentException("filter [" + type + "] is not supported");
        };
    }

    static UnaryOperator<TokenStream> parseStopFilter(JsonFields parameters, String defaultWords) {
        CharArraySet words = new CharArraySet(0, parameters.getBoolean("ignore_case", false));
        for (String word : AnalysisSettings.parseList(parameters.getString("stopwords", defaultWords))) {
            if (word.equals("_english_")) {
                words.addAll(EnglishAnalyzer.ENGLISH_STOP_WORDS_SET);
            } else if (!word.matches("_[a-z]+_")) {
                words.add(word.strip());
            } else if (!word.equals("_none_")) {
                throw new IllegalArgumentException("stopwords [" + word + "] are not supported");
            }
        }
        return input -> new StopFilter(input, words);
    }

    private static UnaryOperator<TokenStream> parseWordDelimiter(JsonFields parameters) {
        List.of("catenate_words", "catenate_numbers", "catenate_all")
                .forEach(key -> parameters.getChoice(key, "false"));
        int flags = WORD_DELIMITER_FLAGS.entrySet().stream()
                .filter(flag -> parameters.getBoolean(flag.getKey(), true))
                .mapToInt(Map.Entry::getValue)
                .sum();
        CharArraySet protectedWords =
                new CharArraySet(AnalysisSettings.parseList(parameters.getString("protected_words", "")), false);
        return input -> new WordDelimiterGraphFilter(
                input, true, WordDelimiterIterator.DEFAULT_WORD_DELIM_TABLE, flags, protectedWords);
    }

    static UnaryOperator<Reader> parseCharFilter(JsonFields parameters) {
        String type = parameters.requireString("type");
        return switch (type) {
            case "html_strip" -> {
                Set<String> tags = Set.copyOf(AnalysisSettings.parseList(parameters.getString("escaped_tags", "")));
                yield input -> new HTMLStripCharFilter(input, tags);
            }
            case "mapping" -> {
                parameters.rejectKeys(List.of("mappings_path"));
                NormalizeCharMap map = parseRules(AnalysisSettings.parseList(parameters.requireString("mappings")));
                yield input -> new MappingCharFilter(map, input);
            }
            case "pattern_replace" -> {
                Replacement replacement = Replacement.parse(parameters, true);
                yield input -> new ReplacingCharFilter(input, replacement);
            }
            default -> throw new IllegalArgumentException("char_filter [" + type + "] is not supported");
        };
    }

    private static NormalizeCharMap parseRules(List<String> rules) {
        NormalizeCharMap.Builder builder = new NormalizeCharMap.Builder();
        for (String rule : rules) {
            int arrowOffset = rule.lastIndexOf("=>");
            if (arrowOffset < 0 || rule.length() > MAX_MAPPED_LENGTH) {
                throw new IllegalArgumentException(
                        "rule [" + rule + "] of [mappings] must have the form [a => b] and at most " + MAX_MAPPED_LENGTH
                                + " characters");
            }
            builder.add(
                    decodeEscapes(rule.substring(0, arrowOffset).strip()),
                    decodeEscapes(rule.substring(arrowOffset + 2).strip()));
        }
        return builder.build();
    }

    static String decodeEscapes(String text) {
        return ESCAPE.matcher(text).replaceAll(escape -> {
            String code = escape.group(1);
            return Matcher.quoteReplacement(
                    code.length() > 1
                            ? Character.toString(Integer.parseInt(code.substring(1), 16))
                            : "btnfr".contains(code) ? escape.group().translateEscapes() : code);
        });
    }

    private record Replacement(LinearPattern pattern, String template, boolean replacesAll) {
        static Replacement parse(JsonFields parameters, boolean replacesAll) {
            LinearPattern pattern = LinearPattern.parse(parameters.requireString("pattern"), parameters);
            String template = parameters.getString("replacement", "");
            if (template.length() > MAX_MAPPED_LENGTH) {
                throw new IllegalArgumentException("[replacement] has more than " + MAX_MAPPED_LENGTH + " characters");
            }
            return new Replacement(pattern, pattern.validateReplacement(template), replacesAll);
        }

        String replaceMatches(String text, LinearPattern.ReplacementListener listener) {
            return pattern.replaceMatches(text, template, replacesAll, listener);
        }
    }

    private static final class ReplacingTokenFilter extends TokenFilter {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private final Replacement replacement;

        ReplacingTokenFilter(TokenStream input, Replacement replacement) {
            super(input);
            this.replacement = replacement;
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!input.incrementToken()) {
                return false;
            }
            // A longer token is not indexed, and further replacements would multiply it.
            if (term.length() <= IndexWriter.MAX_TERM_LENGTH) {
                String replaced = replacement.replaceMatches(term.toString(), (_, _) -> {});
                term.setEmpty().append(replaced);
            }
            return true;
        }
    }

    private static final class ReplacingCharFilter extends BaseCharFilter {
        private final Replacement replacement;
        private @Nullable Reader output;

        ReplacingCharFilter(Reader input, Replacement replacement) {
            super(input);
            this.replacement = replacement;
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            if (output == null) {
                output = Reader.of(replacement.replaceMatches(input.readAllAsString(), this::correctOffsets));
            }
            return output.read(buffer, offset, length);
        }

        /** Tokenizers require ascending offsets, so all characters that a replacement adds map to the end of its match. */
        private void correctOffsets(int inputEnd, int outputEnd) {
            for (int offset = Math.min(outputEnd, inputEnd - getLastCumulativeDiff()); offset <= outputEnd; offset++) {
                addOffCorrectMap(offset, inputEnd - offset);
            }
        }
    }
}
