package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Writes unusual numbers, addresses and dates to fields of every type and date format. Each value that OpenSearch indexes
 * must be indexed, and printed, alike. seqstore may accept more.
 */
@Tag("external")
class ValueParsingDifferentialIT {
    private static final long SEED = Long.getLong("differential.seed", 1);
    private static final String NAMED_FORMATS = """
            date date_time date_time_no_millis date_hour date_hour_minute date_hour_minute_second
            date_hour_minute_second_fraction date_hour_minute_second_millis date_optional_time hour hour_minute
            hour_minute_second hour_minute_second_fraction hour_minute_second_millis ordinal_date ordinal_date_time
            ordinal_date_time_no_millis time time_no_millis t_time t_time_no_millis week_date week_date_time
            week_date_time_no_millis weekyear weekyear_week weekyear_week_day year year_month year_month_day
            basic_week_date basic_week_date_time basic_week_date_time_no_millis""";
    private static final String OTHER_NAMED_FORMATS = """
            basic_date basic_date_time basic_date_time_no_millis basic_ordinal_date basic_ordinal_date_time
            basic_ordinal_date_time_no_millis basic_time basic_time_no_millis basic_t_time basic_t_time_no_millis
            epoch_millis epoch_second epoch_micros iso8601 rfc3339_lenient strict_date_optional_time_nanos""";
    private static final List<String> PATTERNS = List.of(
            "yyyy-MM-dd HH:mm:ss || yyyy-MM-dd",
            " epoch_second||strict_date ",
            "8yyyy-MM-dd||dd.MM.yy",
            "dd/MMM/yyyy:HH:mm:ss Z",
            "EEE MMM d HH:mm:ss zzz yyyy",
            "EEEE, d MMMM uuuu hh:mm a",
            "MMM ppd HH:mm:ss",
            "yyyy-MM-dd'T'HH:mm:ss[.SSSSSS][XXX]",
            "yyyyMMddHHmmssSSS",
            "yyyy-DDD kk",
            "yyyy-MM-dd A",
            "yyyy-MM-dd N",
            "YYYY-ww",
            "YYYY-ww-e",
            "yyyy-MM-dd HH:mm:ss,SSS VV");
    private static final List<String> SUFFIXES = List.of(
            "T",
            "Z",
            "z",
            "+01",
            "+0130",
            "-01:30",
            "+05:30:15",
            "+053015",
            "UTC",
            "GMT+1",
            "Europe/Paris",
            "CET",
            ".",
            ".5",
            ",5",
            ".123456789",
            "T10",
            "T10Z",
            "T10:15+01:00",
            " ");
    private static final List<String> NUMBERS = List.of(
            "0",
            "-0.0",
            "12.5",
            "-0.5",
            "1e2",
            "1E+2",
            "127",
            "128",
            "65504",
            "65519",
            "2147483647",
            "2147483647.5",
            "9007199254740993",
            "9223372036854775807",
            "9223372036854775808",
            "-9223372036854775808",
            "18446744073709551615",
            "1.8e19",
            "3.4028235e38",
            "1e-400");
    private static final List<String> NUMERIC_STRINGS = List.of(
            " 12.5",
            "42\n",
            "\t7 ",
            "+5",
            "007",
            ".5",
            "5.",
            "1.5f",
            "2D",
            "0x1p3",
            "0x10",
            "1_000",
            "NaN",
            " 9007199254740993",
            "720043534429286.96",
            "500f",
            "7d",
            "",
            " ",
            "４２");
    private static final List<String> ADDRESSES = List.of(
            "fe80::1%eth0",
            "::1%0",
            "fe80::1%",
            "10.0.0.1%a",
            "::ffff:10.0.0.1",
            "::FFFF:a00:1",
            "::10.0.0.1",
            "::",
            "1:2:3:4:5:6:7::",
            "::2:3:4:5:6:7:8",
            "0001:0db8::0001",
            "00001::1",
            "1:2:3:4:5:6:1.2.3.4",
            "010.0.0.1",
            "10.0.0.01",
            "[::1]",
            "10.1",
            " 10.0.0.1",
            "10.0.0.1.",
            "0.0.0.0",
            "64:ff9b::10.0.0.1%1");

