package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.LinearPattern;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Reduces a log message to the words that can name its category: those of its first line with letters, without digits, dates and stop words.
 * They are tokens of the standard analyzer, so a {@code match} query for a category finds its messages. Immutable.
 */
final class CategoryTokenizer {
    private static final int MAX_TOKEN_COUNT = 100;
    private static final int MAX_LINE_LENGTH = 10_000;
    private static final int MAX_FILTER_COUNT = 16;
    private static final List<String> DATE_WORDS = List.of(
            ("Monday Tuesday Wednesday Thursday Friday Saturday Sunday Mon Tue Wed Thu Fri Sat Sun January February March April May June"
                            + " July August September October November December Jan Feb Mar Apr Jun Jul Aug Sep Oct Nov Dec GMT UTC")
                    .split(" ", -1));

    private final List<LinearPattern> removedPatterns;
    private final Set<String> stopWords = new HashSet<>();
    private int maxTokenCount = MAX_TOKEN_COUNT;

    CategoryTokenizer(JsonFields options) {
        List<String> filters = options.getStrings("categorization_filters");
        if (filters.size() > MAX_FILTER_COUNT) {
            throw JsonFields.createError(
                    "[categorization_filters] exceeds the limit of [" + MAX_FILTER_COUNT + "] patterns");
        }
        try {
            removedPatterns = filters.stream()
                    .map(filter -> LinearPattern.parse(filter, options))
                    .toList();
        } catch (IllegalArgumentException failure) {
            throw JsonFields.createError("[categorization_filters] is invalid: " + failure.getMessage());
        }
        JsonNode analyzer = options.getNode("categorization_analyzer");
        if (analyzer == null || analyzer.asText().equals("standard")) {
            stopWords.addAll(DATE_WORDS);
        } else {
            readAnalyzer(JsonFields.ofSupportedKeys(
                    "categorization_analyzer", analyzer, "char_filter", "tokenizer", "filter"));
        }
    }

    private void readAnalyzer(JsonFields analyzer) {
        analyzer.getChoice("tokenizer", "standard", "ml_standard", "ml_classic");
        if (!List.of("first_line_with_letters", "first_non_blank_line")
                .containsAll(analyzer.getStrings("char_filter"))) {
            throw JsonFields.createError("[char_filter] " + analyzer.getStrings("char_filter")
                    + " is not supported in [categorization_analyzer]");
        }
        for (JsonNode element : JsonFields.toElements(analyzer.getNode("filter"))) {
            JsonFields filter = JsonFields.ofSupportedKeys("filter", element, "type", "stopwords", "max_token_count");
            filter.getChoice("type", "stop", "limit");
            stopWords.addAll(filter.getStrings("stopwords"));
            maxTokenCount = Math.min(maxTokenCount, filter.getInt("max_token_count", MAX_TOKEN_COUNT, 1));
        }
    }

    /** @param tokenizer belongs to the calling thread */
    List<String> listTokens(String message, StandardTokenizer tokenizer) {
        String line = message.lines()
                .filter(text -> text.chars().anyMatch(Character::isLetter))
                .findFirst()
                .orElse("");
        line = line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH));
        for (LinearPattern pattern : removedPatterns) {
            line = pattern.removeMatches(line);
        }
        List<String> tokens = new ArrayList<>();
        CharTermAttribute term = tokenizer.addAttribute(CharTermAttribute.class);
        tokenizer.setReader(new StringReader(line));
        try (tokenizer) {
            tokenizer.reset();
            while (tokens.size() < maxTokenCount && tokenizer.incrementToken()) {
                if (!hasDigit(term) && !stopWords.contains(term.toString())) {
                    tokens.add(term.toString());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return tokens;
    }

    private static boolean hasDigit(CharTermAttribute term) {
        for (int index = 0; index < term.length(); index++) {
            if (Character.isDigit(term.charAt(index))) {
                return true;
            }
        }
        return false;
    }
}
