package io.seqstore.client.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.client.BulkResponseParser.ItemResult;
import io.seqstore.client.RestClient;
import io.seqstore.client.generator.ZipfSampler;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Overwrites and deletes Zipf-distributed ids, then checks that the write with the highest sequence number won. */
final class OverwriteWorkload implements Workload {
    private static final int CHECKED_KEY_COUNT = 5_000;

    /** A negative {@code documentNumber} is a delete. */
    private record Write(long seqNo, long documentNumber) {}

    private static final Write ABSENT = new Write(-1, -1);
    private static final Write UNKNOWN = new Write(Long.MAX_VALUE, -1);

    private final RunContext context;
    private final ZipfSampler keySampler;
    private final AtomicReferenceArray<Write> latestWrites;
    private final String indexPath;

    OverwriteWorkload(RunContext context) {
        this.context = context;
        Write[] initialWrites = new Write[context.options().keyCount];
        Arrays.fill(initialWrites, ABSENT);
        latestWrites = new AtomicReferenceArray<>(initialWrites);
        keySampler = new ZipfSampler(initialWrites.length);
        indexPath = "/" + context.options().getIndexName(0);
    }

    @Override
    public int getDocumentsPerRequest() {
        return context.options().bulkSize;
    }

    @Override
    public int executeRequest(RequestSender sender, RandomGenerator random, int documentCount) throws IOException {
        int[] keys = new int[documentCount];
        long[] documentNumbers = new long[keys.length];
        long firstNumber = context.nextDocumentNumber().getAndAdd(keys.length);
        for (int index = 0; index < keys.length; index++) {
            keys[index] = keySampler.sampleRank(random);
            documentNumbers[index] = random.nextInt(10) == 0 ? -1 : firstNumber + index;
            sender.addItem(context.formatId(keys[index]), documentNumbers[index]);
        }
        List<ItemResult> items = sender.sendBulk(indexPath + "/_bulk");
        int acknowledgedCount = 0;
        for (int index = 0; index < keys.length; index++) {
            ItemResult item = items.get(index);
            acknowledgedCount += item.isAcknowledged() ? 1 : 0;
            if (item.status() != 404 && item.status() != 429) {
                Write write = item.isAcknowledged() ? new Write(item.seqNo(), documentNumbers[index]) : UNKNOWN;
                latestWrites.accumulateAndGet(
                        keys[index], write, (first, second) -> first.seqNo > second.seqNo ? first : second);
            }
        }
        return acknowledgedCount;
    }

    @Override
    public void verifyFinalState() throws IOException {
        long liveCount = IntStream.range(0, latestWrites.length())
                .filter(key -> latestWrites.get(key).documentNumber >= 0)
                .count();
        context.ledger()
                .checkRange(
                        "document count",
                        context.cluster().countDocuments("{\"match_all\":{}}"),
                        liveCount,
                        liveCount + context.ledger().countUnknownOutcomes());
        RandomGenerator random = new SplittableRandom(context.options().seed);
        int[] keys = IntStream.generate(() -> keySampler.sampleRank(random))
                .limit(CHECKED_KEY_COUNT)
                .distinct()
                .toArray();
        ObjectNode request = RestClient.MAPPER.createObjectNode();
        Arrays.stream(keys).mapToObj(context::formatId).forEach(request.putArray("ids")::add);
        JsonNode documents = context.cluster()
                .requestJson("POST", indexPath + "/_mget", request)
                .required("docs");
        for (int index = 0; index < keys.length; index++) {
            Write expected = latestWrites.get(keys[index]);
            if (!expected.equals(UNKNOWN)) {
                context.checkDocument(documents.required(index), expected.documentNumber);
            }
        }
    }
}
