package io.seqstore.tests.monitoring;

import static io.seqstore.tests.Polling.retryUntilSuccess;
import static io.seqstore.tests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The pages in a real browser. Screenshots stay beside the node logs. */
@Tag("external")
@EnabledIfEnvironmentVariable(named = "SEQSTORE_TEST_TOOLS", matches = ".+")
class StatusPageIT {
    private static final int PHONE_WIDTH = 390;
    private static final int DESKTOP_WIDTH = 1400;
    private static final String OVERFLOW_SCRIPT = "return document.documentElement.scrollWidth - innerWidth";

    private TestCluster cluster;
    private JsonClient client;
    private Browser browser;

    @BeforeEach
    void startClusterAndBrowser(@TempDir Path directory) throws Exception {
        cluster =
                TestCluster.builder(3).withSetting("node.rack", "<b>{node}</b>").start();
        client = cluster.getClient("node-1");
        client.put("/logs", "{\"settings\": {\"number_of_shards\": 3}}").requireSuccess();
        cluster.waitForGreen();
        browser = new Browser(directory);
    }

    @AfterEach
    void stopClusterAndBrowser() throws Exception {
        cluster.close();
        browser.close();
    }

    @Test
    void neverLooksHealthyWithoutCurrentData() throws Exception {
        browser.openPage(client.getBaseUrl() + "/_ui", DESKTOP_WIDTH);
        browser.waitForText("#status", "green");
        assertThat(browser.getText("#racks")).contains("<b>node-3</b>");

        browser.setOffline(true);
        browser.waitForText("#status", "unknown");
        assertThat(browser.getText("#error")).contains("unreachable");
        assertThat(browser.getText("#update-time")).startsWith("Last update");
        browser.setOffline(false);
        browser.waitForText("#status", "green");

        cluster.pauseNode("node-1");
        browser.waitForText("#status", "unknown");
        assertThat(browser.getText("#error")).contains("did not answer");
        cluster.resumeNode("node-1");
        browser.waitForText("#status", "green");

        cluster.killNodes("node-2", "node-3");
        browser.waitForText("#error", "lost the controller quorum");
        assertThat(browser.getText("#status")).isEqualTo("unknown");
    }

    @Test
    void namesTheAbsentNodeAndExplainsEachUnhealthyShardOnAPhone() throws Exception {
        String longName = "single-copy-" + "x".repeat(200);
        client.put("/" + longName, "{\"settings\": {\"number_of_shards\": 3, \"number_of_replicas\": 0}}")
                .requireSuccess();
        cluster.waitForGreen();
        cluster.killNodes("node-3");
        writeLines(5_000);
        browser.openPage(client.getBaseUrl() + "/_ui", PHONE_WIDTH);

        browser.waitForText("#status", "red");
        browser.saveScreenshot(cluster.getOutputDirectory().resolve("phone.png"));
        assertThat(browser.getText("#problems"))
                .contains("Node node-3 in rack <b>node-3</b> is absent", "shard [logs][2] is yellow: ", " is red: ")
                .contains("node-3: out of sync since");
        assertThat(browser.getText("#totals"))
                .contains("1 red, 3 yellow, 2 green", "1 red, 1 yellow", "5,000 (shards not counted: 1)");
        assertThat(client.get("/_cluster/overview")
                        .requireSuccess()
                        .path("checkpoint_lag")
                        .asLong())
                .isBetween(5_000L / 3, 5_000L);
        assertThat(getNodeValues("copies")).containsExactly(4L, 4L, 4L);
        assertThat(browser.runScript(OVERFLOW_SCRIPT).asInt()).isNotPositive();

        cluster.startAllNodes();
        browser.waitForText("#status", "green");
        browser.waitForText("#recoveries", "done in");
        browser.runScript("getSelection().selectAllChildren(document.querySelector('#indices a'))");
        String updateTime = browser.getText("#update-time");
        waitUntil(
                "the page is refreshed", () -> !browser.getText("#update-time").equals(updateTime));
        assertThat(browser.runScript("return getSelection().toString()").asText())
                .isEqualTo("logs");

        browser.openPage(client.getBaseUrl() + "/_ui", DESKTOP_WIDTH);
        browser.waitForText("#status", "green");
        browser.pressKeys(Browser.TAB_KEY + Browser.TAB_KEY + Browser.ENTER_KEY);
        browser.waitForText("#nodes", "node-3");
        browser.saveScreenshot(cluster.getOutputDirectory().resolve("desktop.png"));
    }

