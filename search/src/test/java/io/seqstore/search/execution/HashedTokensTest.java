package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.index.format.TokenHashWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A text with hashed tokens, and its keyword, must answer as their twins do, which have no hashes. */
class HashedTokensTest extends LocalSearchTestBase {
    private static final int DOCUMENT_COUNT = TokenHashWriter.MIN_DOCUMENT_COUNT + 3_000;

    /** A segment with the highest limit on the occurrences of a hashed token. */
    private static final int LARGE_DOCUMENT_COUNT = 68_536;

    /** The twins get their values by {@code copy_to}, from a path that is no prefix of their names. */
    private static final String MAPPING = """
            {"properties": {"other": {"type": "keyword", "copy_to": ["a.text", "a.twin"]}, "a": {"properties": {
                "text": {"type": "text", "norms": NORMS, "copy_to": "a.twin",
                    "fields": {"keyword": {"type": "keyword", "ignore_above": 90}}},
                "twin": {"type": "text", "norms": NORMS,
                    "fields": {"keyword": {"type": "keyword", "ignore_above": 90}}}}}}}""";

    private static final List<String> WORDS =
            List.of("Failed", "added", "connection", "user", "timeout", "Größe", "deadbeef", "日志", "cafe", "404", "😀");

    private static final String EXACT_TOTAL = "'track_total_hits':true,";

    private final List<String> texts = new ArrayList<>();
    private Random random;
    private TestIndex shard;

    @Test
    void answersAsAnIndexWithoutHashes() throws IOException {
        createShard(1, true);
        addDocuments(DOCUMENT_COUNT, 20_000);
        assertThat(compareSearches()).isPositive();

        // Numbers that are hashed in the first segment are frequent in the second, and the groups of the third shift.
        addDocuments(3_001, 100);
        addDocuments(DOCUMENT_COUNT, 20_000);
        shard.mergeSegments();
        assertThat(shard.getHistory().takeFieldReadCount())
                .as("sources that the merge read")
                .isZero();
        assertThat(compareSearches()).isPositive();

        for (int number = 0; number < texts.size(); number += 1 + random.nextInt(40)) {
            shard.delete("id-" + number);
        }
        shard.acquireView().close();
        assertThat(compareSearches()).isPositive();
        shard.getHistory().compactHistory();
        shard.mergeSegments();
        shard.getHistory().takeFieldReadCount();
        assertThat(compareSearches()).isPositive();
    }

    @Test
    void restoresAFieldWithoutNormsInAMerge() throws IOException {
        createShard(2, false);
        addDocuments(DOCUMENT_COUNT, 20_000);
        shard.delete("id-7");
        shard.acquireView().close();
        shard.mergeSegments();
        assertThat(shard.getHistory().takeFieldReadCount()).isPositive();
        assertThat(compareSearches()).isPositive();
    }

    /** The twin also skips term blocks by their letters, so the expected counts come from the texts. */
    @ParameterizedTest
    @ValueSource(strings = {".*zq.*", ".*q[a-z]z.*", ".*(k_1|xy).*", "[0-9].*w.*j", ".*onnect.*", ".*jj?x"})
    void skipsOnlyTheTermBlocksWithoutAMatch(String pattern) throws IOException {
        createShard(6, true);
        int expectedCount = 0;
        for (int number = 0; number < 5_000; number++) {
            String text = createText(20_000).replaceAll("[^0-9a-zA-Z_ ]", "").toLowerCase(Locale.ROOT);
            addDocument("id-" + number, "{'a':{'text':'" + text + "'}}");
            expectedCount += Pattern.compile(" ").splitAsStream(text).anyMatch(word -> word.matches(pattern)) ? 1 : 0;
        }
        assertThat(expectedCount).isPositive();
        assertThat(runSearch("{" + EXACT_TOTAL + "'query':{'regexp':{'a.text':'" + pattern + "'}}}")
                        .getTotalHits())
                .isEqualTo(expectedCount);
    }

