package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.controller.allocation.NodeReadiness;
import io.seqstore.node.Node;
import io.seqstore.rest.http.MemoryBudget;
import io.seqstore.rest.http.RequestBody;
import io.seqstore.storage.History;
import io.seqstore.storage.StoredCopy;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the parsing and encoding of bulks between the catch-up of a restarted node and its readiness. A load balancer then gives the node its
 * full share at once, which interpreted code cannot serve. The documents are the node's own, so the profile fits. Nothing is written.
 */
public final class BulkWarmup {
    private static final Logger LOG = LoggerFactory.getLogger(BulkWarmup.class);

    /** A node with fewer documents has had no load that its cold code would delay. */
    private static final long MIN_DOCUMENT_COUNT = 100_000;

    private static final int BULK_BYTES = 256 * 1024;
    private static final int BULK_COUNT = 100;
    private static final int MEMORY_BYTES = 16 << 20;
    private static final byte[] ACTION_LINE = "{\"create\":{}}\n".getBytes(UTF_8);

    private static final Duration MAX_DURATION = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Node node;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    public BulkWarmup(Node node) {
        this.node = node;
    }

    /** Returns at once. Call it before the node joins its cluster. */
    public void startWarmup() {
        List<History> histories = node.getStorage().getRecoveredCopies().values().stream()
                .map(StoredCopy::getHistory)
                .toList();
        if (histories.stream().mapToLong(History::getLiveDocumentCount).sum() < MIN_DOCUMENT_COUNT) {
            stopWarmup();
            return;
        }
        Thread.ofPlatform().name("bulk-warmup").daemon().start(() -> {
            try {
                runWarmup(Collections.max(histories, Comparator.comparingLong(History::getLiveDocumentCount)));
            } catch (InterruptedException | RuntimeException e) {
                LOG.info("skipping the warm-up of bulks: {}", e.toString());
            } finally {
                stopWarmup();
            }
        });
    }

    /** Real bulks warm the code up as well, and need the processor. */
    public void stopWarmup() {
        completion.complete(true);
    }

    /** Returns whether clients should use other nodes. A node with a primary may be the only one. */
    public boolean isPending() {
        return !completion.isDone() && !node.hasHadPrimaryRole();
    }

    private void runWarmup(History history) throws InterruptedException {
        byte[] bulk = createBulk(history.readOverlappingBatches(0, history.getStableCheckpoint(), BULK_BYTES));
        // Redundancy comes first: on one core, this work and its compilation would delay the catch-up.
        while (isPending() && isCatchingUp()) {
            Thread.sleep(POLL_INTERVAL);
        }
        long startNanos = System.nanoTime();
        completion.completeOnTimeout(true, MAX_DURATION.toMillis(), TimeUnit.MILLISECONDS);
        for (int bulkNumber = 0; bulkNumber < BULK_COUNT && bulk.length > 0 && !completion.isDone(); bulkNumber++) {
            encodeBulk(bulk);
        }
        LOG.info(
                "warmed up bulks in {} ms",
                Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    }

    private boolean isCatchingUp() {
        return !node.isReady()
                || NodeReadiness.findObstacle(node.getMetadata(), node.getName(), System.currentTimeMillis()) != null;
    }

    /** Returns the first documents of {@code batches} that fit into one body. */
    static byte[] createBulk(List<Batch> batches) {
        ByteArrayOutputStream bulk = new ByteArrayOutputStream();
        SourceReader reader = new SourceReader();
        for (Batch batch : batches) {
            for (int index = 0; index < batch.getOperationCount(); index++) {
                if (batch.getType(index) == OperationType.DELETE) {
                    continue;
                }
                if (bulk.size() + reader.seek(batch, index).getLength() > BULK_BYTES) {
                    return bulk.toByteArray();
                }
                bulk.writeBytes(ACTION_LINE);
                for (byte value : reader.toByteArray()) {
                    bulk.write(value == '\n' ? ' ' : value);
                }
                bulk.write('\n');
            }
        }
        return bulk.toByteArray();
    }

    static WriteRequest encodeBulk(byte[] bulk) {
        RequestBody body = new RequestBody(new MemoryBudget("warm-up", MEMORY_BYTES), MEMORY_BYTES, bulk.length);
        try {
            body.appendChunk(Unpooled.wrappedBuffer(bulk));
            WriteItems items = new BulkParser(body, Map.of("index", "warm-up")::get, BULK_BYTES).parseFirstSlice();
            var builder = new WriteRequest.Builder(SourceAppender.ofColumns(bulk.length, items.takeSplitSources()));
            for (int itemIndex = 0; itemIndex < items.getItemCount(); itemIndex++) {
                WriteItems.Item item = items.getItem(itemIndex);
                if (item.failure() == null) {
                    builder.addItem(item.header().item(), item.source(), item.sourceOffset(), item.sourceLength());
                }
            }
            return builder.build(new RequestId(0, 0));
        } finally {
            body.release();
        }
    }
}
