package io.seqstore.tests.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.http.JsonClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** An index with each kind of column of feature level 3. The sources must stay the same once a release has a fixture with them. */
final class ColumnFixture {
    private static final int BULK_SIZE = 1_000;
    private static final int SEALED_BULK_COUNT = 4;
    private static final int BULK_COUNT = SEALED_BULK_COUNT + 2;
    private static final List<String> SOURCES = generateSources();

    private ColumnFixture() {}

    /** Leaves a sealed batch, and the block of one request for the flush of the next shutdown. */
    static void writeStoredBulks(JsonClient client) {
        client.put("/columns", "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 0}}")
                .requireSuccess();
        for (int bulk = 0; bulk < SEALED_BULK_COUNT; bulk++) {
            writeBulk(client, bulk);
        }
        client.post("/columns/_forcemerge").requireSuccess();
        writeBulk(client, SEALED_BULK_COUNT);
    }

    /** The caller kills the node next, so that this block is only in the write-ahead log. */
    static void writeLastBulk(JsonClient client) {
        writeBulk(client, BULK_COUNT - 1);
    }

    static void verifyIndex(JsonClient client) {
        client.post("/columns/_refresh").requireSuccess();
        String response = client.get(
                        "/columns/_search?sort=number&filter_path=hits.hits._source&size=" + SOURCES.size())
                .text();
        assertThat(response)
                .isEqualTo("{\"hits\":{\"hits\":[{\"_source\":" + String.join("},{\"_source\":", SOURCES) + "}]}}");
        verifyCount(client, "pod.name.keyword:pod-7", "\"pod-7\"");
        verifyCount(client, "pod.team.keyword:team-3", "\"team-3\"");
        verifyCount(client, "user.keyword:user-1", "\"user-1\"");
        verifyCount(client, "message:10.0.42.7", " 10.0.42.7 ");
    }

    private static void verifyCount(JsonClient client, String query, String sourceText) {
        long expectedCount =
                SOURCES.stream().filter(source -> source.contains(sourceText)).count();
        assertThat(client.get("/columns/_count?q=" + query)
                        .requireSuccess()
                        .required("count")
                        .asLong())
                .as(query)
                .isPositive()
                .isEqualTo(expectedCount);
    }

    private static void writeBulk(JsonClient client, int bulk) {
        StringBuilder body = new StringBuilder();
        SOURCES.subList(bulk * BULK_SIZE, (bulk + 1) * BULK_SIZE)
                .forEach(source ->
                        body.append("{\"create\":{}}\n").append(source).append('\n'));
        assertThat(client.post("/columns/_bulk", body.toString())
                        .requireSuccess()
                        .get("errors")
                        .asBoolean())
                .isFalse();
    }

    private static List<String> generateSources() {
        Random random = new Random(1);
        List<String> sources = new ArrayList<>();
        for (int number = 0; number < BULK_COUNT * BULK_SIZE; number++) {
            int pod = number / 40 % 23;
            StringBuilder note = new StringBuilder();
            for (int index = 0; index < 40; index++) {
                note.append(index % 7 == 6 ? ' ' : (char) ('g' + random.nextInt(20)));
            }
            sources.add(
                    ("{'number':%d,'@timestamp':'%s','env':'production','pod':{'name':'pod-%d','team':'team-%d'},'trace':'%016x',"
                                    + "'user':'user-%d','ratio':%d.%d,'note':'%s','message':'connection %d from 10.0.%d.7 closed after %d ms'%s}")
                            .formatted(
                                    number,
                                    Instant.ofEpochMilli(1_800_000_000_000L + 7L * number),
                                    pod,
                                    pod % 5,
                                    random.nextLong(),
                                    random.nextInt(1 << random.nextInt(13)),
                                    random.nextInt(100),
                                    random.nextInt(1000),
                                    note,
                                    number,
                                    random.nextInt(256),
                                    random.nextInt(5000),
                                    number % 9 == 0 ? ",'tags':['a\\n',true,null],'empty':{}" : "")
                            .replace('\'', '"'));
        }
        return sources;
    }
}
