package io.seqstore.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.cli.cluster.LocalCluster;
import io.seqstore.cli.cluster.LocalNode;
import io.seqstore.client.RestClient;
import io.seqstore.client.generator.DocumentShape;
import io.seqstore.client.generator.LogGenerator;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** The steps of the demo on a started 3-node cluster. A wrong result throws. */
final class DemoScenario {
    private static final int DOCUMENTS_PER_STEP = 10_000;

    private final LocalCluster cluster;
    private final LogGenerator generator = new LogGenerator(System.nanoTime(), DocumentShape.REFERENCE);

    DemoScenario(LocalCluster cluster) {
        this.cluster = cluster;
    }

    void runSteps() throws IOException, InterruptedException {
        LocalNode victim;
        try (RestClient client = cluster.getNodes().getFirst().openClient()) {
            ObjectNode body = RestClient.MAPPER.createObjectNode();
            body.putObject("settings").put("number_of_shards", 3).put("number_of_replicas", 2);
            body.putObject("mappings").set("properties", generator.createMappingProperties());
            client.requestJson("PUT", "/logs", body);
            cluster.waitForGreen(client);
            victim = cluster.getNode(getRows(client, "shards?h=prirep,node", "prirep", "p")
                    .getFirst()
                    .path("node")
                    .asText());
        }
        LocalNode survivor = cluster.getNodes().stream()
                .filter(node -> !node.equals(victim))
                .findFirst()
                .orElseThrow();
        try (RestClient client = survivor.openClient()) {
            Map<String, Long> documentNumbersById = restartUnderLoad(client, victim);
            verifyCopies(client, documentNumbersById);
            searchErrors(client, documentNumbersById.values());
        }
    }

    private Map<String, Long> restartUnderLoad(RestClient client, LocalNode victim)
            throws IOException, InterruptedException {
        DemoWriter writer = new DemoWriter(client, generator);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<Map<String, Long>> result = executor.submit(writer);
            try {
                System.out.println("2. Ingesting logs into 3 shards with 3 copies each");
                waitForWrites(writer, result);
                System.out.println(
                        "3. kill -9 on " + victim.name() + ", which holds a primary, while ingest continues");
                writer.takeLongestBulkMillis();
                cluster.killNodes(List.of(victim));
                waitForWrites(writer, result);
                System.out.println(
                        "   no write failed; the slowest bulk took " + writer.takeLongestBulkMillis() + " ms");
                System.out.println("4. Restarting " + victim.name());
                cluster.startNodes(List.of(victim));
                cluster.waitForGreen(client);
                reportRecovery(client, victim);
            } finally {
                writer.stopWriting();
            }
            return result.get();
        } catch (ExecutionException e) {
            throw new IOException("ingest failed: " + e.getCause(), e);
        }
    }

    private static void waitForWrites(DemoWriter writer, Future<?> result)
            throws InterruptedException, ExecutionException {
        int expectedCount = writer.getAcknowledgedCount() + DOCUMENTS_PER_STEP;
        while (writer.getAcknowledgedCount() < expectedCount) {
            if (result.isDone()) {
                throw new ExecutionException(result.exceptionNow());
            }
            Thread.sleep(20);
        }
    }

    private static void reportRecovery(RestClient client, LocalNode victim) throws IOException {
        List<JsonNode> rows = getRows(
                client,
                "recovery?bytes=b&h=shard,target_node,time,mode,translog_ops_recovered,bytes_recovered",
                "target_node",
                victim.name());
        requireEqual("recovery count", 3, rows.size());
        for (JsonNode row : rows) {
            System.out.printf(
                    "   shard %s in sync after %s: %,d operations replayed, %,d file bytes copied%n",
                    row.path("shard").asText(),
                    row.path("time").asText(),
                    row.required("translog_ops_recovered").asLong(),
                    row.required("bytes_recovered").asLong());
            requireEqual("recovery mode", "operations", row.path("mode").asText());
            requireEqual(
                    "file bytes copied", 0L, row.required("bytes_recovered").asLong());
        }
    }

    private void verifyCopies(RestClient client, Map<String, Long> documentNumbersById) throws IOException {
        System.out.printf("5. Reading all %,d acknowledged documents from every copy%n", documentNumbersById.size());
        client.requestJson("POST", "/logs/_refresh", "");
        List<Map.Entry<String, Long>> entries = List.copyOf(documentNumbersById.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList());
        for (LocalNode node : cluster.getNodes()) {
            String preference = "?preference=_only_nodes:" + node.name();
            for (int start = 0; start < entries.size(); start += 2_000) {
                List<Map.Entry<String, Long>> page = entries.subList(start, Math.min(start + 2_000, entries.size()));
                ObjectNode request = RestClient.MAPPER.createObjectNode();
                page.stream().map(Map.Entry::getKey).forEach(request.putArray("ids")::add);
                JsonNode documents = client.requestJson("POST", "/logs/_mget" + preference, request)
                        .required("docs");
                for (int index = 0; index < page.size(); index++) {
                    JsonNode document = documents.path(index);
                    requireEqual(
                            "document " + page.get(index).getKey() + " on " + node.name(),
                            RestClient.MAPPER.readTree(
                                    generator.getDocument(page.get(index).getValue())),
                            document.has("_source") ? document.path("_source") : document);
                }
            }
            requireEqual(
                    "document count on " + node.name(),
                    entries.size(),
                    client.getJson("/logs/_count" + preference).path("count").asInt());
            System.out.println("   " + node.name() + ": every source matches, none is duplicated");
        }
        requireEqual(
                "consistency of the histories",
                true,
                client.requestJson("POST", "/logs/_verify", "")
                        .path("consistent")
                        .asBoolean());
    }

    private void searchErrors(RestClient client, Collection<Long> documentNumbers) throws IOException {
        System.out.println("6. Searching for log.level:ERROR by service");
        JsonNode response = client.requestJson("POST", "/logs/_search", """
                {"size": 0, "track_total_hits": true, "query": {"term": {"log.level": "ERROR"}},
                 "aggs": {"services": {"terms": {"field": "service.name", "size": 3}}}}""");
        long expectedCount = documentNumbers.stream()
                .filter(number ->
                        LogGenerator.LEVELS.get(generator.getLevelIndex(number)).equals("ERROR"))
                .count();
        requireEqual(
                "hit count", expectedCount, response.at("/hits/total/value").asLong());
        System.out.printf(
                "   %,d hits, as expected: %s%n",
                expectedCount,
                response.at("/aggregations/services/buckets")
                        .valueStream()
                        .map(bucket -> bucket.path("key").asText() + " " + bucket.path("doc_count"))
                        .collect(Collectors.joining(", ")));
    }

    private static List<JsonNode> getRows(RestClient client, String tableQuery, String column, String value)
            throws IOException {
        return client.getJson("/_cat/" + tableQuery + "&format=json")
                .valueStream()
                .filter(row -> row.path(column).asText().equals(value))
                .toList();
    }

    private static <T> void requireEqual(String description, T expected, T actual) throws IOException {
        if (!expected.equals(actual)) {
            throw new IOException(description + " is " + actual + ", expected " + expected);
        }
    }
}
