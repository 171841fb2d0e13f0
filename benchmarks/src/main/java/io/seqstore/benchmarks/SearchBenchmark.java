package io.seqstore.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.client.ClientCredentials;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.RestClient;
import io.seqstore.client.generator.DocumentShape;
import io.seqstore.client.generator.LogGenerator;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures search latency during ingest on a large index, through the REST API, so it also runs against OpenSearch.
 * Terms and time ranges differ in each request, so result caches do not help. The index is kept for the next run.
 */
public final class SearchBenchmark implements Callable<Integer> {
    private static final String INDEX_PATH = "/search-benchmark";
    private static final int BULK_SIZE = 1000;
    /** The generator's timestamps start here and advance by 1 ms per document. */
    private static final long FIRST_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private static final List<String> WORDS =
            List.of("request", "connection", "closed", "block", "failed", "session", "error", "timeout");

    enum Kind {
        RARE_TERM,
        COMMON_TERM,
        PHRASE,
        NEWEST_500,
        HISTOGRAM,
        FILTERED_HISTOGRAM,
        TERMS,
        FILTERED_TERMS,
        LOG_VOLUME,
        LOG_PANEL
    }

    @Option(names = "--url", split = ",", required = true)
    List<URI> urls = List.of();

    @Option(names = "--documents", description = "Documents to load before the measurement.")
    long documentCount = 4_000_000;

    @Option(names = "--replicas")
    int replicaCount = 2;

    @Option(names = "--duration", description = "Seconds of measurement.")
    double durationSeconds = 60;

    @Option(names = "--ingest-rate", description = "Documents per second.")
    double ingestRate = 10_000;

    @Option(names = "--search-rate", description = "Searches per second.")
    double searchRate = 30;

    @Option(names = "--kinds", split = ",")
    List<Kind> kinds = List.of(Kind.values());

    private final LogGenerator generator = new LogGenerator(1, DocumentShape.REFERENCE);
    private final List<RestClient> clients = new ArrayList<>();
    private final AtomicLong nextDocumentNumber = new AtomicLong();

