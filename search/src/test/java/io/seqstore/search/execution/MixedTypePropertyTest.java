package io.seqstore.search.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Properties of queries on a dynamic field whose values have several JSON types. */
class MixedTypePropertyTest extends LocalSearchTestBase {
    private static final int QUERY_COUNT = 60;
    private static final List<String> INTEGERS = List.of("0", "-5", "7", "200", "500", "1000000001", "1000000002");
    private static final List<String> LARGE_INTEGERS = List.of(
            "9223372036854775808",
            "10000000000000000000",
            "10000000000000000001",
            "100000000000000000000",
            "100000000000000000001",
            "-9223372036854775809");
    private static final List<String> DATES =
            List.of("'2001-01-08'", "'2099-01-08T10:00:00Z'", "'2027/01/08 10:00:00'", "'2026/01/10'");
    private static final List<String> TEXTS =
            List.of("'unknown'", "'-'", "'us'", "'5 ms'", "'500f'", "'7d'", "'2099-08-15 10:00:00'");
    private static final List<String> NUMERIC_TEXTS =
            List.of("'200'", "'503'", "'1000'", "'-7'", "'-200'", "'+500'", "' -500'", "'007'");
    private static final List<String> BOOLEANS = List.of("true", "false");
    private static final List<List<String>> VALUE_GROUPS =
            List.of(INTEGERS, LARGE_INTEGERS, DATES, TEXTS, NUMERIC_TEXTS, BOOLEANS);
    private static final List<String> OTHER_OPERANDS =
            List.of("''", "'g'", "'now-30d'", "'now-30D'", "'1600000000000||/d'");

    private Random random = new Random(0);

