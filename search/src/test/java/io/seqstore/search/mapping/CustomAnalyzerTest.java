package io.seqstore.search.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.email.UAX29URLEmailAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CustomAnalyzerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            analyzer.a.tokenizer=thai # [thai]
            analyzer.a.filter=lowercase # [tokenizer]
            analyzer.a.tokenizer=standard analyzer.a.filter=synonym # [synonym]
            analyzer.a.type=stop analyzer.a.stopwords_path=words.txt # stopwords_path
            analyzer.a.tokenizer=standard analyzer.a.filter=f filter.f.type=asciifolding filter.f.preserve_original=true # preserve_original
            analyzer.a.tokenizer=standard analyzer.a.char_filter=c char_filter.c.type=mapping char_filter.c.mappings_path=x # mappings_path
            analyzer.a.type=pattern analyzer.a.pattern=(?<=a)b # RE2
            analyzer.a.type=pattern analyzer.a.pattern=((a{1000}){1000}){1000} # repetitions
            analyzer.a.type=pattern analyzer.a.pattern=a{1000}\\Q\\E{1000}\\Q\\E{1000} # repetitions
            analyzer.a.type=pattern analyzer.a.pattern=a{1000,}\\Q\\E*\\Q\\E{0,1000}\\Q\\E{1000} # repetitions
            analyzer.a.type=standard analyzer.a.max_token_length=99999999 # maxTokenLength
            analyzer.a.tokenizer=keyword analyzer.a.filter=f filter.f.type=pattern_replace filter.f.pattern=a filter.f.replacement=$1 # group 1
            """)
    void namesWhatIsNotSupported(String settings, String expectedMessage) {
        assertThatThrownBy(() -> createAnalyzer(settings))
                .isInstanceOf(StoreException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(a+)+b", "a*b|a", "(a|aa)*c"})
    @Timeout(60)
    void boundsTheWorkOfAPattern(String pattern) throws IOException {
        Analyzer analyzer = createAnalyzer("analyzer.a.type=pattern analyzer.a.pattern=" + pattern);

        assertThat(listTerms(analyzer, "a".repeat(200_000))).hasSize(1);
    }

    @Test
    void boundsTheGrowthOfAText() throws IOException {
        Analyzer analyzer = createAnalyzer("analyzer.a.tokenizer=keyword analyzer.a.char_filter=m,m,m,m"
                + " char_filter.m.type=mapping char_filter.m.mappings=a=>" + "a".repeat(60));

        assertThat(listTerms(analyzer, "a".repeat(1000)).getFirst()).hasSize(8 * 1000 + 4096);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"\\x{1000}{900}", "a\\Q\\E{100}b\\Q\\E{100}c\\Q\\E{100}", "(?:a|b|c){700}", "(?:a{1000}){0}b"})
    void acceptsAPatternWithASmallProgram(String pattern) throws IOException {
        assertThat(listTerms(createAnalyzer("analyzer.a.type=pattern analyzer.a.pattern=" + pattern), "x"))
                .containsExactly("x");
    }

    @ParameterizedTest
    @ValueSource(strings = {"standard", "classic", "uax_url_email", "whitespace"})
    void retainsNoBufferAsLongAsTheTokenLimit(String type) throws IOException {
        List<Analyzer> analyzers = new ArrayList<>();
        long initialBytes = measureLiveBytes();

        for (int index = 0; index < 100; index++) {
            analyzers.add(createAnalyzer("analyzer.a.tokenizer=t tokenizer.t.type=" + type
                    + " tokenizer.t.max_token_length=" + ((1 << 20) - index)));
            assertThat(listTerms(analyzers.getLast(), "disk full")).containsExactly("disk", "full");
        }

        try {
            assertThat(measureLiveBytes() - initialBytes).isLessThan(analyzers.size() * (512L << 10));
        } finally {
            Reference.reachabilityFence(analyzers);
        }
    }

    @Test
    void emitsTheTermsOfLuceneWithALongTokenLimit() throws IOException {
        Random random = new Random(1);
        List<String> pieces = List.of("a", "𝐀", " ", "@", ".", "1");
        for (int maxLength : new int[] {1025, 3000, 1 << 20}) {
            StandardAnalyzer standard = new StandardAnalyzer();
            standard.setMaxTokenLength(maxLength);
            UAX29URLEmailAnalyzer email = new UAX29URLEmailAnalyzer(CharArraySet.EMPTY_SET);
            email.setMaxTokenLength(maxLength);
            for (var entry :
                    Map.of("standard", standard, "uax_url_email", email).entrySet()) {
                Analyzer analyzer = createAnalyzer("analyzer.a.tokenizer=t tokenizer.t.type=" + entry.getKey()
                        + " tokenizer.t.max_token_length=" + maxLength);
                for (int iteration = 0; iteration < 40; iteration++) {
                    String text = random.ints(1 + random.nextInt(3), 0, pieces.size())
                            .mapToObj(index -> pieces.get(index).repeat(index < 2 ? 1020 + random.nextInt(8) : 1))
                            .collect(Collectors.joining());
                    assertThat(listTerms(analyzer, text)).isEqualTo(listTerms(entry.getValue(), text));
                }
            }
        }
    }

    private static long measureLiveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Test
    void refusesAMappingThatRepeatsALargeDefinition() {
        AnalysisSettings settings = new AnalysisSettings(Map.of(
                "index.analysis.analyzer.a.type",
                "stop",
                "index.analysis.analyzer.a.stopwords",
                "word,".repeat(100_000)));
        JsonNode mapping = Mapping.readJson(IntStream.range(0, 10_000)
                .mapToObj("\"f%d\":{\"analyzer\":\"a\"}"::formatted)
                .collect(Collectors.joining(",", "{\"properties\":{", "}}")));

        assertThatThrownBy(() -> settings.bindMapping(mapping)).hasMessageContaining("repeats the definitions");
    }

    @Test
    void bindsTheListedFieldsOfACopiedMapping() {
        JsonNode mapping = Mapping.readJson("""
                {"_restored_fields": [[{"type": "text", "analyzer": "a"}, "message"]]}""");

        JsonNode bound =
                new AnalysisSettings(Map.of("index.analysis.analyzer.a.tokenizer", "keyword")).bindMapping(mapping);

        assertThat(Mapping.parse(bound).getRestoredFields()).hasSize(1);
        assertThat(AnalysisSettings.unbindMapping(bound)).isEqualTo(mapping);
    }

    /** An exception in an analyzer would stop the indexing of a shard. */
    @Test
    void emitsOneTokenPerPositionForAnyText() throws IOException {
        String components = "char_filter.p.type=pattern_replace char_filter.p.pattern=(a)?1*|-"
                + " char_filter.p.replacement=<$1_B char_filter.m.type=mapping char_filter.m.mappings=a=>X/y,--=>"
                + " filter.r.type=pattern_replace filter.r.pattern=[a-z]+ tokenizer.g.type=pattern"
                + " tokenizer.g.pattern=(a.)?B tokenizer.g.group=1 tokenizer.c.type=char_group"
                + " tokenizer.c.tokenize_on_chars=-,whitespace";
        List<String> pieces = List.of("a", "B", "1", "-", "/", " ", "é", "😀", "<b>", "&amp;", "'s", "the", "\n");
        Random random = new Random(1);
        int termCount = 0;
        for (String tokenizer :
                List.of("standard keyword pattern g c ngram edge_ngram path_hierarchy uax_url_email".split(" "))) {
            for (String charFilters : List.of("", "p", "m,p", "html_strip,p,m")) {
                for (String filters :
                        List.of("", "word_delimiter,stop", "r,trim,word_delimiter", "truncate,reverse,kstem")) {
                    Analyzer analyzer = createAnalyzer(components + " analyzer.a.tokenizer=" + tokenizer
                            + " analyzer.a.char_filter=" + charFilters + " analyzer.a.filter=" + filters);
                    for (int iteration = 0; iteration < 200; iteration++) {
                        String text = random.ints(random.nextInt(12), 0, pieces.size())
                                .mapToObj(pieces::get)
                                .collect(Collectors.joining());
                        termCount += listTerms(analyzer, text).size();
                    }
                }
            }
        }
        assertThat(termCount).isGreaterThan(50_000);
    }

    private static List<String> listTerms(Analyzer analyzer, String text) throws IOException {
        List<String> terms = new ArrayList<>();
        try (TokenStream stream = analyzer.tokenStream("", text)) {
            stream.reset();
            while (stream.incrementToken()) {
                assertThat(stream.addAttribute(PositionIncrementAttribute.class).getPositionIncrement())
                        .isPositive();
                assertThat(stream.addAttribute(OffsetAttribute.class).endOffset())
                        .as(text)
                        .isLessThanOrEqualTo(text.length());
                terms.add(stream.addAttribute(CharTermAttribute.class).toString());
            }
            stream.end();
        }
        return terms;
    }

    /** Returns the analyzer "a" of space-separated settings. */
    private static Analyzer createAnalyzer(String assignments) {
        Map<String, String> settings = new HashMap<>();
        for (String assignment : assignments.split(" ", -1)) {
            String[] parts = assignment.split("=", 2);
            settings.put(AnalysisSettings.PREFIX + parts[0], parts[1]);
        }
        return Analyzers.getAnalyzer(new AnalysisSettings(settings)
                .bindMapping(Mapping.readJson("{\"analyzer\":\"a\"}"))
                .path("analyzer")
                .asText());
    }
}
