package io.seqstore.client.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.generator.DocumentShape;
import io.seqstore.client.generator.LogGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Sends searches at a fixed rate during a phase, and checks what can be known about each answer while writes continue. */
final class SearchLoad {
    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final List<String> WORDS =
            List.of("request", "connection", "closed", "block", "failed", "session", "error", "timeout");

    private record Acknowledgment(long observedNanos, long documentNumber) {}

    private final RunContext context;
    private final Workload workload;
    private final String keywordSuffix;

    /** Gives a bucket to the documents without the field, if there can be any. */
    private final String missingOption;

    private final Map<SearchKind, Histogram> latencies = new EnumMap<>(SearchKind.class);
    private PrintWriter searchLog = new PrintWriter(Writer.nullWriter());

    SearchLoad(RunContext context, Workload workload) {
        this.context = context;
        this.workload = workload;
        keywordSuffix = context.options().mapping == BenchOptions.MappingType.DYNAMIC ? ".keyword" : "";
        boolean hasAllFields = context.options().documentFile == null
                && !List.of(DocumentShape.SMALL, DocumentShape.MIXED).contains(context.options().shape);
        missingOption = hasAllFields ? "" : "'missing':'none',";
        for (SearchKind kind : SearchKind.values()) {
            latencies.put(kind, new ConcurrentHistogram(3));
        }
    }

    Map<SearchKind, Histogram> getLatencies() {
        return latencies;
    }

    /** Call it before {@link #runSearches}, which then writes one CSV row for each search. */
    void setSearchLog(PrintWriter writer) {
        writer.println("epoch_millis,latency_micros,kind,outcome,node,trace");
        searchLog = writer;
    }

    void runSearches(long startNanos, long endNanos) {
        if (context.options().searchesPerSecond <= 0) {
            return;
        }
        long intervalNanos = (long) (1e9 / context.options().searchesPerSecond);
        Deque<Acknowledgment> acknowledgments = new ArrayDeque<>();
        long visibleDocumentNumber = -1;
        List<SearchKind> kinds = context.options().getSearchKinds();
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
                SearchKind kind = kinds.get(index % kinds.size());
                long documentNumber = visibleDocumentNumber;
                executor.execute(() -> executeSearch(kind, documentNumber, intendedNanos));
            }
        }
    }

    private void executeSearch(SearchKind kind, long visibleDocumentNumber, long intendedNanos) {
        RandomGenerator random = ThreadLocalRandom.current();
        String text = WORDS.get(random.nextInt(WORDS.size()));
        if (kind == SearchKind.PHRASE) {
            text = random.nextBoolean() ? LogGenerator.COMMON_PHRASE : WORDS.getFirst() + " " + text;
        }
        String body = createBody(kind, visibleDocumentNumber, text, random);
        RunLedger ledger = context.ledger();
        Set<LoadBalancer.Endpoint> triedEndpoints = new HashSet<>();
        while (true) {
            LoadBalancer.Endpoint endpoint = context.loadBalancer().selectEndpointExcept(triedEndpoints);
            triedEndpoints.add(endpoint);
            try {
                ClientResponse response = endpoint.requestSuccess(
                        "POST",
                        context.cluster().getIndicesPath() + "/_search?allow_partial_search_results=false",
                        body,
                        Duration.ofSeconds(context.options().requestTimeoutSeconds));
                recordSearch(kind, intendedNanos, RequestOutcome.OK, endpoint, response.trace());
                checkResponse(kind, visibleDocumentNumber, text, response.parseJson());
                return;
            } catch (IOException e) {
                if (!(e instanceof ConnectException)
                        || triedEndpoints.size() == context.loadBalancer().getEndpointCount()) {
                    RequestOutcome outcome = RequestOutcome.fromFailure(e);
                    recordSearch(kind, intendedNanos, outcome, endpoint, "");
                    ledger.recordFailure(
                            outcome == RequestOutcome.UNREACHABLE
                                    ? ledger.unreachableSearchCount
                                    : ledger.failedSearchCount,
                            1,
                            e.toString());
                    return;
                }
            }
        }
    }

    private void recordSearch(
            SearchKind kind, long intendedNanos, RequestOutcome outcome, LoadBalancer.Endpoint endpoint, String trace) {
        long latencyMicros = (System.nanoTime() - intendedNanos) / 1000;
        if (outcome == RequestOutcome.OK) {
            requireNonNull(latencies.get(kind)).recordValue(latencyMicros);
        }
        searchLog.println(System.currentTimeMillis() + "," + latencyMicros + ","
                + kind.name().toLowerCase(Locale.ROOT) + ","
                + outcome.formatColumns(endpoint.getAddress(), latencyMicros, trace));
    }

    /** The time range covers between half of the documents and all of them. */
    private String createBody(SearchKind kind, long visibleDocumentNumber, String text, RandomGenerator random) {
        long firstDocumentNumber = random.nextLong(context.nextDocumentNumber().get() / 2 + 1);
        return kind.template
                .replace("$keyword", keywordSuffix)
                .replace("$missing", missingOption)
                .replace("$trace", context.generator().getTraceId(visibleDocumentNumber))
                .replace("$text", text)
                .replace("$hex", HexFormat.of().toHexDigits((byte) random.nextInt()))
                .replace("$number", Integer.toString(random.nextInt(10, 100)))
                .replace("$start", Long.toString(LogGenerator.getEarliestEpochMillis(firstDocumentNumber)))
                .replace('\'', '"');
    }

    private void checkResponse(SearchKind kind, long visibleDocumentNumber, String text, JsonNode response)
            throws IOException {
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
            case COMMON_TERM, PHRASE -> checkMessages(hits, text);
            default -> {
                List<Long> sortValues = hits.valueStream()
                        .map(hit -> hit.at("/sort/0").asLong())
                        .toList();
                if (!sortValues.equals(
                        sortValues.stream().sorted(Comparator.reverseOrder()).toList())) {
                    ledger.recordWrongAnswer(kind + " hits are not in descending order: " + sortValues);
                }
            }
        }
        JsonNode aggregation = response.at("/aggregations/result");
        if (kind.template.contains("'result'")) {
            long bucketTotal = aggregation.path("sum_other_doc_count").asLong()
                    + aggregation
                            .path("buckets")
                            .valueStream()
                            .mapToLong(bucket -> bucket.path("doc_count").asLong())
                            .sum();
            long hitTotal = response.at("/hits/total/value").asLong(-1);
            ledger.checkRange("sum of the " + kind + " buckets", bucketTotal, hitTotal, hitTotal);
        }
    }

    private void checkMessages(JsonNode hits, String phrase) {
        Pattern pattern = Pattern.compile(phrase.replace(" ", "\\W+"), Pattern.CASE_INSENSITIVE);
        for (JsonNode hit : hits) {
            if (!pattern.matcher(hit.at("/_source/message").asText()).find()) {
                context.ledger().recordWrongAnswer("hit lacks [" + phrase + "]: " + hit);
            }
        }
    }
}
