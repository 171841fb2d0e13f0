package io.seqstore.client.bench;

import io.seqstore.client.BulkResponseParser.ItemResult;
import io.seqstore.client.generator.ZipfSampler;
import java.io.IOException;
import java.util.random.RandomGenerator;

/** The documents that a workload loads before it reads or updates them. Key {@code n} holds document number {@code n}. */
final class LoadedKeys {
    /** A prime that scatters the popular keys over the load order, so that they share no storage blocks. */
    private static final long KEY_MULTIPLIER = 2_654_435_761L;

    private final RunContext context;
    private final int keyCount;
    private final ZipfSampler keySampler;
    private final String indexPath;

    LoadedKeys(RunContext context) throws IOException {
        this.context = context;
        keyCount = context.options().keyCount;
        keySampler = new ZipfSampler(keyCount);
        indexPath = "/" + context.options().getIndexName(0);
        RequestSender sender = new RequestSender(context, 0);
        for (int key = 0; key < keyCount; key++) {
            sender.addItem(context.formatId(key), key);
            boolean bulkComplete = (key + 1) % context.options().bulkSize == 0 || key == keyCount - 1;
            if (bulkComplete && !sender.sendBulk(indexPath + "/_bulk").stream().allMatch(ItemResult::isAcknowledged)) {
                throw new IOException("loading the documents failed: " + context.ledger().failureExamples);
            }
        }
    }

    String getIndexPath() {
        return indexPath;
    }

    String getDocumentPath(int key) {
        return indexPath + "/_doc/" + context.formatId(key);
    }

    int sampleKey(RandomGenerator random) {
        return context.options().uniformKeys
                ? random.nextInt(keyCount)
                : (int) (keySampler.sampleRank(random) * KEY_MULTIPLIER % keyCount);
    }

    void verifyDocumentCount() throws IOException {
        context.ledger()
                .checkRange(
                        "document count", context.cluster().countDocuments("{\"match_all\":{}}"), keyCount, keyCount);
    }
}
