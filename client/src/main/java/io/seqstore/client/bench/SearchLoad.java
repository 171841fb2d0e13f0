package io.seqstore.client.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.client.generator.LogGenerator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Sends searches at a fixed rate during a phase, and checks what can be known about each answer while writes continue. */
final class SearchLoad {
    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    enum SearchKind {
        RARE_TERM,
        COMMON_TERM,
        PHRASE,
        NEWEST_500,
        HISTOGRAM,
        TERMS
    }

    private record Acknowledgment(long observedNanos, long documentNumber) {}

    private final RunContext context;
    private final Workload workload;
    private final String keywordSuffix;
    private final Map<SearchKind, Histogram> latencies = new EnumMap<>(SearchKind.class);

    SearchLoad(RunContext context, Workload workload) {
        this.context = context;
        this.workload = workload;
        keywordSuffix = context.options().mapping == BenchOptions.MappingType.DYNAMIC ? ".keyword" : "";
        for (SearchKind kind : SearchKind.values()) {
            latencies.put(kind, new ConcurrentHistogram(3));
        }
    }

    Map<SearchKind, Histogram> getLatencies() {
        return latencies;
    }

    void runSearches(long startNanos, long endNanos) {
        if (context.options().searchesPerSecond <= 0) {
            return;
        }
        long intervalNanos = (long) (1e9 / context.options().searchesPerSecond);
        Deque<Acknowledgment> acknowledgments = new ArrayDeque<>();
        long visibleDocumentNumber = -1;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; startNanos + (index + 1) * intervalNanos < endNanos; index++) {
                long intendedNanos = startNanos + (index + 1) * intervalNanos;
                while (System.nanoTime() < intendedNanos) {
                    LockSupport.parkNanos(intendedNanos - System.nanoTime());
                }
                long latestDocumentNumber = workload.getLatestDocumentNumber();
                long nowNanos = System.nanoTime();
                acknowledgments.add(new Acknowledgment(nowNanos, latestDocumentNumber));
                while (nowNanos - acknowledgments.getFirst().observedNanos > REFRESH_INTERVAL_NANOS) {
                    visibleDocumentNumber = acknowledgments.removeFirst().documentNumber;
                }
                SearchKind kind = SearchKind.values()[index % SearchKind.values().length];
                long documentNumber = visibleDocumentNumber;
                executor.execute(() -> executeSearch(kind, documentNumber, intendedNanos));
            }
            // A search on a host that lost power is never answered. The interrupt makes it count as failed.
            CompletableFuture.delayedExecutor(context.options().requestTimeoutSeconds, TimeUnit.SECONDS)
                    .execute(executor::shutdownNow);
        }
    }

    private void executeSearch(SearchKind kind, long visibleDocumentNumber, long intendedNanos) {
        try {
            JsonNode response = context.cluster()
                    .requestJson(
                            "POST",
                            context.cluster().getIndicesPath() + "/_search?allow_partial_search_results=false",
                            createBody(kind, visibleDocumentNumber));
            requireNonNull(latencies.get(kind)).recordValue((System.nanoTime() - intendedNanos) / 1000);
            checkResponse(kind, visibleDocumentNumber, response);
        } catch (IOException e) {
            context.ledger().recordFailure(context.ledger().failedSearchCount, 1, e.toString());
        }
    }

    private String createBody(SearchKind kind, long visibleDocumentNumber) {
        String body = switch (kind) {
            case RARE_TERM ->
                "{'query':{'term':{'trace.id" + keywordSuffix + "':'"
                        + context.generator().getTraceId(visibleDocumentNumber) + "'}}}";
            case COMMON_TERM -> "{'query':{'match':{'message':'failed'}}}";
            case PHRASE -> "{'query':{'match_phrase':{'message':'" + LogGenerator.COMMON_PHRASE + "'}}}";
            case NEWEST_500 -> "{'size':500,'sort':[{'@timestamp':{'order':'desc','unmapped_type':'date'}}]}";
            case HISTOGRAM ->
                "{'size':0,'track_total_hits':true,'aggs':{'result':{'date_histogram':{'field':'@timestamp','fixed_interval':'10m'}}}}";
            case TERMS ->
                "{'size':0,'track_total_hits':true,'query':{'match':{'log.level':'ERROR'}},'aggs':{'result':{'terms':{'missing':'none','field':'service.name"
                        + keywordSuffix + "'}}}}";
        };
        return body.replace('\'', '"');
    }

    private void checkResponse(SearchKind kind, long visibleDocumentNumber, JsonNode response) throws IOException {
        if (context.options().mapping == BenchOptions.MappingType.DISABLED) {
            return;
        }
        RunLedger ledger = context.ledger();
        JsonNode hits = response.at("/hits/hits");
        switch (kind) {
            case RARE_TERM -> {
                int expectedCount = visibleDocumentNumber < 0 ? 0 : 1;
                ledger.staleSearchCount.add(hits.size() < expectedCount ? 1 : 0);
                ledger.checkRange(
                        "hit count of documentNumber=" + visibleDocumentNumber,
                        hits.size(),
                        context.options().allowStaleSearches ? 0 : expectedCount,
                        expectedCount);
                for (JsonNode hit : hits) {
                    context.checkDocument(hit, visibleDocumentNumber);
                }
            }
            case COMMON_TERM -> checkMessages(hits, "failed");
            case PHRASE -> checkMessages(hits, LogGenerator.COMMON_PHRASE);
            case NEWEST_500 -> {
                List<String> timestamps = hits.findValuesAsText("@timestamp");
                if (!timestamps.equals(
                        timestamps.stream().sorted(Comparator.reverseOrder()).toList())) {
                    ledger.recordWrongAnswer("hits are not in descending time order: " + timestamps);
                }
            }
            case HISTOGRAM, TERMS -> {
                JsonNode aggregation = response.at("/aggregations/result");
                long bucketTotal = aggregation.path("sum_other_doc_count").asLong()
                        + aggregation.findValues("doc_count").stream()
                                .mapToLong(JsonNode::asLong)
                                .sum();
                long hitTotal = response.at("/hits/total/value").asLong(-1);
                ledger.checkRange("sum of the " + kind + " buckets", bucketTotal, hitTotal, hitTotal);
            }
        }
    }

    private void checkMessages(JsonNode hits, String phrase) {
        Pattern pattern = Pattern.compile(phrase.replace(" ", "\\W+"));
        for (JsonNode hit : hits) {
            if (!pattern.matcher(hit.at("/_source/message").asText()).find()) {
                context.ledger().recordWrongAnswer("hit lacks [" + phrase + "]: " + hit);
            }
        }
    }
}
