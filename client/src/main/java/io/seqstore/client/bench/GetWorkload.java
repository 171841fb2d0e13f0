package io.seqstore.client.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.client.BulkResponseParser.ItemResult;
import io.seqstore.client.ClientResponse;
import io.seqstore.client.generator.ZipfSampler;
import java.io.IOException;
import java.util.random.RandomGenerator;

/** Loads documents, then gets Zipf-distributed ids and compares each source. */
final class GetWorkload implements Workload {
    /** A prime that scatters the popular keys over the load order, so that they share no storage blocks. */
    private static final long KEY_MULTIPLIER = 2_654_435_761L;

    private final RunContext context;
    private final int keyCount;
    private final ZipfSampler keySampler;
    private final String indexPath;

    GetWorkload(RunContext context) throws IOException {
        this.context = context;
        keyCount = context.options().keyCount;
        keySampler = new ZipfSampler(keyCount);
        indexPath = "/" + context.options().getIndexName(0);
        RequestSender sender = new RequestSender(context);
        for (int key = 0; key < keyCount; key++) {
            sender.addItem(context.formatId(key), key);
            boolean bulkComplete = (key + 1) % context.options().bulkSize == 0 || key == keyCount - 1;
            if (bulkComplete && !sender.sendBulk(indexPath + "/_bulk").stream().allMatch(ItemResult::isAcknowledged)) {
                throw new IOException("loading the documents failed: " + context.ledger().failureExamples);
            }
        }
    }

    @Override
    public int getDocumentsPerRequest() {
        return 1;
    }

    @Override
    public int executeRequest(RequestSender sender, RandomGenerator random) throws IOException {
        long key = keySampler.sampleRank(random) * KEY_MULTIPLIER % keyCount;
        ClientResponse response = sender.sendRequest("GET", indexPath + "/_doc/" + context.formatId(key), 1, false);
        if (response == null) {
            return 0;
        }
        if (!new String(response.body(), UTF_8)
                .endsWith("\"_source\":" + context.generator().getDocument(key) + "}")) {
            context.checkDocument(response.parseJson(), key);
        }
        return 1;
    }

    @Override
    public void verifyFinalState() throws IOException {
        context.ledger()
                .checkRange(
                        "document count", context.cluster().countDocuments("{\"match_all\":{}}"), keyCount, keyCount);
    }
}