    @Test
    void hashesSmallSegmentsWhenTheyAreMerged() throws IOException {
        createShard(3, true);
        shard.getHistory().setColumns(false);
        addDocuments(DOCUMENT_COUNT / 2, 20_000);
        addDocuments(DOCUMENT_COUNT / 2, 20_000);
        String search = "{'query':{'match':{'FIELD':'" + findIdentifier() + "'}}}";
        assertThat(countSourceReads(search)).isZero();
        shard.mergeSegments();
        assertThat(countSourceReads(search)).isPositive();
        compareSearches();
    }

    /** Each number is as rare as a hashed token may be, and occurs in enough equal texts for a template. */
    @Test
    void keepsATokenThatAMergeHashesOutOfTheTemplates() throws IOException {
        createShard(7, true);
        int numberCount = TokenHashWriter.MIN_DOCUMENT_COUNT / 2;
        for (int segment = 0; segment < 4; segment++) {
            for (int number = 0; number < numberCount; number++) {
                addDocument(segment + "-" + number, "{'a':{'text':'added user " + number + "'}}");
            }
            shard.acquireView().close();
        }
        shard.mergeSegments();
        assertThat(countSourceReads("{" + EXACT_TOTAL + "'query':{'match':{'FIELD':'4711'}}}"))
                .isPositive();
        countSourceReads("{" + EXACT_TOTAL + "'query':{'match':{'FIELD':'added'}}}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'other':'copied 77123'}", "{'a':{'text':['x 77123','y']}}"})
    void restoresTermsInAMergeWithTextsThatCannotBeHashed(String document) throws IOException {
        createShard(4, true);
        addDocuments(DOCUMENT_COUNT, 20_000);
        addDocument("special", document);
        shard.acquireView().close();
        shard.mergeSegments();
        assertThat(shard.getHistory().takeFieldReadCount()).isPositive();
        assertThat(countSourceReads("{'query':{'match':{'FIELD':'77123'}}}")).isZero();
        assertThat(compareSearches()).isZero();
    }

    @Test
    void readsFewSourcesUnlessAPatternFitsAHashedToken() throws IOException {
        createShard(5, true);
        addDocuments(LARGE_DOCUMENT_COUNT, 20_000);
        shard.getHistory().setMaxBatchOperationCount(1);
        String identifier = findIdentifier();
        assertThat(countSourceReads("{'query':{'match':{'FIELD':'" + identifier + "'}}}"))
                .isBetween(1, 256);
        for (String query : List.of(
                "{'match':{'FIELD':'failed 404 987654321987'}}",
                "{'wildcard':{'FIELD':'*imeou*'}}",
                "{'prefix':{'FIELD':'conn'}}",
                "{'prefix':{'FIELD':'10.1.17.'}}",
                "{'fuzzy':{'FIELD':'timeuot'}}",
                "{'match_phrase_prefix':{'FIELD':'user conn'}}",
                "{'exists':{'field':'FIELD'}}",
                "{'term':{'FIELD.keyword':'Failed 987654321987'}}",
                "{'bool':{'filter':[{'match':{'FIELD':'ID'}},{'match_phrase':{'FIELD':'user ID'}},{'range':{'number':{'lt':0}}}]}}"
                        .replace("'ID", "'" + findIdentifier())
                        .replace(" ID", " " + findIdentifier()))) {
            assertThat(countSourceReads("{'query':" + query + "}")).as(query).isZero();
        }
        assertThat(
                        countSourceReads(
                                "{'query':{'bool':{'filter':[{'wildcard':{'FIELD':'*47*'}},{'range':{'number':{'lt':100}}}]}}}"))
                .isBetween(50, 300);
        assertThat(countSourceReads("{" + EXACT_TOTAL + "'query':{'wildcard':{'FIELD':'*dded*'}}}"))
                .isBetween(1, LARGE_DOCUMENT_COUNT / 20);
        assertThat(countSourceReads("{" + EXACT_TOTAL + "'query':{'regexp':{'FIELD':'.*dd[a-z]d.*'}}}"))
                .isBetween(1, LARGE_DOCUMENT_COUNT / 5);
    }

