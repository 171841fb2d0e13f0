package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.miscellaneous.LimitTokenCountFilter;
import org.apache.lucene.analysis.path.PathHierarchyTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** An analyzer or normalizer from a binding of {@link AnalysisSettings}. It emits at most one token per position. */
public final class CustomAnalyzer extends Analyzer {
    private static final int MAX_FILTER_COUNT = 16;

    /** Each token of a path repeats its predecessor, so their total length is quadratic in their number. */
    private static final int MAX_PATH_TOKEN_COUNT = 256;

    /** Each replacement can multiply the length of a token. */
    private static final int MAX_REPLACEMENT_COUNT = 4;

    /** The char filters of one analyzer make a text at most this many times as long, plus {@link #EXTRA_TEXT_LENGTH}. */
    private static final long MAX_TEXT_GROWTH = 8;

    private static final int EXTRA_TEXT_LENGTH = 4096;

    private static final Set<String> OVERLAPPING_TYPES = Set.of("ngram", "edge_ngram", "path_hierarchy");
    private static final Set<String> REPLACEMENT_TYPES = Set.of("mapping", "pattern_replace");

    /** They map characters one by one, and so also apply to a prefix or wildcard pattern. */
    private static final Set<String> CHARACTER_TYPES =
            Set.of("lowercase", "uppercase", "asciifolding", "decimal_digit", "cjk_width", "mapping");

    private static final Set<String> WHOLE_VALUE_TYPES = Set.of("trim", "pattern_replace");

    private record Filter<T>(UnaryOperator<T> wrapper, boolean isNormalizing) {}

    private final List<Filter<Reader>> charFilters = new ArrayList<>();
    private final List<Filter<TokenStream>> tokenFilters = new ArrayList<>();
    private final Supplier<Tokenizer> tokenizerFactory;
    private final boolean isNormalizer;
    private int replacementCount;
    private final boolean hasOverlappingTokens;

    private CustomAnalyzer(JsonNode binding) {
        super(TokenizerBuffers.SOFT_REUSE);
        isNormalizer = binding.path("kind").asText().equals(AnalysisSettings.NORMALIZER);
        JsonFields parameters = new JsonFields(binding.path("kind").asText(), binding.path("parameters"));
        String type = isNormalizer ? parameters.getChoice("type", "custom") : parameters.getString("type", "custom");
        if (type.equals("custom")) {
            if (binding.path("tokenizer").size() != (isNormalizer ? 0 : 1)) {
                throw new IllegalArgumentException(
                        isNormalizer ? "it has a [tokenizer]" : "it requires one [tokenizer]");
            }
            tokenizerFactory = isNormalizer
                    ? KeywordTokenizer::new
                    : parseComponent(binding.path("tokenizer").get(0), Tokenizers::parseTokenizer);
            addFilters(binding.path("char_filter"), AnalysisFilters::parseCharFilter, "pattern_replace", charFilters);
            addFilters(binding.path("filter"), AnalysisFilters::parseTokenFilter, "trim", tokenFilters);
            parameters.getChoice("position_increment_gap", "100");
        } else {
            tokenizerFactory = configureBuiltIn(type, parameters);
        }
        parameters.rejectUnreadKeys();
        hasOverlappingTokens =
                OVERLAPPING_TYPES.contains(binding.at("/tokenizer/0/type").asText());
    }

    /** Returns whether the terms can take many times the memory of the text. */
    public boolean isExpanding() {
        return hasOverlappingTokens || replacementCount > 0;
    }