    @Test
    void showsTheNewestLinesOfAQueryAsText() throws Exception {
        writeLines(600);
        browser.openPage(client.getBaseUrl() + "/_ui/logs?index=logs", PHONE_WIDTH);
        browser.waitForText("#summary", "600 lines, the newest 200 shown");
        assertThat(browser.getText("#lines summary")).endsWith("<img src=x> request 0 failed");
        assertThat(browser.runScript("return document.querySelector('#lines pre').textContent")
                        .asText())
                .contains("9007199254740993");
        browser.waitForText("#histogram-axis", "Up to 10 lines per 10 s");
        assertThat(browser.runScript(OVERFLOW_SCRIPT).asInt()).isNotPositive();
        browser.saveScreenshot(cluster.getOutputDirectory().resolve("logs.png"));

        browser.pressKeys("message:failed" + Browser.ENTER_KEY);
        browser.waitForText("#summary", "60 lines");

        browser.openPage(client.getBaseUrl() + "/_ui/logs?index=missing", PHONE_WIDTH);
        browser.waitForText("#error", "no such index [missing]");
    }

    @Test
    void followsLinesAndShowsSurroundingLinesAndPipedQueries() throws Exception {
        writeLines(100);
        browser.openPage(client.getBaseUrl() + "/_ui/logs?index=logs&query=message:failed&follow=on", PHONE_WIDTH);
        browser.waitForText("#summary", "Following: 10 lines");
        browser.runScript("const line = document.querySelectorAll('#lines details')[2];"
                + " line.open = true; line.querySelector('button').click()");
        browser.waitForText(".context .selected", "<img src=x> request 20 failed");
        assertThat(browser.getText(".context").lines().map(line -> line.replaceAll(".* request (\\d+) .*", "$1")))
                .containsExactlyElementsOf(
                        IntStream.rangeClosed(10, 30).mapToObj(String::valueOf).toList());

        client.post(
                        "/logs/_doc",
                        Map.of("@timestamp", Instant.now().minusSeconds(1800).toString(), "message", "late failed"))
                .requireSuccess();
        browser.waitForText("#summary", "Following: 11 lines");
        assertThat(browser.getText("#lines summary")).endsWith("late failed");
        assertThat(browser.runScript(OVERFLOW_SCRIPT).asInt()).isNotPositive();
        browser.saveScreenshot(cluster.getOutputDirectory().resolve("follow.png"));

        submitQuery("| STATS lines = COUNT(*) BY start = LEFT(message, 11) | SORT lines DESC");
        browser.waitForText("#summary", "2 rows");
        assertThat(browser.getText("#table")).containsSubsequence("100", "<img src=x>", "1", "late failed");
    }

    @Test
    void ordersLinesAcrossShardsRolloversAndWithinAMillisecond() {
        String second = "2020-01-01T00:00:00";
        writeNumberedLines(
                "logs",
                IntStream.range(0, 100).boxed().toList(),
                number -> Map.of("@timestamp", second, "log", Map.of("line", number)));
        assertThat(showSurroundingLines("logs", 50)).containsExactlyElementsOf(listDescending(60, 21));

        client.put("/tied", "{\"settings\": {\"number_of_shards\": 3}}").requireSuccess();
        writeNumberedLines("tied", IntStream.range(0, 11).boxed().toList(), _ -> Map.of("@timestamp", second));
        for (int number = 0; number < 3; number++) {
            assertThat(showSurroundingLines("tied", number))
                    .containsExactlyInAnyOrderElementsOf(listDescending(10, 11));
        }

        client.put("/_index_template/app", "{\"index_patterns\": [\"app*\"], \"data_stream\": {}}")
                .requireSuccess();
        IntFunction<Map<String, Object>> millis = number -> Map.of("@timestamp", second + ".%03dZ".formatted(number));
        writeNumberedLines("app", listDescending(49, 50), millis);
        client.post("/app/_rollover").requireSuccess();
        writeNumberedLines("app", listDescending(99, 50), millis);
        writeNumberedLines("app-other", List.of(45), millis);
        assertThat(showSurroundingLines("app*", 49)).containsExactlyElementsOf(listDescending(59, 21));

        List<Integer> shuffled = new ArrayList<>(listDescending(299, 300));
        Collections.shuffle(shuffled, new Random(1));
        writeNumberedLines("micros", shuffled, number -> Map.of("@timestamp", second + ".%06dZ".formatted(7 * number)));
        assertThat(showSurroundingLines("micros", 143)).containsExactlyElementsOf(listDescending(153, 21));
        submitQuery("");
        browser.waitForText("#summary", "300 lines");
        assertThat(parseLineNumbers("#lines")).containsExactlyElementsOf(listDescending(299, 200));
    }