    private void createShard(long seed, boolean hasNorms) throws IOException {
        random = new Random(seed);
        shard = new TestIndex(directory, MAPPING.replace("NORMS", String.valueOf(hasNorms)), 256 << 20);
        shards.add(shard);
    }

    /** Adds one segment, whose decimal numbers are below {@code numberLimit}. */
    private void addDocuments(int count, int numberLimit) {
        for (int remaining = count; remaining > 0; remaining--) {
            int number = texts.size();
            String text = number > 0 && random.nextInt(30) == 0
                    ? texts.get(number - 1 - random.nextInt(Math.min(number, 300)))
                    : createText(numberLimit);
            texts.add(text);
            String json = switch (random.nextInt(100)) {
                case 0 -> "'" + text + "\\n\\u00e9\\ud800\\/5" + number + "'";
                case 1 -> "[null, '" + text + "']";
                case 2 -> "-" + number + ".50e1";
                case 3 -> List.of("true", "''", "[]", "'-- --'").get(random.nextInt(4));
                case 4 -> random.nextInt(100) == 0 ? "'" + "1".repeat(300) + (" " + text).repeat(300) + "'" : "null";
                default -> "'" + text + "'";
            };
            String fields = random.nextInt(20) == 0 ? "'a.text' : %s" : "'a':{'text':%s}";

            addDocument("id-" + number, "{'number':" + number + "," + fields.formatted(json) + "}");
        }
        shard.acquireView().close();
    }

    private void addDocument(String id, String document) {
        shard.index(id, document.replace('\'', '"'));
    }

    private String createText(int numberLimit) {
        StringJoiner text = new StringJoiner(" ");
        String previous = "start";
        for (int remaining = 3 + random.nextInt(4); remaining > 0; remaining--) {
            previous = switch (random.nextInt(14)) {
                case 0, 1 -> String.valueOf(random.nextInt(numberLimit));
                case 2 -> "%016X".formatted(random.nextLong());
                case 3 -> "10.%d.%d.%d:80".formatted(random.nextInt(4), random.nextInt(256), random.nextInt(256));
                case 4 ->
                    (random.nextInt(10) == 0 ? "BL\u212a_" : "blk_")
                            + random.nextInt(1_000_000)
                            + (random.nextBoolean() ? "ü" : "");
                case 5 -> Long.toString(random.nextLong() >>> 1, Character.MAX_RADIX);
                case 6 -> previous;
                default -> WORDS.get(random.nextInt(random.nextInt(20) == 0 ? WORDS.size() : WORDS.size() - 1));
            };
            text.add(previous);
        }
        return text.toString();
    }

    private String findIdentifier() {
        return Stream.generate(this::pickWords)
                .map(List::getFirst)
                .filter(word -> word.matches("[0-9A-F]{16}"))
                .findFirst()
                .orElseThrow();
    }

    private List<String> pickWords() {
        return List.of(texts.get(random.nextInt(texts.size())).split(" "));
    }

