package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import co.elastic.clients.elasticsearch.ElasticsearchClient;
import co.elastic.clients.elasticsearch._helpers.bulk.BulkIngester;
import co.elastic.clients.elasticsearch._helpers.esql.objects.ObjectsEsqlAdapter;
import co.elastic.clients.elasticsearch._types.ElasticsearchException;
import co.elastic.clients.elasticsearch._types.HealthStatus;
import co.elastic.clients.elasticsearch._types.Refresh;
import co.elastic.clients.elasticsearch._types.Result;
import co.elastic.clients.elasticsearch._types.SortOrder;
import co.elastic.clients.elasticsearch.core.BulkResponse;
import co.elastic.clients.elasticsearch.core.SearchResponse;
import co.elastic.clients.json.jackson.JacksonJsonpMapper;
import co.elastic.clients.transport.rest_client.RestClientTransport;
import java.io.IOException;
import org.apache.http.HttpHost;
import org.elasticsearch.client.RestClient;
import org.junit.jupiter.api.Test;

/** Runs the official Elasticsearch Java client, which refuses any response that lacks a required field. */
class JavaClientIT extends SharedCluster {
    private static final String INDEX = "java-logs";
    private static final int DOCUMENT_COUNT = 5000;

    record LogLine(int number, String level, String message) {
        static LogLine of(int number) {
            return new LogLine(
                    number, number % 10 == 0 ? "ERROR" : "INFO", number % 2 == 0 ? "disk full" : "request served");
        }
    }

    @Test
    void loadsGetsAndSearches() throws IOException {
        try (ElasticsearchClient writer = connectClient("node-1");
                ElasticsearchClient reader = connectClient("node-3")) {
            assertThat(writer.info().version().number()).isEqualTo("8.19.0");
            writer.indices()
                    .create(index -> index.index(INDEX)
                            .settings(settings -> settings.numberOfShards("3"))
                            .mappings(mappings ->
                                    mappings.properties("level", field -> field.keyword(keyword -> keyword))));
            assertThat(writer.cluster()
                            .health(health -> health.waitForStatus(HealthStatus.Green))
                            .numberOfDataNodes())
                    .isEqualTo(3);
            try (BulkIngester<Void> ingester = BulkIngester.of(options -> options.client(writer))) {
                for (int i = 0; i < DOCUMENT_COUNT; i++) {
                    LogLine line = LogLine.of(i);
                    ingester.add(operation -> operation.index(index ->
                            index.index(INDEX).id("line-" + line.number()).document(line)));
                }
            }
            assertThat(reader.get(get -> get.index(INDEX).id("line-42"), LogLine.class)
                            .source())
                    .isEqualTo(LogLine.of(42));
            assertThat(reader.mget(get -> get.index(INDEX).ids("line-1", "absent"), LogLine.class)
                            .docs())
                    .map(item -> item.result().found())
                    .containsExactly(true, false);

            writer.indices().refresh(refresh -> refresh.index(INDEX));
            assertThat(reader.count(count -> count.index(INDEX)).count()).isEqualTo(DOCUMENT_COUNT);
            SearchResponse<LogLine> response = reader.search(
                    search -> search.index("java-*")
                            .query(query ->
                                    query.match(match -> match.field("message").query("disk")))
                            .sort(sort ->
                                    sort.field(field -> field.field("number").order(SortOrder.Desc)))
                            .size(2)
                            .aggregations("levels", levels -> levels.terms(terms -> terms.field("level"))),
                    LogLine.class);
            assertThat(response.hits().total().value()).isEqualTo(2500);
            assertThat(response.hits().hits())
                    .map(hit -> hit.source())
                    .containsExactly(LogLine.of(4998), LogLine.of(4996));
            assertThat(response.aggregations().get("levels").sterms().buckets().array())
                    .map(bucket -> bucket.key().stringValue() + "=" + bucket.docCount())
                    .containsExactly("INFO=2000", "ERROR=500");
            assertThat(reader.esql()
                            .query(
                                    ObjectsEsqlAdapter.of(LogLine.class),
                                    "FROM java-* | WHERE number > ? | SORT number | KEEP number, level, message",
                                    4997))
                    .containsExactly(LogLine.of(4998), LogLine.of(4999));

            BulkResponse bulk = writer.bulk(request -> request.index(INDEX)
                    .operations(operation ->
                            operation.create(create -> create.id("line-1").document(LogLine.of(1))))
                    .operations(operation -> operation.delete(delete -> delete.id("line-2"))));
            assertThat(bulk.items()).map(item -> item.status()).containsExactly(409, 200);
            assertThat(writer.update(update -> update.index(INDEX).id("line-3").doc(LogLine.of(3)), LogLine.class)
                            .result())
                    .isEqualTo(Result.NoOp);
            assertThat(reader.indices()
                            .get(get -> get.index(INDEX))
                            .get(INDEX)
                            .mappings()
                            .properties())
                    .containsOnlyKeys("number", "level", "message");
            assertThatThrownBy(() -> reader.count(count -> count.index("absent")))
                    .isInstanceOf(ElasticsearchException.class)
                    .hasMessageContaining("index_not_found_exception");
        }
    }

    @Test
    void managesDataStreams() throws IOException {
        try (ElasticsearchClient client = connectClient("node-2")) {
            client.indices()
                    .putIndexTemplate(template ->
                            template.name("events").indexPatterns("events-*").dataStream(stream -> stream));
            assertThat(client.indices().getIndexTemplate().indexTemplates())
                    .map(template -> template.name())
                    .containsExactly("events");
            assertThat(client.index(index -> index.index("events-app")
                                    .document(LogLine.of(1))
                                    .refresh(Refresh.WaitFor))
                            .index())
                    .startsWith(".ds-events-app-");
            assertThat(client.indices()
                            .rollover(rollover -> rollover.alias("events-app"))
                            .rolledOver())
                    .isTrue();
            assertThat(client.indices().getDataStream().dataStreams().getFirst().indices())
                    .hasSize(2);
            assertThat(client.cat().shards(shards -> shards.index("events-app")).valueBody())
                    .hasSize(6);
        }
    }

    private ElasticsearchClient connectClient(String nodeName) {
        RestClient restClient = RestClient.builder(
                        HttpHost.create(cluster.getClient(nodeName).getBaseUrl()))
                .build();
        return new ElasticsearchClient(new RestClientTransport(restClient, new JacksonJsonpMapper()));
    }
}
