package io.seqstore.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.cli.console.PollingClient;
import io.seqstore.cli.console.Terminal;
import io.seqstore.client.ResponseException;
import io.seqstore.client.RestClient;
import io.seqstore.common.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "search",
        description = "Print the newest matching documents, oldest first.",
        showDefaultValues = true,
        sortOptions = false)
final class SearchCommand implements Callable<Integer> {
    private static final int PAGE_SIZE = 1000;

    /** Enough hits to show whether their timestamps have digits below a millisecond. */
    private static final int MIN_HIT_COUNT = 20;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--index", paramLabel = "NAME", description = "Index name or pattern.")
    String index = "*";

    @Option(
            names = {"-n", "--size"},
            description = "Number of documents.")
    int size = 20;

    @Option(names = "--since", paramLabel = "TIME", description = "Earliest time, such as now-15m or 2027-01-01.")
    @Nullable
    String since;

    @Option(names = "--time-field", paramLabel = "FIELD", description = "The date field that orders documents.")
    String timeField = "@timestamp";

    @Option(names = "--json", description = "Print each source as one line of JSON.")
    boolean json;

    @Option(
            names = {"-f", "--follow"},
            description = "Continue to print new matches until interrupted.")
    boolean follow;

    @Parameters(
            paramLabel = "QUERY",
            arity = "0..1",
            description = "Query string, such as 'log.level:ERROR AND timeout'.")
    String queryString = "*";

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (PollingClient poller = new PollingClient(connection)) {
            if (follow) {
                followMatches(poller);
            } else {
                printNewestMatches(poller.getClient());
            }
            return 0;
        }
    }

    private void printNewestMatches(RestClient client) throws IOException {
        JsonNode response = searchNewest(client);
        printWarnings(response);
        List<JsonNode> newestHits = orderNewestHits(client, response.required("hits"));
        if (newestHits.stream().anyMatch(hit -> HitTimes.getMillis(hit) == Long.MIN_VALUE)) {
            System.err.println(
                    "documents without a date in [" + timeField + "] have no order; name the field with --time-field");
        }
        newestHits.forEach(this::printHit);
        if (System.out.checkError()) {
            throw new IOException("cannot write to standard output");
        }
        System.err.println(newestHits.size() + " of " + response.at("/hits/total/value") + " matching documents");
    }

    /** A poll that fails is repeated with the same cursor, so no document is lost or printed twice. */
    private void followMatches(PollingClient poller) throws IOException, InterruptedException {
        String path = "/" + RestClient.encodeComponent(index) + "/_tail";
        ObjectNode body = createQueryBody(size).put("time_field", timeField);
        JsonNode page = requestPage(poller.getClient(), path, body);
        printWarnings(page);
        body.put("size", PAGE_SIZE).put("wait", "10s");
        while (true) {
            new HitTimes(timeField)
                    .sortBySource(page.required("hits").valueStream().toList())
                    .forEach(this::printHit);
            if (System.out.checkError()) {
                return;
            }
            body.set("cursor", page.required("cursor"));
            page = poller.retryPoll(client -> requestTailPage(client, path, body));
        }
    }

    /** A page of long lines can exceed the server's search memory. So a 429 reduces the size in {@code body}, and a success raises it. */
    private static JsonNode requestTailPage(RestClient client, String path, ObjectNode body) throws IOException {
        while (true) {
            int pageSize = body.required("size").asInt();
            try {
                JsonNode page = requestPage(client, path, body);
                body.put("size", Math.min(PAGE_SIZE, 2 * pageSize));
                return page;
            } catch (ResponseException failure) {
                if (failure.getStatus() != 429 || pageSize == 1) {
                    throw failure;
                }
                body.put("size", Math.ceilDiv(pageSize, 4));
            }
        }
    }

    private static void printWarnings(JsonNode response) {
        response.path("warnings").forEach(warning -> System.err.println(Terminal.escapeText(warning.asText())));
    }

    private JsonNode searchNewest(RestClient client) throws IOException {
        return requestPage(
                client,
                getSearchPath(),
                createBody("desc", Math.max(size, MIN_HIT_COUNT)).put("track_total_hits", true));
    }

    /** Returns the newest {@link #size} matches in ascending order, given the descending {@code hits}. */
    private List<JsonNode> orderNewestHits(RestClient client, JsonNode hits) throws IOException {
        HitTimes times = new HitTimes(timeField);
        List<JsonNode> newestHits =
                new ArrayList<>(hits.required("hits").valueStream().toList().reversed());
        if (!newestHits.isEmpty()
                && hits.at("/total/value").asLong() > newestHits.size()
                && newestHits.stream().anyMatch(hit -> times.parseSubmillisecondNanos(hit) != 0)) {
            // The server may have omitted later documents of the oldest millisecond.
            long oldestMillis = HitTimes.getMillis(newestHits.getFirst());
            if (oldestMillis >= 0) {
                newestHits.removeIf(hit -> HitTimes.getMillis(hit) == oldestMillis);
                ObjectNode body = createBody("asc", PAGE_SIZE);
                addTimeRange(body)
                        .put("gte", oldestMillis)
                        .put("lte", oldestMillis)
                        .put("format", "epoch_millis");
                scrollMatches(client, body, newestHits::add);
            }
        }

        return times.sortHits(newestHits).reversed().stream()
                .limit(size)
                .toList()
                .reversed();
    }

    /** Keeps the text of each number in the sources. */
    private static JsonNode requestPage(RestClient client, String path, ObjectNode body) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(
                client.requestSuccess("POST", path, body).body())) {
            parser.nextToken();
            return Json.readExactTree(parser);
        }
    }

    private void scrollMatches(RestClient client, ObjectNode body, Consumer<JsonNode> consumer) throws IOException {
        JsonNode page = requestPage(client, getSearchPath() + "?scroll=1m", body);
        while (page.has("_scroll_id")) {
            ObjectNode scroll = RestClient.MAPPER
                    .createObjectNode()
                    .put("scroll_id", page.path("_scroll_id").asText());
            if (page.at("/hits/hits").isEmpty()) {
                client.sendRequest("DELETE", "/_search/scroll", scroll);
                break;
            }
            page.at("/hits/hits").forEach(consumer);
            page = requestPage(client, "/_search/scroll", scroll.put("scroll", "1m"));
        }
    }

    private String getSearchPath() {
        return "/" + RestClient.encodeComponent(index) + "/_search";
    }

    private ObjectNode createBody(String order, int hitCount) {
        ObjectNode body = createQueryBody(hitCount);
        body.putArray("sort")
                .addObject()
                .putObject(timeField)
                .put("order", order)
                .put("unmapped_type", "date")
                .put("format", "epoch_millis");
        if (order.equals("desc")) {
            // Ties otherwise come in the order of their writes.
            body.withArray("/sort").addObject().put("_doc", order);
        }
        return body;
    }

    private ObjectNode createQueryBody(int hitCount) {
        ObjectNode body = RestClient.MAPPER.createObjectNode().put("size", hitCount);
        body.withArray("/query/bool/filter")
                .addObject()
                .putObject("query_string")
                .put("query", queryString)
                .put("default_operator", "AND");
        if (since != null) {
            addTimeRange(body).put("gte", since);
        }
        return body;
    }

    private ObjectNode addTimeRange(ObjectNode body) {
        return body.withArray("/query/bool/filter")
                .addObject()
                .putObject("range")
                .putObject(timeField);
    }

    private void printHit(JsonNode hit) {
        if (json) {
            System.out.println(hit.path("_source"));
            return;
        }
        Map<String, JsonNode> fields = SourceFields.flattenSource(hit);
        StringJoiner line = new StringJoiner("  ");
        Stream.of(timeField, "log.level", "level", "severity_text", "message", "body.text")
                .map(fields::remove)
                .filter(Objects::nonNull)
                .forEach(value -> line.add(SourceFields.formatValue(value)));
        fields.forEach((name, value) -> line.add(name + "=" + SourceFields.formatValue(value)));
        System.out.println(Terminal.escapeText(line.toString()));
    }
}