    private List<String> createQueries() {
        List<String> queries = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            List<String> words = pickWords();
            String text = String.join(" ", words);
            String pair = words.get(0) + " " + words.get(1);
            String number = String.valueOf(random.nextInt(round % 2 == 0 ? 100 : 20_000));
            queries.addAll(List.of(
                    "{'term':{'FIELD':'" + number + "'}}",
                    "{'constant_score':{'filter':{'term':{'FIELD':'"
                            + words.get(2).toLowerCase(Locale.ROOT) + "'}}}}",
                    "{'terms':{'FIELD':['" + text.toLowerCase(Locale.ROOT).replace(" ", "','") + "','" + number
                            + "']}}",
                    "{'match':{'FIELD':'" + text + "'}}",
                    "{'match':{'FIELD':{'query':'" + pair + "','operator':'and'}}}",
                    "{'match_phrase':{'FIELD':'" + pair + "'}}",
                    "{'match_phrase':{'FIELD':'user " + number + "'}}",
                    "{'bool':{'filter':{'match_phrase':{'FIELD':'" + text + "'}}}}",
                    "{'match_phrase':{'FIELD':{'query':'" + words.get(2) + " " + words.get(0) + "','slop':4}}}",
                    "{'query_string':{'default_field':'FIELD','query':'" + number + " AND NOT (user OR 404)'}}",
                    "{'term':{'FIELD.keyword':'" + text + "'}}",
                    "{'terms':{'FIELD.keyword':['" + text + "','" + text.toLowerCase(Locale.ROOT)
                            + "','','-- --','true']}}"));
        }
        String identifier = findIdentifier().toLowerCase(Locale.ROOT);
        List<String> patterns = new ArrayList<>(List.of(
                "{'prefix':{'FIELD':'" + identifier.substring(0, 3) + "'}}",
                "{'wildcard':{'FIELD':'*" + identifier.substring(5, 9) + "*'}}",
                "{'wildcard':{'FIELD':'*dde*'}}",
                "{'wildcard':{'FIELD':'*dded*'}}",
                "{'wildcard':{'FIELD':'*1cafe?*'}}",
                "{'regexp':{'FIELD':'.*(dd[a-z]d|beefa).*'}}",
                "{'match_phrase_prefix':{'FIELD':'user face'}}",
                "{'wildcard':{'FIELD.keyword':'*FACE*'}}",
                "{'wildcard':{'FIELD':'blk_7*ü'}}",
                "{'wildcard':{'FIELD':'*zq*'}}",
                "{'regexp':{'FIELD':'17[0-9]{2}|10\\\\.[12]\\\\.7[0-9]\\\\..*'}}",
                "{'fuzzy':{'FIELD':'" + identifier.substring(1) + "'}}",
                "{'range':{'FIELD':{'gt':'5123','lte':'5126'}}}",
                "{'match_phrase_prefix':{'FIELD':'user 1717'}}",
                "{'bool':{'must_not':{'wildcard':{'FIELD':'*1*'}},'filter':{'range':{'number':{'gt':500,'lt':3000}}}}}",
                "{'wildcard':{'FIELD.keyword':'*ed 47*'}}",
                "{'wildcard':{'FIELD.keyword':'*ailed tim*'}}",
                "{'wildcard':{'FIELD.keyword':{'value':'*USER?c*','case_insensitive':true}}}",
                "{'wildcard':{'FIELD':'blk_12*'}}",
                "{'regexp':{'FIELD.keyword':'(user|cafe) connection.*'}}",
                "{'regexp':{'FIELD.keyword':'.*(Größe|cafe) [0-9A-F]{2}E.*'}}"));
        Collections.shuffle(patterns, random);
        queries.addAll(patterns);
        return queries;
    }

    /** Returns the number of sources that were read. */
    private int compareSearches() throws IOException {
        int readCount = 0;
        for (String query : createQueries()) {
            // Without a total, scorers skip the documents that cannot compete.
            // The hits of a pattern have equal scores, so only its total shows a missing one.
            boolean isTracked = random.nextBoolean() || query.matches(".*(wildcard|regexp|prefix|range|fuzzy|terms).*");
            String total = isTracked ? EXACT_TOTAL : "'track_total_hits':false,";
            readCount += countSourceReads("{" + total + "'size':30,'query':" + query + "}");
        }
        return readCount;
    }

    /** A total that is not tracked depends on what the scorers have skipped. */
    private String describeSearch(String search) throws IOException {
        QueryResult result = runSearch(search);
        return search.contains(EXACT_TOTAL) ? describeResult(result) : describeHits(result);
    }

    /** Also compares the hits and their scores with those of the twin. */
    private int countSourceReads(String search) throws IOException {
        String expected = describeSearch(search.replace("FIELD", "a.twin"));
        assertThat(shard.getHistory().takeFieldReadCount())
                .as("reads of the twin in %s", search)
                .isZero();
        assertThat(describeSearch(search.replace("FIELD", "a.text"))).as(search).isEqualTo(expected);
        return shard.getHistory().takeFieldReadCount();
    }
}
