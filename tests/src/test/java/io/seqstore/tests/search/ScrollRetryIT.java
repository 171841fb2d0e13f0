package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.net.URI;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A scroll whose response is lost repeats the page or fails. Pages are requested through a node that forwards them. */
class ScrollRetryIT {
    /** A page has 8 MB, which exceeds the socket buffers and the memory for {@code filter_path}. */
    private static final int PAGE_SIZE = 80;

    private static final int PAGE_COUNT = 4;
    private static TestCluster cluster;
    private static JsonClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.builder(3)
                .withSetting("http.max_in_flight_read_bytes", "12mb")
                .withSetting("search.memory_limit", "128mb")
                .start();
        client = cluster.getClient("node-2");
        client.put(
                        "/large",
                        "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0},\"mappings\":{\"enabled\":false}}")
                .requireSuccess();
        String item = "{\"index\":{}}\n{\"text\":\"" + "x".repeat(100_000) + "\"}\n";
        for (int bulk = 0; bulk < 2 * PAGE_COUNT; bulk++) {
            client.post("/large/_bulk?refresh=true", item.repeat(PAGE_SIZE / 2)).requireSuccess();
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void repeatsThePageOfALaterId() {
        String firstId = openScroll();
        String secondId = readPage(firstId, 1);
        String thirdId = readPage(secondId, 2);

        assertThat(readPage(secondId, 2)).isEqualTo(thirdId);
        readPage(thirdId, 3);
        assertThat(client.get(createPath(firstId)).status()).isEqualTo(409);
        assertThat(client.get(createPath(secondId)).status()).isEqualTo(409);
        readPage(thirdId, 3);
    }

    @Test
    void repeatsAPageOfTheFirstIdThatCannotBeFormatted() {
        String firstId = openScroll();
        for (int pageIndex = 1; pageIndex < PAGE_COUNT; pageIndex++) {
            assertThat(client.get(createPath(firstId) + "?filter_path=hits.hits._source")
                            .status())
                    .isEqualTo(413);
            readPage(firstId, pageIndex);
        }
    }

    @Test
    void repeatsAPageOfTheFirstIdThatCannotBeWritten() throws Exception {
        String firstId = openScroll();
        JsonClient coordinator = cluster.getClient("node-1");
        SearchMemoryIT.requestWithoutReading(URI.create(coordinator.getBaseUrl()), createPath(firstId))
                .close();
        Polling.waitUntil(
                "the unread response is released", () -> SearchMemoryIT.readReservedBytes(coordinator) < 1_000_000);

        readPage(readPage(firstId, 1), 2);
    }

    @Test
    void refusesALaterIdAfterTheFirstIdHasAdvancedTwice() {
        String firstId = openScroll();
        readPage(firstId, 1);

        assertThat(client.get(createPath(readPage(firstId, 2))).text()).contains("may have skipped a page");
    }

    private static String openScroll() {
        return assertPage(
                cluster.getClient("node-1")
                        .post("/large/_search?scroll=5m&sort=_doc&size=" + PAGE_SIZE)
                        .requireSuccess(),
                0);
    }

    private static String createPath(String scrollId) {
        return "/_search/scroll/" + scrollId;
    }

    private static String readPage(String scrollId, int expectedPageIndex) {
        return assertPage(client.get(createPath(scrollId)).requireSuccess(), expectedPageIndex);
    }

    /** Returns the id of the next page. */
    private static String assertPage(JsonNode page, int expectedPageIndex) {
        assertThat(page.at("/hits/hits")
                        .valueStream()
                        .map(hit -> hit.at("/sort/0").asInt())
                        .toList())
                .isEqualTo(IntStream.range(expectedPageIndex * PAGE_SIZE, (expectedPageIndex + 1) * PAGE_SIZE)
                        .boxed()
                        .toList());
        return page.path("_scroll_id").asText();
    }
}