    static IntStream listSeeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void termsEqualsTheUnionOfItsTerms(int seed) throws IOException {
        setSeed(seed);
        TestIndex index = createIndex(Stream.generate(this::pickValue).limit(8).toList());
        index.getHistory().setFieldLimit(seed % 2);
        for (int count = 0; count < QUERY_COUNT; count++) {
            List<String> values = List.of(pickOperand(), pickOperand());
            assertThat(findMatches("{'terms':{'v':" + values + "}}", index))
                    .as("%s", values)
                    .isEqualTo(findMatches(
                            "{'bool':{'should':"
                                    + values.stream()
                                            .map(MixedTypePropertyTest::formatTerm)
                                            .toList() + "}}",
                            index));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void furtherBoundAddsNoMatch(int seed) throws IOException {
        setSeed(seed);
        TestIndex index = createIndex(Stream.generate(this::pickValue).limit(20).toList());
        index.getHistory().setFieldLimit(seed % 2);
        for (int count = 0; count < QUERY_COUNT; count++) {
            String upper = "'lt':" + pickOperand();
            String both = upper + ",'gte':" + pickOperand();
            Set<String> wide = findMatches(formatRange(upper), index);
            Set<String> narrow = findMatches(formatRange(both), index);
            if (narrow != null) {
                assertThat(wide).as(both).isNotNull();
                assertThat(narrow).as(both).isSubsetOf(wide);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void unrelatedDocumentChangesNoMatchAndHidesNoRangeError(int seed) throws IOException {
        setSeed(seed);
        TestIndex index = createIndex(shuffleValues(pickElement(VALUE_GROUPS)));
        List<String> queries =
                Stream.generate(this::pickQuery).limit(QUERY_COUNT).toList();
        Map<String, Optional<Set<String>>> expected = new HashMap<>();
        for (String query : queries) {
            expected.put(query, Optional.ofNullable(findMatches(query, index)));
        }
        index.index("unrelated", ("{'v':" + pickElement(TEXTS) + "}").replace('\'', '"'));
        for (String query : queries) {
            if (requireNonNull(expected.get(query)).isPresent() || query.contains("range")) {
                assertThat(Optional.ofNullable(findMatches(query, index)))
                        .as(query)
                        .isEqualTo(expected.get(query));
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void severalIndicesGiveTheUnionOrAnError(int seed) throws IOException {
        setSeed(seed);
        TestIndex first = createIndex(shuffleValues(pickElement(VALUE_GROUPS)));
        TestIndex second = createIndex(shuffleValues(pickElement(VALUE_GROUPS)));
        for (int count = 0; count < QUERY_COUNT; count++) {
            List<String> values = List.of(pickOperand(), pickOperand());
            String candidate = pickQuery();
            boolean isList = candidate.contains("terms");
            String query = isList ? "{'terms':{'v':" + values + "}}" : candidate;
            Set<String> actual = findMatches(query, first, second);
            if (actual != null) {
                Set<String> expected = new HashSet<>();
                for (String part : isList
                        ? values.stream().map(MixedTypePropertyTest::formatTerm).toList()
                        : List.of(query)) {
                    for (TestIndex index : List.of(first, second)) {
                        Set<String> matches = findMatches(part, index);
                        // An index whose type cannot hold a value has no document that equals it.
                        assertThat(matches != null || !query.contains("range"))
                                .as(query)
                                .isTrue();
                        expected.addAll(Objects.requireNonNullElse(matches, Set.of()));
                    }
                }
                assertThat(actual).as(query).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void fieldPastTheLimitMatchesAsOneBelowIt(int seed) throws IOException {
        setSeed(seed);
        List<String> values = shuffleValues(VALUE_GROUPS.get(seed % VALUE_GROUPS.size()));
        List<String> laterValues = INTEGERS.containsAll(values) && random.nextBoolean() ? NUMERIC_TEXTS : TEXTS;
        TestIndex typed =
                createIndex(Stream.concat(values.stream(), laterValues.stream()).toList());
        TestIndex[] untypedShards = {createIndex(values), createIndex(laterValues)};
        Stream.of(untypedShards).forEach(shard -> shard.getHistory().setFieldLimit(0));
        for (int count = 0; count < QUERY_COUNT; count++) {
            String query = pickQuery();
            Set<String> expected = findMatches(query, typed);
            // Only a string that is not coerced to a number has a keyword and tokens.
            boolean dependsOnCoercion = laterValues.equals(NUMERIC_TEXTS) && query.contains("keyword");
            if (laterValues.equals(NUMERIC_TEXTS) && query.contains("us~2") && expected != null) {
                // The token 7 is two edits from "us".
                expected = new HashSet<>(expected);
                expected.add("-7");
            }
            if (!dependsOnCoercion && (expected != null || query.contains("range"))) {
                assertThat(findMatches(query, untypedShards))
                        .as("%s on %s", query, values)
                        .isEqualTo(expected);
            }
        }
        for (String range : List.of("[6 TO 8]", "[99 TO 600]", "*:[2001-01-01 TO now]", "[now TO now+200y]")) {
            String query = "{'query_string':{'query':'" + range + "'}}";
            assertThat(findMatches(query, untypedShards))
                    .as("%s on %s", query, values)
                    .isEqualTo(findMatches(query, typed));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void allFieldsMatchAlikePastTheLimit(int seed) throws IOException {
        setSeed(seed);
        List<String> values = Stream.concat(
                        VALUE_GROUPS.stream().flatMap(List::stream),
                        Stream.of("'web-3'", "'Web-31'", "0.5", "-0.5", "200.0", "'2001-01-09'", "'10.0.0.1'"))
                .filter(value -> !value.matches("-9\\d{18}|\\d{21}")) // Beyond 64 bits, a path needs two variants.
                .toList();
        TestIndex typed = createIndex(List.of());
        TestIndex untyped = createIndex(List.of());
        untyped.getHistory().setFieldLimit(0);
        for (TestIndex index : List.of(typed, untyped)) {
            if (seed % 2 == 1) {
                index.getHistory().addMapping(Mapping.parse("""
                        {"properties":{"label":{"type":"keyword"}},
                         "dynamic_templates":[{"strings":{"match_mapping_type":"string","mapping":{"type":"keyword"}}}]}"""));
            }
            for (int number = 0; number < values.size(); number++) {
                index.index(
                        "id-" + number,
                        "{'v%d':%s,'label':'d%d'}"
                                .formatted(number, values.get(number), number)
                                .replace('\'', '"'));
            }
        }
        for (int count = 0; count < QUERY_COUNT; count++) {
            String text = pickElement(values).replace("'", "").trim();
            String escaped = text.replaceAll("[^\\w.]", "\\\\\\\\$0");
            String query = pickElement(List.of(
                    "{'multi_match':{'query':'" + text + "'}}",
                    "{'multi_match':{'query':'" + text + " unknown'}}",
                    "{'multi_match':{'type':'phrase','query':'" + text + "'}}",
                    "{'simple_query_string':{'query':'" + escaped + "'}}",
                    "{'query_string':{'query':'" + escaped + pickElement(List.of("", "*", "?", "~1")) + "'}}"));
            assertThat(findMatches(query, untyped)).as(query).isNotNull().isEqualTo(findMatches(query, typed));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void untypedMatchesDoNotDependOnShardsOrNodes(int seed) throws IOException {
        setSeed(seed);
        List<String> values = Stream.generate(this::pickValue).limit(4).toList();
        List<TestIndex> parts = new ArrayList<>();
        for (String value : values) {
            parts.add(createIndex(List.of(value)));
        }
        TestIndex whole = createIndex(values);
        shards.forEach(shard -> shard.getHistory().setFieldLimit(0));
        for (int count = 0; count < QUERY_COUNT; count++) {
            nodeCount = 1 + random.nextInt(4);
            String query = count % 4 == 0
                    ? "{'query_string':{'query':'" + pickElement(List.of(">100", "<500", "[2001-01-01 TO now]")) + "'}}"
                    : pickQuery();
            assertThat(findMatches(query, parts.toArray(TestIndex[]::new)))
                    .as("%s on %s", query, values)
                    .isEqualTo(findMatches(query, whole));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void integersMatchExactly(int seed) throws IOException {
        setSeed(seed);
        List<String> integers = shuffleValues(
                Stream.concat(INTEGERS.stream(), LARGE_INTEGERS.stream()).toList());
        TestIndex index =
                createIndex(Stream.concat(integers.stream(), TEXTS.stream()).toList());
        index.getHistory().setFieldLimit(seed % 2);
        for (String value : integers) {
            assertThat(findMatches(formatTerm(value), index)).containsExactly(value);
            assertThat(findMatches("{'match':{'v':" + value + "}}", index)).containsExactly(value);
            assertThat(findMatches(formatRange("'gt':" + value), index))
                    .as(value)
                    .containsExactlyInAnyOrderElementsOf(integers.stream()
                            .filter(other -> new BigInteger(other).compareTo(new BigInteger(value)) > 0)
                            .toList());
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void arrayPastTheLimitMatchesAsOneBelowIt(int seed) throws IOException {
        setSeed(seed);
        List<String> elements = List.of(
                "5",
                "-7",
                "'5'",
                "'-5'",
                "'-7'",
                "'5 ms'",
                "'retry -7'",
                "'75 ms'",
                "'us'",
                "'" + "ms ".repeat(100) + "'");
        List<String> values = Stream.concat(
                        Stream.of("0", "['-5','5" + " ms".repeat(100) + "']"),
                        Stream.generate(() -> List.of(pickElement(elements), pickElement(elements))
                                        .toString())
                                .limit(20))
                .toList();
        TestIndex typed = createIndex(values);
        TestIndex untyped = createIndex(values);
        untyped.getHistory().setFieldLimit(0);
        for (String operand : List.of("5", "-5", "7", "-7")) {
            for (String query : List.of(
                    formatTerm(operand),
                    "{'match':{'v':" + operand + "}}",
                    "{'terms':{'v':['us',-5," + operand + "]}}")) {
                assertThat(findMatches(query, untyped)).as(query).isNotNull().isEqualTo(findMatches(query, typed));
            }
        }
    }

    /** The oracle reads the elements of each document, and knows nothing of the index. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void numberMatchesEqualNumericStringsAndTextsThatContainIt(int seed) throws IOException {
        setSeed(seed);
        // Each type gets only strings that it cannot coerce.
        List<String> numbers = new ArrayList<>(
                List.of("1e300", "-1e300", "+1e300", " -1e300", "-1E300", "10e299", "1e+300", "-1e+300", ".7e300"));
        String firstValue = List.of("true", "1", "0.5", "'2001-01-08'").get(seed % 4);
        boolean isUntyped = seed % 8 >= 4;
        if (isUntyped || firstValue.equals("true")) {
            numbers.addAll(List.of("7", "-7", "+7", ".7", "0.7", "-0.7", "7.", "1e-7", "-1e-7", "300"));
        }
        Map<String, List<String>> numbersByText = new TreeMap<>(Map.of(
                "hello", List.of(),
                "7 ms", List.of("7", "7."),
                "exit -7.", List.of("7", "7.", "-7"),
                "p=.7", List.of("7", "7.", ".7"),
                "got -1e-7", List.of("7", "7.", "1e-7", "-1e-7"),
                "(-1E300)", List.of("1e300", "-1e300", " -1e300", "-1E300")));
        List<String> elements =
                Stream.concat(numbers.stream(), numbersByText.keySet().stream()).toList();
        List<List<String>> documents = Stream.generate(() -> Stream.generate(() -> pickElement(elements))
                        .limit(1 + random.nextInt(3))
                        .toList())
                .limit(90)
                .toList();
        TestIndex index = createIndex(Stream.concat(
                        Stream.of(firstValue),
                        documents.stream().map(values -> "['" + String.join("', '", values) + "']"))
                .toList());
        index.getHistory().setFieldLimit(isUntyped ? 0 : 1);

        for (String number : numbers) {
            Predicate<String> isEqual = value -> numbers.contains(value)
                    && new BigDecimal(value.trim()).compareTo(new BigDecimal(number.trim())) == 0;
            Predicate<String> containsNumber =
                    value -> numbersByText.getOrDefault(value, List.of()).contains(number);
            Predicate<String> matchesTerm = isEqual.or(containsNumber.and(_ -> number.matches("\\w+")));
            Map.of(
                            formatTerm("'" + number + "'"),
                            matchesTerm,
                            "{'terms':{'v':['hello','" + number + "']}}",
                            matchesTerm.or("hello"::equals),
                            "{'match':{'v':'" + number + "'}}",
                            isEqual.or(containsNumber),
                            "{'match_phrase':{'v':'" + number + "'}}",
                            isEqual.or(containsNumber))
                    .forEach((query, oracle) -> assertThat(assertDoesNotThrow(() -> findMatches(query, index)))
                            .as(query)
                            .containsExactlyInAnyOrderElementsOf(selectLabels(documents, oracle)));
            assertThat(findMatches("{'match':{'v':'" + number + " hello'}}", index))
                    .as(number)
                    .containsAll(selectLabels(documents, containsNumber.or(Set.of(number, "hello")::contains)));
        }
    }

    private static Set<String> selectLabels(List<List<String>> documents, Predicate<String> elementFilter) {
        return documents.stream()
                .filter(values -> values.stream().anyMatch(elementFilter))
                .map(List::toString)
                .collect(Collectors.toSet());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void datesMatchInEveryDetectedFormat(int seed) throws IOException {
        setSeed(seed);
        TestIndex index = createIndex(
                Stream.concat(shuffleValues(DATES).stream(), TEXTS.stream()).toList());
        index.getHistory().setFieldLimit(seed % 2);
        for (String date : DATES) {
            assertThat(findMatches("{'match':{'v':" + date + "}}", index)).containsExactly(date.replace("'", ""));
        }
        assertThat(findMatches(formatRange("'gte':0,'lt':'now+200y'"), index)).hasSameSizeAs(DATES);
    }

    @Test
    void textVariantHidesNoErrorOfAPatternThatCanMatchNumbers() throws IOException {
        TestIndex index = createIndex(List.of("200", "'unknown'"));
        assertThat(findMatches("{'prefix':{'v':'2'}}", index)).isNull();
        assertThat(findMatches("{'prefix':{'v':'u'}}", index)).containsExactly("unknown");
        assertThat(findMatches("{'term':{'v':{'value':200,'case_insensitive':true}}}", index))
                .containsExactly("200");
    }

    private void setSeed(int seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private List<String> shuffleValues(List<String> values) {
        List<String> shuffled = new ArrayList<>(values);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    private String pickValue() {
        return pickElement(pickElement(VALUE_GROUPS));
    }

    private String pickOperand() {
        return random.nextInt(4) == 0 ? pickElement(OTHER_OPERANDS) : pickValue();
    }

    private String pickQuery() {
        return switch (random.nextInt(7)) {
            case 0 -> formatTerm(pickOperand());
            case 1 -> "{'terms':{'v':[" + pickOperand() + "," + pickOperand() + "]}}";
            case 2 -> "{'match':{'v':" + pickOperand() + "}}";
            case 3 -> formatRange("'gte':" + pickOperand());
            case 4 -> formatRange("'lt':" + pickOperand());
            case 5 -> formatRange("'gt':" + pickOperand() + ",'lte':" + pickOperand());
            default ->
                pickElement(List.of(
                        "{'exists':{'field':'v'}}",
                        "{'exists':{'field':'v*.keyword'}}",
                        "{'wildcard':{'v':'*'}}",
                        "{'query_string':{'query':'v:us~2'}}"));
        };
    }

    private static String formatTerm(String value) {
        return "{'term':{'v':" + value + "}}";
    }

    private static String formatRange(String bounds) {
        return "{'range':{'v':{" + bounds + "}}}";
    }

    /** The mapped field {@code label} identifies each document by its value. */
    private TestIndex createIndex(List<String> values) throws IOException {
        TestIndex index = addShard();
        index.getHistory().addMapping(Mapping.parse("{\"properties\":{\"label\":{\"type\":\"keyword\"}}}"));
        values.forEach(value -> index.index(
                "id-" + index.getHistory().getMaxSeqNo(),
                ("{'v':" + value + ",'label':'" + value.replace("'", "") + "'}").replace('\'', '"')));
        return index;
    }

    /** Returns the labels of the matches, or null for status 400. */
    private @Nullable Set<String> findMatches(String query, TestIndex... targets) throws IOException {
        List<TestIndex> allShards = List.copyOf(shards);
        shards.retainAll(List.of(targets));
        try {
            return countBuckets(query, "{'terms':{'field':'label','size':100}}").keySet();
        } catch (StoreException e) {
            assertThat(e.getStatus()).as("%s: %s", query, e).isEqualTo(400);
            return null;
        } finally {
            shards.clear();
            shards.addAll(allShards);
        }
    }
}
