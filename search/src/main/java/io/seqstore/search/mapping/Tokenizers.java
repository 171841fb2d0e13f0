package io.seqstore.search.mapping;

import com.carrotsearch.hppc.IntHashSet;
import io.seqstore.search.json.JsonFields;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.classic.ClassicTokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.email.UAX29URLEmailTokenizer;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.path.PathHierarchyTokenizer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.util.CharTokenizer;
import org.jspecify.annotations.Nullable;

/** Lucene's tokenizers, under Elasticsearch's names and parameters. */
final class Tokenizers {
    private static final int MAX_GRAM_LENGTH = 64;
    private static final int MAX_GRAM_DIFFERENCE = 7;

    private static final Map<String, IntPredicate> CHARACTER_CLASSES = Map.of(
            "letter", Character::isLetter,
            "digit", Character::isDigit,
            "whitespace", Character::isWhitespace,
            "punctuation",
                    createCategoryPredicate(
                            Character.START_PUNCTUATION,
                            Character.END_PUNCTUATION,
                            Character.OTHER_PUNCTUATION,
                            Character.CONNECTOR_PUNCTUATION,
                            Character.DASH_PUNCTUATION,
                            Character.INITIAL_QUOTE_PUNCTUATION,
                            Character.FINAL_QUOTE_PUNCTUATION),
            "symbol",
                    createCategoryPredicate(
                            Character.CURRENCY_SYMBOL,
                            Character.MATH_SYMBOL,
                            Character.OTHER_SYMBOL,
                            Character.MODIFIER_SYMBOL));

    private Tokenizers() {}

    static Supplier<Tokenizer> parseTokenizer(JsonFields parameters) {
        String type = parameters.requireString("type");
        return switch (type) {
            case "keyword" -> KeywordTokenizer::new;
            case "letter" -> LetterTokenizer::new;
            case "standard", "classic", "uax_url_email", "whitespace", "char_group" ->
                parseWordTokenizer(type, parameters);
            case "ngram", "edge_ngram" -> parseGramTokenizer(type.equals("edge_ngram"), parameters);
            case "path_hierarchy" -> parsePathTokenizer(parameters);
            case "pattern" -> parsePatternTokenizer(parameters, parameters.getInt("group", -1, -1));
            default -> throw new IllegalArgumentException("tokenizer [" + type + "] is not supported");
        };
    }

    private static Supplier<Tokenizer> parseWordTokenizer(String type, JsonFields parameters) {
        int maxLength = parameters.getInt("max_token_length", 255, 1);
        IntPredicate separators = type.equals("char_group")
                ? parseCharacters(AnalysisSettings.parseList(parameters.requireString("tokenize_on_chars")), "")
                : _ -> false;
        return () -> switch (type) {
            case "standard" -> {
                StandardTokenizer tokenizer = new StandardTokenizer();
                tokenizer.setMaxTokenLength(maxLength);
                yield tokenizer;
            }
            case "classic" -> {
                ClassicTokenizer tokenizer = new ClassicTokenizer();
                tokenizer.setMaxTokenLength(maxLength);
                yield tokenizer;
            }
            case "uax_url_email" -> {
                UAX29URLEmailTokenizer tokenizer = new UAX29URLEmailTokenizer();
                tokenizer.setMaxTokenLength(maxLength);
                yield tokenizer;
            }
            case "whitespace" -> new WhitespaceTokenizer(maxLength);
            default ->
                new CharTokenizer(Tokenizer.DEFAULT_TOKEN_ATTRIBUTE_FACTORY, maxLength) {
                    @Override
                    protected boolean isTokenChar(int character) {
                        return !separators.test(character);
                    }
                };
        };
    }

