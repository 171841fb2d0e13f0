package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.cli.console.Terminal;
import io.seqstore.client.RestClient;
import io.seqstore.common.settings.Quantities;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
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

    private final Map<String, Long> seenTimesByDocument = new HashMap<>();
    private long newestMillis;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long lookbackMillis = Quantities.parseDuration(lookback).toMillis();
        try (RestClient client = connection.openClient()) {
            JsonNode hits = client.requestJson(
                            "POST",
                            getSearchPath(),
                            createBody("desc", Math.max(size, 1)).put("track_total_hits", true))
                    .required("hits");
            List<JsonNode> newestHits = hits.required("hits").valueStream().toList();
            newestHits.forEach(this::markSeen);
            newestHits.stream().limit(size).toList().reversed().forEach(this::printHit);
            if (!follow) {
                System.err.println(Math.min(size, newestHits.size()) + " of "
                        + hits.at("/total/value").asLong() + " matching documents");
                return 0;
            }
            // The first poll also returns the older matches that --size excluded.
            long firstPrintedMillis = newestMillis + 1;
            while (!System.out.checkError()) {
                pollMatches(client, Math.max(0, newestMillis - lookbackMillis), firstPrintedMillis);
                firstPrintedMillis = 0;
                Thread.sleep(1000);
            }
            return 0;
        }
    }

    private void pollMatches(RestClient client, long fromMillis, long firstPrintedMillis) throws IOException {
        seenTimesByDocument.values().removeIf(timeMillis -> timeMillis < fromMillis);
        ObjectNode body = createBody("asc", 1000);
        addTimeRange(body).put("gte", fromMillis).put("format", "epoch_millis");
        JsonNode page = client.requestJson("POST", getSearchPath() + "?scroll=1m", body);
        while (page.has("_scroll_id")) {
            ObjectNode scroll = RestClient.MAPPER
                    .createObjectNode()
                    .put("scroll_id", page.path("_scroll_id").asText());
            if (page.at("/hits/hits").isEmpty()) {
                client.sendRequest("DELETE", "/_search/scroll", scroll);
                return;
            }
            for (JsonNode hit : page.at("/hits/hits")) {
                if (markSeen(hit) && getTimeMillis(hit) >= firstPrintedMillis) {
                    printHit(hit);
                }
            }
            page = client.requestJson("POST", "/_search/scroll", scroll.put("scroll", "1m"));
        }
    }

    /** Returns whether the hit is new. A timestamp in the future does not move the window. */
    private boolean markSeen(JsonNode hit) {
        newestMillis = Math.max(newestMillis, Math.min(getTimeMillis(hit), System.currentTimeMillis()));
        return seenTimesByDocument.put(
                        hit.path("_index").asText() + "/" + hit.path("_id").asText(), getTimeMillis(hit))
                == null;
    }

    private static long getTimeMillis(JsonNode hit) {
        return hit.at("/sort/0").asLong();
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
