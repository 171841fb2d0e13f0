package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.SealedBatchSource.Offer;
import io.seqstore.storage.history.SealingPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SealedBatchDeltaTest {
    private static final int REQUEST_COUNT = 8;
    private static final int DOCUMENTS_PER_REQUEST = 300;
    private static final StorageConfig CONFIG = new StorageConfig(
            1 << 22,
            0x5A17,
            1 << 22,
            8192,
            4096,
            1 << 22,
            new SealingPolicy(
                    new SealingPolicy.Size(REQUEST_COUNT * DOCUMENTS_PER_REQUEST, 1 << 24, 1 << 24, 1 << 20),
                    2_000,
                    1_000,
                    0),
            4,
            false,
            Duration.ZERO,
            Duration.ofMillis(100),
            1 << 26);

    private final TestStorage primary = new TestStorage(1, CONFIG);
    private final TestStorage replica = new TestStorage(1, CONFIG);
    private final Random random = new Random(1);
    private final List<String> sources = new ArrayList<>();
    private final List<Integer> responseLengths = new ArrayList<>();

    SealedBatchDeltaTest() throws IOException {
        replica.storage.setSealedBatchSource((shardId, request, _) -> {
            WireWriter response = primary.storage.createOffer(shardId, request).encodeOffer(request);
            responseLengths.add(response.getLength());
            return Offer.readFrom(response.toReader(), request);
        });
    }

    @Test
    void replicaReceivesNoTextPageThatItHolds() throws IOException {
        writeRequests(/* rowRequest= */ -1);
        primary.storage.runSealing(() -> 0);
        int sealedBytes = adoptSealedBatch();
        assertThat(responseLengths).hasSize(1).allMatch(length -> length < sealedBytes / 10);
    }

    @Test
    void replicaThatHoldsOtherBlocksReceivesTheWholeBatch() throws IOException {
        writeRequests(/* rowRequest= */ 3);
        primary.storage.runSealing(() -> 0);
        int sealedBytes = adoptSealedBatch();
        assertThat(responseLengths).hasSize(2).last().matches(length -> length > sealedBytes);
    }

    @Test
    void restartedPrimarySendsTheWholeBatch() throws IOException {
        writeRequests(/* rowRequest= */ -1);
        primary.storage.runSealing(() -> 0);
        primary.copy.flush();
        primary.restartProcess();
        int sealedBytes = adoptSealedBatch();
        assertThat(responseLengths).hasSize(1).allMatch(length -> length > sealedBytes);
    }

    @Test
    void exchangesTheMessagesOfRelease040BelowLevel4() throws IOException {
        replica.storage.setFeatureLevel(() -> Release.FEATURE_LEVEL_0_4_0);
        replica.storage.setSealedBatchSource((shardId, request, _) -> {
            WireWriter oldRequest = new WireWriter()
                    .writeVarLong(request.fromSeqNo())
                    .writeVarLong(request.checkpoint())
                    .writeVarInt(request.maxBytes())
                    .writeBoolean(request.isMerge());
            var received = SealedBatchSource.Request.readFrom(oldRequest.toReader());
            assertThat(received).isEqualTo(request);
            WireWriter response = primary.storage.createOffer(shardId, received).encodeOffer(received);
            WireReader oldReader = response.toReader();
            assertThat(oldReader.readLong()).isEqualTo(Batch.readFrom(oldReader).getLastSeqNo());
            responseLengths.add(response.getLength());
            return Offer.readFrom(response.toReader(), request);
        });
        writeRequests(/* rowRequest= */ -1);
        primary.storage.runSealing(() -> 0);
        int sealedBytes = adoptSealedBatch();
        assertThat(responseLengths).containsExactly(Long.BYTES + sealedBytes);
    }

    /** The replica stores the request with the index {@code rowRequest} as rows. */
    private void writeRequests(int rowRequest) throws IOException {
        for (int index = 0; index < REQUEST_COUNT; index++) {
            WriteRequest.Builder request = new WriteRequest.Builder(SourceAppender.ofColumns(1 << 16, null));
            for (int item = 0; item < DOCUMENTS_PER_REQUEST; item++) {
                StringBuilder source = new StringBuilder("{\"number\":" + item + ",\"text\":\"");
                random.ints(100, 'g', 'z').forEach(source::appendCodePoint);
                sources.add(source + "\"}");
                request.addItem(WriteItem.GENERATED, sources.getLast().getBytes(UTF_8));
            }
            Batch batch = BatchBuilder.stampGenerated(
                    request.build(RequestId.generate(0, random, 0, 1)), 1, (long) index * DOCUMENTS_PER_REQUEST, 1);
            appendStableBatch(primary, batch);
            appendStableBatch(replica, index == rowRequest ? BatchBuilder.convertToRows(batch) : batch);
        }
    }

    private static void appendStableBatch(TestStorage node, Batch batch) throws IOException {
        node.copy.appendBatch(batch);
        node.storage.commitLog();
        node.copy.advanceGlobalCheckpoint(batch.getLastSeqNo());
        node.copy.appendState(1, 1, node.copy.getState().historyId(), batch.getLastSeqNo());
        node.storage.commitLog();
    }

    /** Returns the length of the batch. */
    private int adoptSealedBatch() {
        replica.storage.runSealing(() -> 0);
        assertThat(replica.storage.getStatistics().adoptedOperationCount()).isEqualTo(sources.size());
        Batch sealed =
                replica.copy.readBatches(0, Long.MAX_VALUE, Integer.MAX_VALUE).getFirst();
        SourceReader reader = new SourceReader();
        for (int index = 0; index < sources.size(); index++) {
            assertThat(reader.seek(sealed, index).toByteArray()).asString(UTF_8).isEqualTo(sources.get(index));
        }
        return sealed.getEncodedLength();
    }
}
