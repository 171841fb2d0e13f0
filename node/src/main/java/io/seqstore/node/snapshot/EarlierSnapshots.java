package io.seqstore.node.snapshot;

import io.seqstore.common.ShardId;
import io.seqstore.node.snapshot.blob.BlobStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * What a new snapshot needs to know of those that its cluster took before it.
 *
 * @param shards what the latest snapshot of each shard holds
 * @param lastSequenceNumber the highest of the policy runs, or -1
 */
record EarlierSnapshots(Map<ShardId, Snapshot.Shard> shards, long lastSequenceNumber) {
    /** The result holds for as long as {@code lock} does. Blocks. */
    static EarlierSnapshots readSnapshots(Repository repository, BlobStore.Lock lock, String clusterUuid)
            throws IOException {
        Map<ShardId, Snapshot.Shard> shards = new HashMap<>();
        Map<Long, Long> startMillisByIndexId = new HashMap<>();
        long lastSequenceNumber = -1;
        for (String name : repository.listSnapshotNamesTwice()) {
            Snapshot snapshot = repository.readEndedSnapshot(name, lock);
            if (!snapshot.clusterUuid().equals(clusterUuid)) {
                continue;
            }
            Snapshot.PolicyRun run = snapshot.policyRun();
            if (run != null) {
                lastSequenceNumber = Math.max(lastSequenceNumber, run.sequenceNumber());
            }
            for (Snapshot.Index index : snapshot.indices()) {
                if (!index.shards().isEmpty()
                        && startMillisByIndexId.merge(index.indexId(), snapshot.startMillis(), Math::max)
                                == snapshot.startMillis()) {
                    for (int number = 0; number < index.shards().size(); number++) {
                        shards.put(
                                new ShardId(index.indexId(), number),
                                index.shards().get(number));
                    }
                }
            }
        }
        return new EarlierSnapshots(shards, lastSequenceNumber);
    }

    /** Returns {@code run} with a number above those of all earlier runs. */
    Snapshot.PolicyRun orderRun(Snapshot.PolicyRun run) {
        return new Snapshot.PolicyRun(
                run.policyName(), Math.max(run.sequenceNumber(), lastSequenceNumber + 1), run.latestClockMillis());
    }
}