    /** OpenSearch ignores a second offset, adds the fraction of a negative epoch time, and splits seven digits as a date. */
    private static final Pattern MISREAD_DATE = Pattern.compile(".*Z\\+\\d+|-\\d+\\.\\d+|\\d{7}");

    private static OpenSearchServer openSearch;
    private static TestCluster cluster;
    private static int indexCount;

    @BeforeAll
    static void startServers() throws Exception {
        openSearch = OpenSearchServer.start();
        cluster = TestCluster.start(1);
    }

    @AfterAll
    static void stopServers() throws IOException {
        try (var _ = openSearch;
                var _ = cluster) {
            // Closes whichever has started.
        }
    }

    @Test
    void indexesSameNumbersAndAddresses() {
        List<String> numbers = Stream.concat(
                        NUMBERS.stream(),
                        Stream.concat(NUMBERS.stream(), NUMERIC_STRINGS.stream())
                                .map(RandomValues::quoteText))
                .toList();
        Map<ObjectNode, List<String>> valuesByField = new LinkedHashMap<>();
        for (String type :
                List.of("byte", "short", "integer", "long", "unsigned_long", "half_float", "float", "double")) {
            valuesByField.put(createField(type), numbers);
        }
        valuesByField.put(createField("scaled_float").put("scaling_factor", 100), numbers);
        valuesByField.put(
                createField("ip"),
                ADDRESSES.stream().map(RandomValues::quoteText).toList());
        assertSameValues(valuesByField);
    }

    @Test
    void indexesSameDates() {
        List<ObjectNode> fields = new ArrayList<>(List.of(createField("date"), createField("date_nanos")));
        Stream.of(NAMED_FORMATS, NAMED_FORMATS.replaceAll("\\w+", "strict_$0"), OTHER_NAMED_FORMATS)
                .flatMap(Pattern.compile("\\s")::splitAsStream)
                .forEach(name -> fields.add(createField("date").put("format", name)));
        for (String pattern : PATTERNS) {
            fields.add(createField("date").put("format", pattern));
            Stream.of("de", "en_US", "fr-FR")
                    .forEach(locale -> fields.add(
                            createField("date").put("format", pattern).put("locale", locale)));
        }
        RandomValues values = new RandomValues(SEED);

        Map<ObjectNode, List<String>> valuesByField = new LinkedHashMap<>();

        // A range aggregation prints its bounds in the format of the field.
        String index = "/printer";
        SoftAssertions softly = new SoftAssertions();
        createIndex(index, nameFields(fields));
        for (int fieldIndex = 0; fieldIndex < fields.size(); fieldIndex++) {
            String ranges = Stream.of(
                            1_609_459_200_000L,
                            1_735_603_384_005L,
                            values.nextInstant().toEpochMilli())
                    .map(millis -> "{\"from\":" + millis + "}")
                    .collect(Collectors.joining(","));
            String body =
                    "{\"aggs\":{\"a\":{\"range\":{\"field\":\"f%d\",\"ranges\":[%s]}}}}".formatted(fieldIndex, ranges);
            Function<JsonClient, List<String>> printer = client ->
                    client.post(index + "/_search", body).requireSuccess().findValuesAsText("from_as_string");
            List<String> texts = printer.apply(openSearch.getClient());
            // Without a locale, OpenSearch abbreviates the full names that a pattern asks for.
            if (fields.get(fieldIndex).has("locale")
                    || !fields.get(fieldIndex).toString().contains("EEEE")) {
                softly.assertThat(printer.apply(cluster.getClient()))
                        .as("%s", fields.get(fieldIndex))
                        .isEqualTo(texts);
            }
            valuesByField.put(
                    fields.get(fieldIndex),
                    texts.stream()
                            .flatMap(ValueParsingDifferentialIT::varyDate)
                            .distinct()
                            .map(RandomValues::quoteText)
                            .toList());
        }
        softly.check(() -> assertSameValues(valuesByField));
        softly.assertAll();
    }

