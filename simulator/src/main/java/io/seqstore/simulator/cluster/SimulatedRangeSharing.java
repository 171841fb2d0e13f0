package io.seqstore.simulator.cluster;

import io.seqstore.columnar.RangeEncoder;
import io.seqstore.common.ShardId;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.simulator.check.CheckedStore;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.storage.RangeSharing;
import io.seqstore.storage.StoredCopy;
import io.seqstore.storage.sealed.RangeRows;
import io.seqstore.storage.sealed.RangeSealer;
import io.seqstore.storage.sealed.RangeView;
import io.seqstore.storage.sealed.SharedRange;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Carries the sealed ranges of one copy to the others. It loses and delays some, and falsifies others as a defective encoder would. */
record SimulatedRangeSharing(SimulatedCluster cluster, SimulatedNode node, ShardId shardId) implements RangeSharing {
    @Override
    public boolean isEncoder() {
        NodeProcess process = node.findProcess();
        CopyStatus status = process == null ? null : process.findStatus(shardId);
        return status != null && status.primary();
    }

    @Override
    public void sendRange(SharedRange shared) {
        cluster.getCoverage().countState(Coverage.State.SEALED_RANGE_SHARED);
        SplittableRandom random = new SplittableRandom(Arrays.hashCode(shared.range()));
        for (SimulatedNode target : cluster.getNodes()) {
            if (!target.equals(node) && random.nextInt(8) > 0) {
                SharedRange delivered =
                        random.nextInt(4) > 0 ? shared : shared.withRange(falsifyRange(shared.range(), random));
                cluster.getScheduler().scheduleEvent(random.nextInt(400), () -> deliverRange(target, delivered));
            }
        }
    }

    private void deliverRange(SimulatedNode target, SharedRange range) {
        NodeProcess process = target.findProcess();
        CheckedStore store = process == null ? null : process.findStore(shardId);
        if (store != null) {
            ((StoredCopy) store.getCheckedStore()).offerSealedRange(range);
        }
    }

    /** Returns a range with valid checksums in which one source has lost its last byte. */
    private static byte[] falsifyRange(byte[] range, SplittableRandom random) {
        RangeView view = RangeView.wrap(range, 0, new Decoder.Pool(0).acquireDecoder());
        RangeRows rows = new RangeRows();
        int falsifiedIndex = random.nextInt(view.getOperationCount());
        for (int index = 0; index < view.getOperationCount(); index++) {
            OperationView.Source source = view.readSource(index);
            int length = Math.max(0, source.length() - (index == falsifiedIndex ? 1 : 0));
            rows.addOperation(
                    view.getOperation(index),
                    view.getTerm(index),
                    view.getMappingVersion(index),
                    new OperationView.Source(source.buffer(), source.offset(), length));
        }
        return RangeSealer.encodeRows(rows, new RangeEncoder());
    }
}