    private static Supplier<Tokenizer> parseGramTokenizer(boolean isEdge, JsonFields parameters) {
        int minimum = parameters.getInt("min_gram", 1, 1);
        int maximum = parameters.getInt("max_gram", 2, minimum);
        if (maximum > MAX_GRAM_LENGTH || (!isEdge && maximum - minimum > MAX_GRAM_DIFFERENCE)) {
            throw new IllegalArgumentException("max_gram=" + maximum + " exceeds " + MAX_GRAM_LENGTH
                    + ", or for [ngram] exceeds min_gram by more than " + MAX_GRAM_DIFFERENCE);
        }
        List<String> classes = AnalysisSettings.parseList(parameters.getString("token_chars", ""));
        String custom = classes.contains("custom") ? parameters.requireString("custom_token_chars") : "";
        IntPredicate characters = parseCharacters(
                        classes.stream().filter(name -> !name.equals("custom")).toList(), custom)
                .or(_ -> classes.isEmpty());
        return () -> isEdge
                ? new EdgeNGramTokenizer(minimum, maximum) {
                    @Override
                    protected boolean isTokenChar(int character) {
                        return characters.test(character);
                    }
                }
                : new NGramTokenizer(minimum, maximum) {
                    @Override
                    protected boolean isTokenChar(int character) {
                        return characters.test(character);
                    }
                };
    }

    /** An element is the name of a character class, or one character. The test of a character takes constant time. */
    private static IntPredicate parseCharacters(List<String> elements, String customCharacters) {
        IntHashSet characters = IntHashSet.from(customCharacters.codePoints().toArray());
        IntPredicate predicate = characters::contains;
        for (String element : new LinkedHashSet<>(elements)) {
            IntPredicate characterClass = CHARACTER_CLASSES.get(element);
            if (characterClass == null) {
                characters.add(parseCharacter(element));
            } else {
                predicate = characterClass.or(predicate);
            }
        }
        return predicate;
    }

    private static IntPredicate createCategoryPredicate(int... categories) {
        int mask = Arrays.stream(categories).map(category -> 1 << category).sum();
        return character -> (mask & (1 << Character.getType(character))) != 0;
    }

    private static char parseCharacter(String text) {
        String character = text.length() == 1 ? text : AnalysisFilters.decodeEscapes(text);
        if (character.length() != 1) {
            throw new IllegalArgumentException("[" + text + "] is neither one character nor a character class");
        }
        return character.charAt(0);
    }

    private static Supplier<Tokenizer> parsePathTokenizer(JsonFields parameters) {
        String delimiterText = parameters.getString("delimiter", "/");
        char delimiter = parseCharacter(delimiterText);
        char replacement = parseCharacter(parameters.getString("replacement", delimiterText));
        int skippedCount = parameters.getInt("skip", 0, 0);
        parameters.getChoice("reverse", "false");
        return () -> new PathHierarchyTokenizer(delimiter, replacement, skippedCount);
    }

    /** @param group the group of each match that is a token, or -1 to split at the matches */
    static Supplier<Tokenizer> parsePatternTokenizer(JsonFields parameters, int group) {
        LinearPattern pattern = LinearPattern.parse(parameters.getString("pattern", "\\W+"), parameters);
        pattern.requireGroup(group);
        return () -> new PatternTokenizer(pattern, group);
    }

    /** Lucene's class of this name backtracks. */
    private static final class PatternTokenizer extends Tokenizer {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
        private final LinearPattern pattern;
        private final int group;
        private LinearPattern.@Nullable Scan scan;
        private String text = "";
        private int nextOffset;

        PatternTokenizer(LinearPattern pattern, int group) {
            this.pattern = pattern;
            this.group = group;
        }

        @Override
        public void reset() throws IOException {
            super.reset();
            text = input.readAllAsString();
            scan = pattern.startScan(text);
            nextOffset = 0;
        }

        @Override
        public boolean incrementToken() {
            clearAttributes();
            while (scan != null) {
                int start = nextOffset;
                int end = text.length();
                if (!scan.findNext()) {
                    scan = null;
                    start = group < 0 ? start : end;
                } else if (group < 0) {
                    end = scan.getStart(0);
                    nextOffset = scan.getEnd(0);
                } else {
                    start = scan.getStart(group);
                    end = scan.getEnd(group);
                }
                if (start < end) {
                    term.append(text, start, end);
                    offsets.setOffset(correctOffset(start), correctOffset(end));
                    return true;
                }
            }
            return false;
        }

        @Override
        public void close() throws IOException {
            super.close();
            text = "";
            scan = null;
        }
    }
}
