package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.RangeSharing;
import io.seqstore.storage.sealed.SharedRange;
import io.seqstore.transport.Lane;

/** Makes each primary the encoder of its shard's sealed ranges, and carries them to the replicas in one-way messages. */
final class SealedRangeExchange implements LocalCopyListener {
    private final Peers peers;

    SealedRangeExchange(Peers peers, LocalCopies copies) {
        this.peers = peers;
        peers.getTransport().registerHandler(MessageTypes.SEALED_RANGE, message -> {
            WireReader payload = message.getPayload();
            LocalCopy copy = copies.findCopy(payload.readShardId());
            if (copy != null) {
                copy.store().offerSealedRange(SharedRange.readFrom(payload));
            }
        });
    }

    @Override
    public void onCopyOpened(LocalCopy copy) {
        ShardId shardId = copy.shardId();
        copy.store().setRangeSharing(new RangeSharing() {
            @Override
            public boolean isEncoder() {
                ShardMetadata shard = peers.getMetadata().findShard(shardId);
                return shard != null && peers.getLocalNodeName().equals(shard.primaryNode());
            }

            @Override
            public void sendRange(SharedRange range) {
                ShardMetadata shard = peers.getMetadata().findShard(shardId);
                if (shard != null) {
                    sendToReplicas(shard, range);
                }
            }
        });
    }

    private void sendToReplicas(ShardMetadata shard, SharedRange range) {
        for (AssignedCopy replica : shard.assignedCopies()) {
            String nodeName = replica.nodeName();
            if (!nodeName.equals(peers.getLocalNodeName()) && peers.isReachable(nodeName)) {
                WireWriter payload = new WireWriter(range.range().length + 64);
                range.writeTo(payload.writeShardId(shard.shardId()));
                peers.sendMessage(nodeName, Lane.RECOVERY, MessageTypes.SEALED_RANGE, payload);
            }
        }
    }
}
