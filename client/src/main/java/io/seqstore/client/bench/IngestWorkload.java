package io.seqstore.client.bench;

import io.seqstore.client.BulkResponseParser.ItemResult;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.generator.LogGenerator;
import io.seqstore.client.generator.ZipfSampler;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** Writes new documents, in bulks or singly, then checks the counts by level and a sample of the sources. */
final class IngestWorkload implements Workload {
    private static final int SAMPLE_COUNT = 500;

    private record Sample(String path, long documentNumber) {}

    private final RunContext context;
    private final BenchOptions options;
    private final ZipfSampler indexSampler;
    private final List<LongAdder> levelCounts =
            LogGenerator.LEVELS.stream().map(level -> new LongAdder()).toList();
    private final Map<Integer, Sample> samples = new ConcurrentHashMap<>();
    private final AtomicLong sampleCandidateCount = new AtomicLong();
    private volatile long latestDocumentNumber = -1;

    IngestWorkload(RunContext context) {
        this.context = context;
        options = context.options();
        indexSampler = new ZipfSampler(options.indexCount);
    }

    @Override
    public int getDocumentsPerRequest() {
        return options.workload == BenchOptions.WorkloadType.PUT ? 1 : options.bulkSize;
    }

    @Override
    public long getLatestDocumentNumber() {
        return latestDocumentNumber;
    }

    @Override
    public int executeRequest(RequestSender sender, RandomGenerator random, int documentCount) throws IOException {
        long firstNumber = context.nextDocumentNumber().getAndAdd(documentCount);
        String[] indexNames = new String[options.indexPerDocument ? documentCount : 1];
        Arrays.setAll(indexNames, _ -> options.getIndexName(indexSampler.sampleRank(random)));
        String routingQuery = options.routingPerBulk ? "?routing=" + random.nextInt(1 << 20) : "";
        List<ItemResult> items = options.workload == BenchOptions.WorkloadType.PUT
                ? putDocument(sender, "/" + indexNames[0], routingQuery, firstNumber)
                : sendBulk(sender, indexNames, routingQuery, firstNumber, documentCount);
        int acknowledgedCount = 0;
        int sampleIndex = random.nextInt(documentCount);
        for (int index = 0; index < items.size(); index++) {
            ItemResult item = items.get(index);
            if (!item.isAcknowledged()) {
                continue;
            }
            context.ledger().checkRange("status of a new document", item.status(), 201, 201);
            acknowledgedCount++;
            levelCounts
                    .get(context.generator().getLevelIndex(firstNumber + index))
                    .increment();
            if (index == sampleIndex) {
                latestDocumentNumber = firstNumber + index;
                long slot = random.nextLong(Math.max(SAMPLE_COUNT, sampleCandidateCount.incrementAndGet()));
                if (item.id() != null && slot < SAMPLE_COUNT) {
                    samples.put(
                            (int) slot,
                            new Sample(
                                    "/" + indexNames[index % indexNames.length] + "/_doc/" + item.id() + routingQuery,
                                    firstNumber + index));
                }
            }
        }
        return acknowledgedCount;
    }

    @Override
    public void verifyFinalState() throws IOException {
        checkCount(
                "{\"match_all\":{}}",
                levelCounts.stream().mapToLong(LongAdder::sum).sum());
        boolean hasKnownLevels = options.mapping != BenchOptions.MappingType.DISABLED && options.documentFile == null;
        for (int index = 0; hasKnownLevels && index < levelCounts.size(); index++) {
            checkCount(
                    "{\"match\":{\"log.level\":\"" + LogGenerator.LEVELS.get(index) + "\"}}",
                    levelCounts.get(index).sum());
        }
        for (Sample sample : samples.values()) {
            context.checkDocument(context.cluster().requestJson("GET", sample.path, ""), sample.documentNumber);
        }
    }

    private void checkCount(String query, long acknowledgedCount) throws IOException {
        context.ledger()
                .checkRange(
                        "count of " + query,
                        context.cluster().countDocuments(query),
                        acknowledgedCount,
                        acknowledgedCount + context.ledger().countUnknownOutcomes());
    }

    private List<ItemResult> sendBulk(
            RequestSender sender, String[] indexNames, String routingQuery, long firstNumber, int documentCount)
            throws IOException {
        for (int index = 0; index < documentCount; index++) {
            long number = firstNumber + index;
            sender.addItem(
                    options.indexPerDocument ? indexNames[index] : null,
                    options.clientIds ? context.formatId(number) : null,
                    number);
        }
        String filterQuery = options.filterResponse
                ? (routingQuery.isEmpty() ? "?" : "&") + "filter_path=errors,items.*.error,items.*.status"
                : "";
        return sender.sendBulk("/" + indexNames[0] + "/_bulk" + routingQuery + filterQuery);
    }

    private List<ItemResult> putDocument(
            RequestSender sender, String indexPath, String routingQuery, long documentNumber) throws IOException {
        String id = context.formatId(documentNumber);
        sender.addDocument(documentNumber);
        ClientResponse response = sender.sendRequest("PUT", indexPath + "/_doc/" + id + routingQuery, 1, false);
        return response == null ? List.of() : List.of(new ItemResult(response.status(), -1, id, null));
    }
}