    /** Returns the length of an ordinary text whose terms take as much memory as those of {@code text}. It stops above {@code maxBytes}. */
    public long estimateEquivalentBytes(String text, long maxBytes) {
        long byteCount = 0;
        try (TokenStream stream = tokenStream("", text)) {
            CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
            stream.reset();
            while (byteCount <= maxBytes && stream.incrementToken()) {
                byteCount += 2 + term.length() / 4;
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return byteCount;
    }

    /** Throws a status 400 error that names what is not supported. */
    static Analyzer parse(String bindingJson) {
        JsonNode binding = Mapping.readJson(bindingJson);
        try {
            Analyzer analyzer = new CustomAnalyzer(binding);
            // Lucene's constructors check their arguments, which must not fail during indexing.
            analyzer.tokenStream("", "").close();
            return analyzer;
        } catch (StoreException | IllegalArgumentException | IOException e) {
            throw StoreException.ofIllegalArgument(
                    binding.path("kind").asText() + " [" + binding.path("name").asText() + "] is invalid: "
                            + StoreException.from(e).getReason());
        }
    }

    private Supplier<Tokenizer> configureBuiltIn(String type, JsonFields parameters) {
        Supplier<Tokenizer> factory = switch (type) {
            case "standard", "whitespace", "keyword" -> Tokenizers.parseTokenizer(parameters);
            case "simple", "stop" -> LetterTokenizer::new;
            case "pattern" -> Tokenizers.parsePatternTokenizer(parameters, -1);
            default -> throw new IllegalArgumentException("type [" + type + "] is not supported");
        };
        if (type.equals("pattern")
                ? parameters.getBoolean("lowercase", true)
                : !Set.of("whitespace", "keyword").contains(type)) {
            tokenFilters.add(new Filter<>(LowerCaseFilter::new, true));
        }
        if (Set.of("standard", "stop", "pattern").contains(type)) {
            tokenFilters.add(new Filter<>(
                    AnalysisFilters.parseStopFilter(parameters, type.equals("stop") ? "_english_" : "_none_"), false));
        }
        return factory;
    }

    /** @param patternType the further type that, as in OpenSearch, applies to a prefix or wildcard pattern */
    private <T> void addFilters(
            JsonNode definitions,
            Function<JsonFields, UnaryOperator<T>> parser,
            String patternType,
            List<Filter<T>> filters) {
        for (JsonNode definition : definitions) {
            String type = definition.path("type").asText();
            UnaryOperator<T> wrapper = parseComponent(definition, parser);
            if (isNormalizer && !CHARACTER_TYPES.contains(type) && !WHOLE_VALUE_TYPES.contains(type)) {
                throw new IllegalArgumentException("filter [" + type + "] is not supported in a normalizer");
            }
            filters.add(
                    new Filter<>(wrapper, isNormalizer || CHARACTER_TYPES.contains(type) || type.equals(patternType)));
            replacementCount += REPLACEMENT_TYPES.contains(type) ? 1 : 0;
            if (filters.size() > MAX_FILTER_COUNT || replacementCount > MAX_REPLACEMENT_COUNT) {
                throw new IllegalArgumentException("it has more than " + MAX_FILTER_COUNT + " filters, or more than "
                        + MAX_REPLACEMENT_COUNT + " of type [mapping] or [pattern_replace]");
            }
        }
    }

    private static <T> T parseComponent(JsonNode definition, Function<JsonFields, T> parser) {
        JsonFields parameters = new JsonFields(definition.path("type").asText("component"), definition);
        T component = parser.apply(parameters);
        parameters.rejectUnreadKeys();
        return component;
    }

    private TokenStream applyTokenFilters(TokenStream input, boolean isNormalizing) {
        TokenStream output = input;
        for (Filter<TokenStream> filter : tokenFilters) {
            output = filter.isNormalizing || !isNormalizing ? filter.wrapper.apply(output) : output;
        }
        return output;
    }

    private Reader applyCharFilters(Reader input, boolean isNormalizing) {
        if (charFilters.isEmpty()) {
            return input;
        }
        String text;
        try (input) {
            text = input.readAllAsString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Reader output = Reader.of(text);
        for (Filter<Reader> filter : charFilters) {
            if (filter.isNormalizing || !isNormalizing) {
                output = new TruncatingCharFilter(
                        filter.wrapper.apply(output), MAX_TEXT_GROWTH * text.length() + EXTRA_TEXT_LENGTH);
            }
        }
        return output;
    }

    @Override
    protected TokenStreamComponents createComponents(String fieldName) {
        Tokenizer tokenizer = tokenizerFactory.get();
        TokenStream tokens = tokenizer instanceof PathHierarchyTokenizer
                ? new LimitTokenCountFilter(tokenizer, MAX_PATH_TOKEN_COUNT)
                : tokenizer;
        return new TokenStreamComponents(TokenizerBuffers.createSource(tokenizer), applyTokenFilters(tokens, false));
    }

    @Override
    protected TokenStream normalize(String fieldName, TokenStream input) {
        return applyTokenFilters(input, true);
    }

    @Override
    protected Reader initReader(String fieldName, Reader reader) {
        return applyCharFilters(reader, false);
    }

    @Override
    protected Reader initReaderForNormalization(String fieldName, Reader reader) {
        return applyCharFilters(reader, true);
    }
}
