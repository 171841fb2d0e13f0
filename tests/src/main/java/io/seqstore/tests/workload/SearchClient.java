package io.seqstore.tests.workload;

import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Searches both indices and follows their change feeds. Each method returns whether it was answered. */
final class SearchClient {
    /** At most as many bulks as the aggregation has buckets. */
    static final long VALUES_PER_SEARCH = 10_000;

    private final Recorder recorder;
    private final CopyLocations locations;
    private final Event.Header header;
    private final Map<String, Long> feedPositions = new ConcurrentHashMap<>();

    SearchClient(Recorder recorder, CopyLocations locations) {
        this.recorder = recorder;
        this.locations = locations;
        this.header = recorder.getHeader();
    }

    boolean searchIndex(JsonClient client, long latestLogValue) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String index = selectIndex();
        if (random.nextInt(4) == 0) {
            recorder.refreshIndex(client, index);
        }
        String path = "/" + index + "/_search"
                + (random.nextBoolean()
                        ? ""
                        : "?preference=_only_nodes:" + locations.selectNode(index, 0, client, true));
        boolean logs = index.equals(header.logIndex());
        long minBulk = latestLogValue - VALUES_PER_SEARCH + 1;
        Exchange exchange = recorder.sendRequest(
                client,
                "POST",
                path,
                logs ? ReadRequests.formatLogSearch(minBulk, latestLogValue) : ReadRequests.REGISTER_SEARCH);
        if (exchange.status() != 200) {
            recorder.recordFailure(exchange);
            return false;
        }
        recorder.recordEvent(
                logs
                        ? ReadRequests.parseLogSearch(exchange.call(), minBulk, latestLogValue, exchange.body())
                        : ReadRequests.parseRegisterSearch(exchange.call(), exchange.body()));
        return true;
    }

    /** Reads the operations just below one copy's global checkpoint, which a wrong rollback would change first. */
    boolean readFeed(JsonClient client) {
        String index = selectIndex();
        int shardNumber = ThreadLocalRandom.current().nextInt(header.shardCount());
        String node = locations.selectNode(index, shardNumber, client, true);
        String shard = index + "/" + shardNumber;
        long fromSeqNo = feedPositions.getOrDefault(shard, 0L);
        Exchange exchange = recorder.sendRequest(
                client, "GET", ReadRequests.formatFeedPath(index, shardNumber, node, fromSeqNo), null);
        switch (exchange.status()) {
            case 200 -> {
                Event.FeedPage page = ReadRequests.parseFeedPage(index, shardNumber, node, fromSeqNo, exchange.body());
                recorder.recordEvent(page);
                feedPositions.merge(shard, page.globalCheckpoint() + 1, Math::max);
            }
            case 410 -> feedPositions.merge(shard, ReadRequests.parseOldestSeqNo(exchange.body()), Math::max);
            default -> recorder.recordFailure(exchange);
        }
        return exchange.status() == 200;
    }

    private String selectIndex() {
        return ThreadLocalRandom.current().nextBoolean() ? header.logIndex() : header.registerIndex();
    }
}
