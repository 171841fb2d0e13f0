package io.seqstore.tests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import co.elastic.clients.elasticsearch.ElasticsearchClient;
import co.elastic.clients.elasticsearch._helpers.bulk.BulkIngester;
import co.elastic.clients.json.jackson.JacksonJsonpMapper;
import co.elastic.clients.transport.rest_client.RestClientTransport;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.http.HttpHost;
import org.elasticsearch.client.RestClient;

/** Sends each line of the standard input through a bulk ingester without retries. Arguments: URL and index. */
final class JavaShipper {
    private JavaShipper() {}

    static void main(String[] arguments) throws IOException {
        RestClient restClient =
                RestClient.builder(HttpHost.create(arguments[0])).build();
        try (var client = new ElasticsearchClient(new RestClientTransport(restClient, new JacksonJsonpMapper()));
                BulkIngester<Void> ingester =
                        BulkIngester.of(options -> options.client(client).flushInterval(1, TimeUnit.SECONDS));
                var input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
            input.lines()
                    .forEach(line -> ingester.add(operation -> operation.create(
                            create -> create.index(arguments[1]).document(Map.of("message", line)))));
        }
    }
}