    private interface Action {
        void run(int index, long intendedNanos) throws IOException;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SearchBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        for (URI url : urls) {
            clients.add(new RestClient(url, ClientCredentials.NONE));
        }
        loadIndex();
        List<Histogram> latencies = Stream.<Histogram>generate(() -> new ConcurrentHistogram(3))
                .limit(kinds.size())
                .toList();
        long startCpuMillis = readCpuMillis();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            Future<?> ingest = executor.submit(() -> runAtRate(
                    executor,
                    ingestRate / BULK_SIZE,
                    (int) (durationSeconds * ingestRate / BULK_SIZE),
                    (index, _) -> sendBulk(index)));
            runAtRate(
                    executor,
                    searchRate,
                    (int) (durationSeconds * searchRate),
                    (index, intendedNanos) ->
                            latencies.get(index % kinds.size()).recordValue(sendSearch(index) - intendedNanos));
            ingest.get();
        }
        for (int index = 0; index < kinds.size(); index++) {
            Histogram histogram = latencies.get(index);
            System.out.printf(
                    "%-19s p50 %7.2f ms  p99 %7.2f ms%n",
                    kinds.get(index),
                    histogram.getValueAtPercentile(50) / 1e6,
                    histogram.getValueAtPercentile(99) / 1e6);
        }
        System.out.printf(
                "%d documents, server CPU %.2f cores%n",
                nextDocumentNumber.get(), (readCpuMillis() - startCpuMillis) / (1000 * durationSeconds));
        return 0;
    }

    private RestClient getClient(int index) {
        return clients.get(index % clients.size());
    }

    private void loadIndex() throws Exception {
        if (!getClient(0).sendRequest("GET", INDEX_PATH + "/_count", "").isSuccessful()) {
            getClient(0)
                    .requestJson("PUT", INDEX_PATH, """
                    {"settings": {"number_of_shards": 12, "number_of_replicas": %d, "refresh_interval": "1s"},
                     "mappings": {"properties": %s}}""".formatted(replicaCount, generator.createMappingProperties()));
        }
        getClient(0).requestJson("POST", INDEX_PATH + "/_refresh", "");
        nextDocumentNumber.set(
                getClient(0).getJson(INDEX_PATH + "/_count").path("count").asLong());
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            runAtRate(
                    executor,
                    1e9,
                    (int) ((documentCount - nextDocumentNumber.get()) / BULK_SIZE),
                    (index, _) -> sendBulk(index));
        }
        getClient(0).requestJson("POST", INDEX_PATH + "/_refresh", "");
    }

    private static int runAtRate(ExecutorService executor, double rate, int count, Action action) throws Exception {
        long startNanos = System.nanoTime();
        List<Future<?>> results = new ArrayList<>();
        while (results.size() < count) {
            int index = results.size();
            long intendedNanos = startNanos + (long) (index * 1e9 / rate);
            TimeUnit.NANOSECONDS.sleep(intendedNanos - System.nanoTime());
            results.add(executor.submit(() -> {
                action.run(index, intendedNanos);
                return index;
            }));
        }
        for (Future<?> result : results) {
            result.get();
        }
        return results.size();
    }

    private void sendBulk(int index) throws IOException {
        long firstNumber = nextDocumentNumber.getAndAdd(BULK_SIZE);
        StringBuilder body = new StringBuilder();
        for (int offset = 0; offset < BULK_SIZE; offset++) {
            body.append("{\"create\":{}}\n")
                    .append(generator.getDocument(firstNumber + offset))
                    .append('\n');
        }
        if (getClient(index)
                .requestJson("POST", INDEX_PATH + "/_bulk?filter_path=errors", body)
                .path("errors")
                .asBoolean(true)) {
            throw new IOException("the bulk that starts at documentNumber=" + firstNumber + " has failed items");
        }
    }

    /** Returns the time at which the response arrived. */
    private long sendSearch(int index) throws IOException {
        Kind kind = kinds.get(index % kinds.size());
        ClientResponse response = getClient(index / kinds.size())
                .sendRequest("POST", INDEX_PATH + "/_search", createBody(kind).replace('\'', '"'));
        long endNanos = System.nanoTime();
        JsonNode result = response.parseJson();
        long totalHits = result.at("/hits/total/value").asLong();
        JsonNode aggregation = result.at("/aggregations/result");
        long bucketTotal = aggregation.path("sum_other_doc_count").asLong()
                + aggregation
                        .path("buckets")
                        .valueStream()
                        .mapToLong(bucket -> bucket.path("doc_count").asLong())
                        .sum();
        if (totalHits == 0
                || (kind == Kind.RARE_TERM && totalHits != 1)
                || (aggregation.isObject() && Math.min(10_000, bucketTotal) != totalHits)) {
            throw new IOException(kind + " returned status=" + response.status() + ", totalHits=" + totalHits
                    + ", bucketTotal=" + bucketTotal);
        }
        return endNanos;
    }

    private String createBody(Kind kind) {
        SplittableRandom random = new SplittableRandom();
        String word = WORDS.get(random.nextInt(WORDS.size()));
        long endMillis = FIRST_MILLIS + nextDocumentNumber.get();
        String range = "{'range':{'@timestamp':{'gte':%d,'lte':%d,'format':'epoch_millis'}}}"
                .formatted(endMillis - random.nextLong(documentCount / 2, documentCount), endMillis);
        String rangeAndWord = "{'bool':{'filter':[" + range + ",{'query_string':{'query':'message:" + word + "'}}]}}";
        String histogram = "{'date_histogram':{'field':'@timestamp','fixed_interval':'1m'}}";
        String terms = "{'terms':{'field':'service.name'}}";
        return switch (kind) {
            case RARE_TERM ->
                "{'query':{'term':{'trace.id':'" + generator.getTraceId(random.nextLong(documentCount)) + "'}}}";
            case COMMON_TERM -> "{'query':{'match':{'message':'" + word + "'}}}";
            case PHRASE ->
                "{'query':{'match_phrase':{'message':'"
                        + (random.nextBoolean() ? LogGenerator.COMMON_PHRASE : "request " + word) + "'}}}";
            case NEWEST_500 -> "{'size':500,'sort':{'@timestamp':'desc'},'query':" + range + "}";
            case HISTOGRAM -> createAggregation(range, histogram);
            case FILTERED_HISTOGRAM -> createAggregation(rangeAndWord, histogram);
            case TERMS -> createAggregation(range, terms);
            case FILTERED_TERMS -> createAggregation(rangeAndWord, terms);
            case LOG_VOLUME ->
                createAggregation(range, "{'terms':{'field':'log.level'},'aggs':{'time':" + histogram + "}}");
            case LOG_PANEL ->
                "{'size':500,'sort':[{'@timestamp':'desc'},{'_doc':'desc'}],'query':" + rangeAndWord
                        + ",'fields':['@timestamp'],'highlight':{'fields':{'*':{}},'fragment_size':2147483647},'aggs':{'result':"
                        + histogram + "}}";
        };
    }

    private static String createAggregation(String query, String aggregation) {
        return "{'size':0,'query':" + query + ",'aggs':{'result':" + aggregation + "}}";
    }

    private long readCpuMillis() throws IOException {
        return getClient(0)
                .getJson("/_nodes/stats/process")
                .path("nodes")
                .valueStream()
                .mapToLong(node -> node.at("/process/cpu/total_in_millis").asLong())
                .sum();
    }
}
