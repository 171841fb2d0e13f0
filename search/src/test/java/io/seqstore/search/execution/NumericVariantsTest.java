package io.seqstore.search.execution;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The integers of a field with several numeric types stay exact wherever they identify something. */
class NumericVariantsTest extends LocalSearchTestBase {
    private static final String ALL = "{'match_all':{}}";
    private static final List<BigInteger> NUMBERS = Stream.of(
                    "-9223372036854775808",
                    "-9007199254740993",
                    "-1",
                    "7",
                    "1152921504606846976",
                    "1152921504606846977",
                    "9223372036854775807",
                    "9223372036854775808",
                    "9223372036854775809",
                    "18446744073709551615")
            .map(BigInteger::new)
            .toList();

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void groupsByExactValue(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        BigInteger missing = NUMBERS.get(seed % NUMBERS.size());
        List<List<BigInteger>> documents = new ArrayList<>();
        documents.add(List.of(seed < NUMBERS.size() ? NUMBERS.getFirst() : NUMBERS.getLast()));
        documents.add(List.of(NUMBERS.getFirst(), NUMBERS.getLast()));
        while (documents.size() < 30) {
            documents.add(random.ints(random.nextInt(5), 0, NUMBERS.size())
                    .mapToObj(NUMBERS::get)
                    .toList());
        }
        addShard("{'k':1}");
        addShard(documents.stream().map("{'k':1,'n':%s}"::formatted).toArray(String[]::new));
        TreeMap<BigInteger, Long> counts = new TreeMap<>();
        documents.forEach(values -> values.stream().distinct().forEach(value -> counts.merge(value, 1L, Long::sum)));

        assertThat(countBuckets(ALL, "{'terms':{'field':'n'}}")).isEqualTo(formatKeys(counts));
        assertThat(countBuckets(ALL, "{'terms':{'field':'n','include':[" + missing + "]}}"))
                .isEqualTo(formatKeys(counts.subMap(missing, true, missing, true)));
        assertThat(computeCardinality()).isEqualTo(counts.size());
        assertThat(pageThroughKeys("asc")).containsExactlyElementsOf(counts.entrySet());
        assertThat(pageThroughKeys("desc"))
                .containsExactlyElementsOf(counts.reversed().entrySet());

        counts.merge(missing, 1 + documents.stream().filter(List::isEmpty).count(), Long::sum);
        String source = "{'field':'n','missing':" + missing + "}";
        assertThat(countBuckets(ALL, "{'terms':" + source + "}")).isEqualTo(formatKeys(counts));
        assertThat(runAggregation(ALL, "{'multi_terms':{'terms':[" + source + ",{'field':'k'}]}}")
                        .get("buckets"))
                .map(bucket -> toEntry(bucket, "/key/0"))
                .containsExactlyInAnyOrderElementsOf(counts.entrySet());
    }

    @ParameterizedTest
    @CsvSource({
        "9223372036854775809, 0, -1",
        "-9007199254740993, 9223372036854775807, 9223372036854775809",
        "-9007199254740993, 9223372036854775807, 1.0E30"
    })
    void keepsAParameterOutsideTheRangeOfTheType(String first, String limit, String outside) throws IOException {
        addShard("{'n':" + first + "}", "{'n':" + limit + "}", "{}");
        addShard("{}");

        assertThat(countBuckets(ALL, "{'terms':{'field':'n','missing':" + outside + "}}"))
                .isEqualTo(Map.of(first, 1L, limit, 1L, outside, 2L));
        assertThat(countBuckets(ALL, "{'terms':{'field':'n','include':[" + outside + "]}}"))
                .isEmpty();
        assertThat(countBuckets(ALL, "{'terms':{'field':'n','exclude':[" + outside + "]}}"))
                .containsOnlyKeys(first, limit);
        assertThat(runAggregation(ALL, "{'cardinality':{'field':'n','missing':" + outside + "}}")
                        .get("value")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void keepsIntegersBesideAFloatVariant() throws IOException {
        addShard("{'n':9007199254740993}", "{'n':9007199254740995}", "{'n':1.2676506E30}", "{'n':7}");

        assertThat(countBuckets(ALL, "{'terms':{'field':'n'}}"))
                .containsOnlyKeys("7.0", "9007199254740993", "9007199254740995", "1.2676506E30");
    }

    @Test
    void countsAnUnsignedValueApartFromTheNegativeOneWithItsBits() throws IOException {
        addShard("{'n':18446744073709551615}", "{'n':9223372036854775808}", "{'n':1}");
        addShard("{'n':-1}", "{'n':1}");
        addShard("{'n':9223372036854775808.0}");

        assertThat(computeCardinality()).isEqualTo(4);
    }

    @Test
    void showsExactDocValues() throws IOException {
        addShard("{'n':" + NUMBERS.reversed() + "}");

        assertThat(runAggregation(ALL, "{'top_hits':{'docvalue_fields':['n']}}").at("/hits/hits/0/fields/n"))
                .map(value -> new BigInteger(value.asText()))
                .containsExactlyElementsOf(NUMBERS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"min", "max", "sum", "avg", "median"})
    void sortsSingleValuesExactly(String mode) throws IOException {
        addShard(NUMBERS.reversed().stream().map("{'n':%s}"::formatted).toArray(String[]::new));

        assertThat(runSearch("{'sort':{'n':{'mode':'" + mode + "'}}}").getHits())
                .map(hit -> requireNonNull(hit.sortValues()[0]).toDecimal().toBigInteger())
                .containsExactlyElementsOf(NUMBERS);
    }

    private int computeCardinality() throws IOException {
        return runAggregation(ALL, "{'cardinality':{'field':'n'}}").get("value").asInt();
    }

    private List<Map.Entry<BigInteger, Long>> pageThroughKeys(String order) throws IOException {
        List<Map.Entry<BigInteger, Long>> entries = new ArrayList<>();
        for (int page = 0; page <= NUMBERS.size(); page++) {
            String after = entries.isEmpty()
                    ? ""
                    : ",'after':{'n':" + entries.getLast().getKey() + "}";
            runAggregation(
                            ALL,
                            "{'composite':{'size':1,'sources':[{'n':{'terms':{'field':'n','order':'%s'}}}]%s}}"
                                    .formatted(order, after))
                    .get("buckets")
                    .forEach(bucket -> entries.add(toEntry(bucket, "/key/n")));
        }
        return entries;
    }

    private static Map.Entry<BigInteger, Long> toEntry(JsonNode bucket, String keyPointer) {
        return Map.entry(
                new BigInteger(bucket.at(keyPointer).asText()),
                bucket.get("doc_count").asLong());
    }

    private static Map<String, Long> formatKeys(Map<BigInteger, Long> counts) {
        return counts.entrySet().stream()
                .collect(Collectors.toMap(entry -> entry.getKey().toString(), Map.Entry::getValue));
    }
}
