package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query on several fields has equal hits at any field limit and shard count. */
class FieldLimitPropertyTest extends LocalSearchTestBase {
    private static final int DOCUMENT_COUNT = 14;
    private static final int QUERY_COUNT = 60;
    private static final int TEXT_PATH_COUNT = 4;
    private static final List<String> WORDS = List.of("the", "is", "disk", "Disks", "full", "web-3", "500", "-7");
    private static final List<String> NUMBERS =
            List.of("7", "-7", "500", "10000000000000000000000000", "-10000000000000000000000000");
    private static final List<String> OTHER_OPERANDS = List.of("1e25", "7", NUMBERS.get(3), "2027-01-08", "true");
    private static final List<String> DEFINITIONS = List.of(
            "'analyzer':'english'",
            "'analyzer':'stop','position_increment_gap':0",
            "'analyzer':'english','position_increment_gap':1",
            "'analyzer':'whitespace','position_increment_gap':2",
            "'position_increment_gap':0,'fields':{'stem':{'type':'text','analyzer':'english'}}",
            "'analyzer':'standard','search_analyzer':'stop'",
            "'type':'keyword','normalizer':'lowercase'");

    private Random random = new Random(0);

    static IntStream listSeeds() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void hitsAreEqualAtAnyFieldLimitAndShardCount(int seed) throws IOException {
        random = new Random(new SplittableRandom(seed).nextLong());
        // Only an index in which nearly all paths drop stop words can drop a clause.
        boolean dropsStopWords = seed % 3 == 0;
        String mapping = createMapping(IntStream.range(0, TEXT_PATH_COUNT)
                .mapToObj(number -> pickElement(
                        dropsStopWords && (number > 0 || seed % 2 == 0) ? DEFINITIONS.subList(0, 3) : DEFINITIONS))
                .toList());
        List<String> documents = new ArrayList<>();
        if (!dropsStopWords) {
            documents.add("{'number':1,'day':'2027-01-08','flag':true}");
        }
        while (documents.size() < DOCUMENT_COUNT) {
            documents.add(createDocument(dropsStopWords));
        }
        assertEqualHits(mapping, documents, this::createQuery);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shortNamesHaveEqualHitsAtAnyFieldLimitAndShardCount(int seed) throws IOException {
        random = new Random(new SplittableRandom(seed).nextLong());
        String mapping =
                "{'properties':{'low':{'type':'passthrough','priority':1},'high':{'type':'passthrough','priority':2}}}";
        List<String> documents = Stream.generate(() -> "{'%st%d':'%s'}"
                        .formatted(
                                pickElement(List.of("", "high.", "low.", "low.")),
                                random.nextInt(TEXT_PATH_COUNT),
                                createText()))
                .limit(DOCUMENT_COUNT)
                .toList();

        assertEqualHits(mapping, documents, () -> {
            String name = "t" + random.nextInt(TEXT_PATH_COUNT);
            return pickElement(List.of(
                    "{'exists':{'field':'" + name + "'}}",
                    "{'exists':{'field':'" + pickElement(List.of(name + "*", "t*", "low.*", "*")) + "'}}",
                    "{'prefix':{'" + name + ".keyword':'d'}}",
                    createQuery(List.of("*", "t*"), name)));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'type':'flattened'}"})
    void existsOnAnObjectOrPatternIgnoresMembersWithLowerPrecedence(String definition) throws IOException {
        String properties = definition.equals("{}") ? "" : ",'properties':{'o':" + definition + "}";
        String mapping =
                "{'properties':{'low':{'type':'passthrough','priority':1%s},'high':{'type':'passthrough','priority':2%s}}}"
                        .formatted(properties, properties);
        List<String> documents = List.of("{'low':{'o':{'key':'a'}}}", "{'high':{'o':{'key':'b'}}}", "{'other':1}");

        for (int fieldLimit : List.of(0, 1, 1000)) {
            // Test shards have separate catalogs, so only an index of one shard can have typed fields.
            for (int shardCount : fieldLimit == 0 ? List.of(1, 3) : List.of(1)) {
                List<TestIndex> index = createIndex(mapping, documents, fieldLimit, shardCount);
                for (String pattern : List.of("o", "o.k*")) {
                    assertThat(findMatches("{'exists':{'field':'" + pattern + "'}}", index))
                            .as("pattern=%s fieldLimit=%d shardCount=%d", pattern, fieldLimit, shardCount)
                            .containsExactly(1L);
                }
            }
        }
    }

    /** The expected hits of a mapping version are those of typed fields that have only its definitions. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachValueIsQueriedByTheTemplateThatIndexedIt(int seed) throws IOException {
        random = new Random(new SplittableRandom(seed).nextLong());
        List<String> choices = seed % 3 == 0 ? DEFINITIONS.subList(0, 4) : DEFINITIONS;
        List<List<TestIndex>> indices = List.of(createIndex("{}", List.of(), 0, 1), createIndex("{}", List.of(), 0, 5));
        List<List<TestIndex>> expectedIndices = new ArrayList<>();
        List<String> history = new ArrayList<>();
        for (int version = 0; version < 3; version++) {
            String mapping = createMapping(Stream.generate(() -> pickElement(choices))
                    .limit(TEXT_PATH_COUNT)
                    .toList());
            // Each definition has values, in documents of different shards.
            List<String> documents = IntStream.range(0, TEXT_PATH_COUNT)
                    .mapToObj(number -> "{'o':{'t%d':'%s'}}".formatted(number, createText()))
                    .collect(Collectors.toCollection(ArrayList::new));
            documents.add(createDocument(true));
            documents.add("{}");
            expectedIndices.add(createIndex(mapping, documents, 1000, 1));
            indices.forEach(index -> indexDocuments(index, mapping, documents));
            history.add(mapping + documents);
        }

        int versionDocumentCount = TEXT_PATH_COUNT + 2;
        for (int count = 0; count < QUERY_COUNT; count++) {
            String query = createQuery();
            nodeCount = 1 + random.nextInt(3);
            Set<Long> expected = new TreeSet<>();
            for (int version = 0; version < expectedIndices.size(); version++) {
                long offset = (long) version * versionDocumentCount;
                findMatches(query, expectedIndices.get(version)).forEach(number -> expected.add(offset + number));
            }
            // The empty document matches if a field has no terms, and then those of every version do.
            if (query.startsWith("{'multi_match'")
                    && expected.stream().anyMatch(number -> (number + 1) % versionDocumentCount == 0)) {
                LongStream.range(0, 3L * versionDocumentCount).forEach(expected::add);
            }
            for (List<TestIndex> index : indices) {
                assertThat(findMatches(query, index))
                        .as("%s on %d shards of %s", query, index.size(), history)
                        .isEqualTo(expected);
            }
        }
    }

    private static String createMapping(List<String> definitions) {
        return IntStream.range(0, definitions.size())
                .mapToObj(number ->
                        "{'t%d':{'match':'t%d','mapping':{%s}}}".formatted(number, number, definitions.get(number)))
                .collect(Collectors.joining(",", "{'dynamic_templates':[", "]}"));
    }

    private void assertEqualHits(String mapping, List<String> documents, Supplier<String> queries) throws IOException {
        List<TestIndex> expectedIndex = createIndex(mapping, documents, 1000, 1);
        List<List<TestIndex>> indices = List.of(
                createIndex(mapping, documents, 0, 1),
                createIndex(mapping, documents, 1 + random.nextInt(4), 1),
                createIndex(mapping, documents, 0, 2 + random.nextInt(6)));

        int matchingQueryCount = 0;
        for (int count = 0; count < QUERY_COUNT; count++) {
            String query = queries.get();
            nodeCount = 1 + random.nextInt(3);
            Set<Long> expected = findMatches(query, expectedIndex);
            matchingQueryCount += expected.isEmpty() ? 0 : 1;
            for (List<TestIndex> index : indices) {
                assertThat(findMatches(query, index))
                        .as("%s on index %d of %s with %s", query, indices.indexOf(index), documents, mapping)
                        .isEqualTo(expected);
            }
        }
        assertThat(matchingQueryCount).isGreaterThan(QUERY_COUNT / 10);
    }

    /** The values of a path can alternate with those of other paths. */
    private String createDocument(boolean hasOnlyTexts) {
        List<String> members = new ArrayList<>();
        members.add(Stream.generate(() -> "{'t%d':'%s'}".formatted(random.nextInt(TEXT_PATH_COUNT), createText()))
                .limit(random.nextInt(5))
                .collect(Collectors.joining(",", "'o':[", "]")));
        if (!hasOnlyTexts && random.nextBoolean()) {
            members.add("'number':" + (random.nextBoolean() ? pickElement(NUMBERS) : "'retry " + createText() + "'"));
        }
        if (!hasOnlyTexts && random.nextBoolean()) {
            members.add("'plain':'" + createText() + "'");
        }
        return "{" + String.join(",", members) + "}";
    }

    private String createText() {
        return Stream.generate(() -> pickElement(WORDS))
                .limit(1 + random.nextInt(3))
                .collect(Collectors.joining(" "));
    }

    private String createQuery() {
        return createQuery(List.of("*", "*", "*", "*^2", "o.*"), "o.t1");
    }

    private String createQuery(List<String> patterns, String name) {
        String fields = random.nextInt(5) == 0 ? name : pickElement(patterns);
        String first = pickElement(random.nextInt(4) == 0 ? OTHER_OPERANDS : WORDS);
        String second = pickElement(WORDS);
        String text = random.nextInt(4) == 0 ? first : first + " " + second;
        String multiMatch = "{'multi_match':{'lenient':true,'fields':['" + fields + "'],'query':'" + text + "',%s}}";
        String queryString = "{'query_string':{'lenient':true,'fields':['" + fields + "'],'query':'%s'}}";
        return pickElement(List.of(
                multiMatch.formatted("'operator':'and'"),
                multiMatch.formatted("'type':'most_fields','minimum_should_match':2"),
                multiMatch.formatted("'type':'phrase','slop':" + pickElement(List.of(0, 0, 1, 3, 200))),
                multiMatch.formatted("'zero_terms_query':'all'"),
                "{'%s':{'%s':{'query':'%s','zero_terms_query':'all'}}}"
                        .formatted(
                                pickElement(List.of("match", "match_phrase", "match_phrase_prefix")),
                                name,
                                pickElement(List.of("the", "!", "disk", "500"))),
                queryString.formatted("\\\"" + first + "\\\" AND \\\"" + second + "\\\""),
                queryString.formatted("NOT \\\"" + first + "\\\""),
                queryString.formatted(
                        pickElement(List.of("dis*", "?ull", "dusk~1", "/w.*/", "[6 TO 8]", "[e TO j]")))));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private List<TestIndex> createIndex(String mapping, List<String> documents, int fieldLimit, int shardCount)
            throws IOException {
        List<TestIndex> index = new ArrayList<>();
        while (index.size() < shardCount) {
            TestIndex shard = addShard();
            shard.getHistory().setFieldLimit(fieldLimit);
            index.add(shard);
        }
        indexDocuments(index, mapping, documents);
        return index;
    }

    /** Adds a mapping version, and continues to distribute the documents round-robin. */
    private static void indexDocuments(List<TestIndex> index, String mapping, List<String> documents) {
        index.forEach(shard -> shard.getHistory().addMapping(Mapping.parse(mapping.replace('\'', '"'))));
        int number = index.stream()
                .mapToInt(shard -> (int) shard.getHistory().getMaxSeqNo() + 1)
                .sum();
        for (String document : documents) {
            index.get(number % index.size()).index("id-" + number, document.replace('\'', '"'));
            number++;
        }
    }

    /** Returns the numbers of the matching documents, in the order of indexing. */
    private Set<Long> findMatches(String query, List<TestIndex> index) throws IOException {
        List<TestIndex> allShards = List.copyOf(shards);
        shards.retainAll(index);
        try {
            return runSearch("{'size':100,'sort':'_seq_no','query':" + query + "}").getHits().stream()
                    .map(hit -> hit.sortValues()[0].number() * index.size() + hit.shardIndex())
                    .collect(Collectors.toCollection(TreeSet::new));
        } finally {
            shards.clear();
            shards.addAll(allShards);
        }
    }
}