    @Test
    void followsAnIndexThatIsCreatedLaterAndQualifiesAPipedResult() {
        browser.openPage(client.getBaseUrl() + "/_ui/logs?index=later&follow=on", DESKTOP_WIDTH);
        browser.waitForText("#error", "no such index [later]");
        client.post("/later/_doc", Map.of("@timestamp", Instant.now().toString()))
                .requireSuccess();
        browser.waitForText("#summary", "Following: 1 lines");
        assertThat(browser.getText("#error")).isEmpty();
        browser.runScript("document.forms[0].follow.click()");
        waitUntil("following has ended", () -> browser.getText("#summary").equals("1 lines"));

        submitQuery("from later | keep @timestamp");
        browser.waitForText("#summary", "1 rows, of the lines with @timestamp from now-1h");
        assertThat(browser.getText("#warnings")).contains("default limit of [1000]");
        submitQuery("from later");
        browser.waitForText("#summary", "0 lines");
    }

    private static List<Integer> listDescending(int first, int count) {
        return IntStream.iterate(first, number -> number - 1)
                .limit(count)
                .boxed()
                .toList();
    }

    /** The ids spread the lines over the shards. */
    private void writeNumberedLines(String index, List<Integer> numbers, IntFunction<Map<String, Object>> fields) {
        String bulk = numbers.stream()
                .map(number -> "{\"create\": {\"_id\": \"" + number + "\"}}\n"
                        + Json.MAPPER
                                .<ObjectNode>valueToTree(fields.apply(number))
                                .put("message", "line " + number) + "\n")
                .collect(Collectors.joining());
        assertThat(client.post("/" + index + "/_bulk?refresh=true", bulk)
                        .requireSuccess()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    private List<Integer> showSurroundingLines(String index, int number) {
        browser.openPage(
                client.getBaseUrl() + "/_ui/logs?from=&index=" + index + "&query=message:" + number, DESKTOP_WIDTH);
        browser.waitForText("#summary", "1 lines");
        browser.runScript(
                "const line = document.querySelector('#lines details'); line.open = true; line.querySelector('button').click()");
        browser.waitForText(".context .selected", "line " + number);
        return parseLineNumbers(".context");
    }

    private List<Integer> parseLineNumbers(String selector) {
        return Pattern.compile("line (\\d+)")
                .matcher(browser.getText(selector))
                .results()
                .map(match -> Integer.valueOf(match.group(1)))
                .toList();
    }

    @Test
    void neverShowsTheLinesOfAnotherQuery() throws Exception {
        writeLines(100);
        browser.openPage(client.getBaseUrl() + "/_ui/logs?index=logs&query=message:failed", DESKTOP_WIDTH);
        browser.waitForText("#summary", "10 lines");
        submitQuery("message:passed");
        browser.waitForText("#summary", "90 lines");
        browser.runScript("history.back()");
        browser.waitForText("#summary", "10 lines");
        assertThat(browser.runScript("return document.forms[0].query.value").asText())
                .isEqualTo("message:failed");

        cluster.pauseNode("node-1");
        submitQuery("message:passed");
        assertThat(browser.getText("#lines")).isEmpty();
        cluster.resumeNode("node-1");
        browser.waitForText("#summary", "90 lines");
    }

    @Test
    void ordersEqualTimesReportsUndatedLinesAndKeepsDecimals() {
        for (String index : List.of("undated", "tied")) {
            String time = index.equals("tied") ? "\"@timestamp\": \"2020-01-01T00:00:00Z\", " : "";
            client.put("/" + index, "{\"settings\": {\"number_of_shards\": 1}}").requireSuccess();
            client.post(
                            "/" + index + "/_bulk?refresh=true",
                            IntStream.range(0, 300)
                                    .mapToObj(number -> "{\"index\": {}}\n{" + time + "\"message\": \"line " + number
                                            + "\", \"seconds\": 1799445859.123456789}\n")
                                    .collect(Collectors.joining()))
                    .requireSuccess();
        }
        browser.openPage(client.getBaseUrl() + "/_ui/logs?index=tied&from=", DESKTOP_WIDTH);
        browser.waitForText("#summary", "300 lines, the newest 200 shown");
        assertThat(browser.getText("#lines summary")).endsWith("line 299");
        assertThat(browser.runScript("return document.querySelector('#lines pre').textContent")
                        .asText())
                .contains("1799445859.123456789");

        browser.openPage(client.getBaseUrl() + "/_ui/logs?index=undated&from=", DESKTOP_WIDTH);
        browser.waitForText("#summary", "300 lines, 200 shown");
        browser.openPage(client.getBaseUrl() + "/_ui/logs?index=undated", DESKTOP_WIDTH);
        browser.waitForText("#undated", "300 lines have no @timestamp");
    }

    @Test
    void showsTheLagOfTheAbsentNodeTheWritesOfReplicasAndEveryUnhealthyShard() throws Exception {
        client.put("/wide", "{\"settings\": {\"number_of_shards\": 55, \"number_of_replicas\": 3}}")
                .requireSuccess();
        browser.openPage(client.getBaseUrl() + "/_ui", DESKTOP_WIDTH);
        browser.waitForText("#problems", "5 more shards are yellow: no other node can hold a copy: add a data node");
        client.delete("/wide").requireSuccess();

        cluster.killNodes("node-3");
        writeLines(600);
        waitUntil("only node-3 lags, by at most the lines", () -> {
            List<Long> lags = getNodeValues("checkpoint_lag");
            return lags.get(0) + lags.get(1) == 0 && lags.get(2) > 0 && lags.get(2) <= 600;
        });

        cluster.startAllNodes();
        cluster.waitForGreen();
        client.put("/one-primary", "{\"settings\": {\"number_of_shards\": 1}}").requireSuccess();
        waitUntil("every node has a write rate", () -> {
            client.post("/one-primary/_bulk", "{\"index\": {}}\n{}\n".repeat(100))
                    .requireSuccess();
            return getNodeValues("writes_per_second").stream().allMatch(rate -> rate > 0);
        });
    }

    /** Returns a value of each node in the overview, in the order of their names. */
    private List<Long> getNodeValues(String key) {
        return retryUntilSuccess(
                        "the overview", () -> client.get("/_cluster/overview").requireSuccess())
                .path("nodes")
                .valueStream()
                .sorted(Comparator.comparing(node -> node.path("name").asText()))
                .map(node -> node.path(key).asLong())
                .toList();
    }

    private void submitQuery(String query) {
        browser.runScript("document.forms[0].query.value = '" + query + "'; document.forms[0].requestSubmit()");
    }

    /** Line {@code number} is that many seconds old. */
    private void writeLines(int lineCount) {
        Instant now = Instant.now();
        String bulk = IntStream.range(0, lineCount)
                .mapToObj(number ->
                        """
                        {"index": {}}
                        {"@timestamp": "%s", "message": "<img src=x> request %d %s", "trace": 9007199254740993}
                        """.formatted(now.minusSeconds(number), number, number % 10 == 0 ? "failed" : "passed"))
                .collect(Collectors.joining());
        client.post("/logs/_bulk?refresh=true", bulk).requireSuccess();
    }
}