    private static Stream<String> varyDate(String text) {
        Stream<String> prefixes = IntStream.rangeClosed(1, text.length()).mapToObj(length -> text.substring(0, length));
        Stream<String> suffixed = Stream.of(
                        text,
                        text.replaceFirst("Z$", ""),
                        text.replaceFirst("\\.\\d+Z?$", ""),
                        text.replaceFirst("T.*", ""))
                .flatMap(stem -> SUFFIXES.stream().map(stem::concat));
        return Stream.of(
                        prefixes,
                        suffixed,
                        Stream.of(
                                "+1" + text,
                                "1" + text,
                                "-" + text,
                                "+" + text,
                                text.substring(1),
                                text.toLowerCase(Locale.ROOT),
                                text.replaceAll("(?<!\\d)0(?=\\d)", ""),
                                text.replace('.', ','),
                                text.replace('T', ' '),
                                text.replaceFirst(":\\d\\d", ":60"),
                                text.replaceFirst("T\\d\\d", "T24")))
                .flatMap(Function.identity())
                .filter(variant ->
                        variant.equals(text) || !MISREAD_DATE.matcher(variant).matches());
    }

    private static ObjectNode createField(String type) {
        return Json.MAPPER.createObjectNode().put("type", type);
    }

    private static ObjectNode nameFields(Collection<ObjectNode> fields) {
        ObjectNode properties = Json.MAPPER.createObjectNode();
        fields.forEach(field -> properties.set("f" + properties.size(), field));
        return properties;
    }

    private static void createIndex(String index, ObjectNode properties) {
        for (JsonClient client : List.of(openSearch.getClient(), cluster.getClient())) {
            client.put(
                            index,
                            Map.of(
                                    "settings",
                                    Map.of("number_of_replicas", 0),
                                    "mappings",
                                    Map.of("properties", properties)))
                    .requireSuccess();
        }
    }

    /** @param valuesByField JSON texts, by the definition of the field that receives them */
    private static void assertSameValues(Map<ObjectNode, List<String>> valuesByField) {
        String index = "/values-" + indexCount++;
        ObjectNode properties = nameFields(valuesByField.keySet());
        List<JsonClient> clients = List.of(openSearch.getClient(), cluster.getClient());
        createIndex(index, properties);
        StringBuilder bulk = new StringBuilder();
        properties.forEachEntry((name, field) -> {
            List<String> values = valuesByField.get(field);
            for (int position = 0; position < values.size(); position++) {
                bulk.append("{\"index\":{\"_id\":\"%s-%d\"}}\n{\"%s\":%s}\n"
                        .formatted(name, position, name, values.get(position)));
            }
        });
        clients.forEach(client ->
                client.post(index + "/_bulk?refresh=true", bulk.toString()).requireSuccess());
        List<String> differences = new ArrayList<>();
        properties.forEachEntry((name, field) -> {
            Map<String, JsonNode> expected = readValues(openSearch.getClient(), index, name);
            Map<String, JsonNode> actual = readValues(cluster.getClient(), index, name);
            assertThat(expected).as("values of %s", field).isNotEmpty();
            expected.forEach((id, value) -> {
                if (!value.equals(actual.get(id))) {
                    differences.add("%s %s: expected %s but was %s"
                            .formatted(
                                    field,
                                    valuesByField.get(field).get(Integer.parseInt(id.substring(name.length() + 1))),
                                    value,
                                    actual.get(id)));
                }
            });
        });
        assertThat(differences.size())
                .as("differences with seed=%d:\n%s\n", SEED, String.join("\n", differences))
                .isZero();
    }

    /** Returns the sort value of each document that has the field, by id. */
    private static Map<String, JsonNode> readValues(JsonClient client, String index, String name) {
        Map<String, JsonNode> values = new TreeMap<>();
        client.post(
                        index + "/_search",
                        "{'size':1000,'_source':false,'query':{'exists':{'field':'F'}},'sort':'F'}"
                                .replace("F", name)
                                .replace('\'', '"'))
                .requireSuccess()
                .at("/hits/hits")
                .forEach(hit -> values.put(hit.path("_id").asText(), hit.at("/sort/0")));
        return values;
    }
}
