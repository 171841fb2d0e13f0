package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchDelta;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.storage.SealedBatchSource;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Fetches sealed batches from any process that believes it is the primary. It loses some requests, and falsifies some batches as
 * a defective encoder would. It draws nothing from the scheduler, so that sealing changes no other event of a seed.
 */
record SimulatedSealedBatchSource(SimulatedCluster cluster, SimulatedNode node, SplittableRandom random)
        implements SealedBatchSource {
    @Override
    public Offer fetchOffer(ShardId shardId, Request request, Runnable cancellationCheck) {
        if (isPrimary(node, shardId)) {
            return Offer.NONE;
        }
        for (SimulatedNode peer : cluster.getNodes()) {
            if (isPrimary(peer, shardId) && random.nextInt(8) > 0) {
                return fetchFrom(peer, shardId, request);
            }
        }
        return Offer.PENDING;
    }

    private static boolean isPrimary(SimulatedNode candidate, ShardId shardId) {
        NodeProcess process = candidate.findProcess();
        CopyStatus status = process == null ? null : process.findStatus(shardId);
        return status != null && status.primary();
    }

    private Offer fetchFrom(SimulatedNode peer, ShardId shardId, Request request) {
        try {
            Offer offer = peer.getProcess().getStorage().createOffer(shardId, request);
            if (offer.delta() == null) {
                return offer;
            }
            cluster.getCoverage().countState(Coverage.State.SEALED_BATCH_FETCHED);
            if (random.nextInt(4) > 0) {
                return Offer.readFrom(offer.encodeOffer(request).toReader(), request);
            }
            Request wholeRequest = new Request(
                    request.fromSeqNo(),
                    request.checkpoint(),
                    request.maxBytes(),
                    request.isMerge(),
                    /* mayShareInputs= */ false);
            BatchDelta whole = requireNonNull(peer.getProcess()
                    .getStorage()
                    .createOffer(shardId, wholeRequest)
                    .delta());
            return Offer.ofWholeBatch(falsifyBatch(requireNonNull(whole.restoreBatch(List.of()))));
        } catch (StoreException _) {
            return Offer.PENDING; // The peer's copy has failed.
        }
    }

    /** Returns a batch with valid checksums in which one source has lost its last byte. */
    private Batch falsifyBatch(Batch batch) {
        BatchBuilder builder = new BatchBuilder(batch.getTerm(), batch.getMappingVersion());
        SourceReader reader = new SourceReader();
        int falsifiedIndex = random.nextInt(batch.getOperationCount());
        for (int index = 0; index < batch.getOperationCount(); index++) {
            byte[] source = reader.seek(batch, index).toByteArray();
            int length = Math.max(0, source.length - (index == falsifiedIndex ? 1 : 0));
            builder.addOperation(batch.getOperation(index), builder.addSource(source, 0, length));
        }
        return builder.build(batch.getFirstSeqNo(), batch.getLastSeqNo());
    }
}
