package io.seqstore.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.cli.console.PollingClient;
import io.seqstore.cli.console.Terminal;
import io.seqstore.client.ResponseException;
import io.seqstore.client.RestClient;
import io.seqstore.common.Json;
import io.seqstore.common.settings.Quantities;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    @Option(
            names = "--lookback",
            paramLabel = "DURATION",
            description = "With --follow, how far behind the newest timestamp a late document is still printed.")
    String lookback = "30s";

    @Parameters(
            paramLabel = "QUERY",
            arity = "0..1",
            description = "Query string, such as 'log.level:ERROR AND timeout'.")
    String queryString = "*";

    /** The hits since the start of the latest poll. A document that a poll omits has left the window. */
    private Set<String> seenDocuments = new HashSet<>();

    private long newestMillis;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long lookbackMillis = Quantities.parseDuration(lookback).toMillis();
        try (PollingClient poller = new PollingClient(connection)) {
            RestClient client = poller.getClient();
            long windowMillis = 0;
            if (follow) {
                // Marks the older matches, which --size excludes, before the search whose hits are printed.
                searchNewest(client).required("hits").forEach(this::markSeen);
                windowMillis = newestMillis;
                pollMatches(client, windowMillis - lookbackMillis, _ -> {});
            }
            JsonNode hits = searchNewest(client);
            List<JsonNode> newestHits = hits.required("hits").valueStream().toList();
            newestHits.forEach(this::markSeen);
            if (newestHits.stream().anyMatch(hit -> getTimeMillis(hit) == Long.MIN_VALUE)) {
                System.err.println("documents without a date in [" + timeField
                        + "] have no order and cannot be followed; name the field with --time-field");
            }
            newestHits.stream().limit(size).toList().reversed().forEach(this::printHit);
            if (!follow) {
                if (System.out.checkError()) {
                    throw new IOException("cannot write to standard output");
                }
                System.err.println(
                        Math.min(size, newestHits.size()) + " of " + hits.at("/total/value") + " matching documents");
                return 0;
            }
            while (!System.out.checkError()) {
                Thread.sleep(1000);
                // The views of one poll differ in age by up to 1 s, so only the next poll has all that precedes its
                // newest hit.
                long previousNewestMillis = newestMillis;
                long fromMillis = windowMillis - lookbackMillis;
                poller.retryPoll(current -> pollMatches(current, fromMillis, this::printHit));
                windowMillis = previousNewestMillis;
            }
            return 0;
        }
    }

    private JsonNode searchNewest(RestClient client) throws IOException {
        return requestPage(
                        client,
                        getSearchPath(),
                        createBody("desc", Math.max(size, 1)).put("track_total_hits", true))
                .required("hits");
    }

    /** Keeps the text of each number in the sources. */
    private static JsonNode requestPage(RestClient client, String path, ObjectNode body) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(
                client.requestSuccess("POST", path, body).body())) {
            parser.nextToken();
            return Json.readExactTree(parser);
        }
    }

    private static JsonNode requestNextPage(RestClient client, ObjectNode scroll) throws IOException {
        try {
            return requestPage(client, "/_search/scroll", scroll.put("scroll", "1m"));
        } catch (ResponseException failure) {
            // A node has restarted or an index was deleted. Without a status or a cause, the poll is repeated.
            throw failure.getStatus() == 404 ? new IOException(failure.getMessage()) : failure;
        }
    }

    /** Returns the number of hits. After a failure, {@link #seenDocuments} has lost nothing. */
    private int pollMatches(RestClient client, long fromMillis, Consumer<JsonNode> newHitConsumer) throws IOException {
        Set<String> polledDocuments = new HashSet<>();
        ObjectNode body = createBody("asc", 1000);
        addTimeRange(body).put("gte", Math.max(0, fromMillis)).put("format", "epoch_millis");
        JsonNode page = requestPage(client, getSearchPath() + "?scroll=1m", body);
        while (page.has("_scroll_id")) {
            ObjectNode scroll = RestClient.MAPPER
                    .createObjectNode()
                    .put("scroll_id", page.path("_scroll_id").asText());
            if (page.at("/hits/hits").isEmpty()) {
                client.sendRequest("DELETE", "/_search/scroll", scroll);
                break;
            }
            for (JsonNode hit : page.at("/hits/hits")) {
                polledDocuments.add(getKey(hit));
                if (markSeen(hit)) {
                    newHitConsumer.accept(hit);
                }
            }
            page = requestNextPage(client, scroll);
        }
        seenDocuments = polledDocuments;
        return polledDocuments.size();
    }

    /** Returns whether the document is new. A timestamp in the future does not move the window. */
    private boolean markSeen(JsonNode hit) {
        newestMillis = Math.max(newestMillis, Math.min(getTimeMillis(hit), System.currentTimeMillis()));
        return seenDocuments.add(getKey(hit));
    }

    private static String getKey(JsonNode hit) {
        return hit.path("_index").asText() + "/" + hit.path("_id").asText() + "/"
                + hit.path("_routing").asText();
    }

    private static long getTimeMillis(JsonNode hit) {
        return TextNode.valueOf(formatValue(hit.at("/sort/0"))).asLong();
    }

    private String getSearchPath() {
        return "/" + RestClient.encodeComponent(index) + "/_search";
    }

    private ObjectNode createBody(String order, int hitCount) {
        ObjectNode body = RestClient.MAPPER.createObjectNode().put("size", hitCount);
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
        Map<String, JsonNode> fields = new LinkedHashMap<>();
        flattenFields("", hit.path("_source"), fields);
        StringJoiner line = new StringJoiner("  ");
        Stream.of(timeField, "log.level", "level", "message")
                .map(fields::remove)
                .filter(Objects::nonNull)
                .forEach(value -> line.add(formatValue(value)));
        fields.forEach((name, value) -> line.add(name + "=" + formatValue(value)));
        System.out.println(Terminal.escapeText(line.toString()));
    }

    private static String formatValue(JsonNode value) {
        return value.isTextual() ? value.asText() : value.toString();
    }

    private static void flattenFields(String prefix, JsonNode object, Map<String, JsonNode> fields) {
        object.forEachEntry((name, value) -> {
            if (value.isObject()) {
                flattenFields(prefix + name + ".", value, fields);
            } else {
                fields.put(prefix + name, value);
            }
        });
    }
}
