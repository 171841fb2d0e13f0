package io.seqstore.node.fields;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Asks the primaries of an index for the undecided fields that they have not indexed under a type. Thread-safe. */
final class ShardScans {
    private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(1);

    /** A shard whose search index was lost parses its whole history. */
    private static final Duration UPGRADE_TIMEOUT = Duration.ofMinutes(1);

    /** The shards together can have recorded far more fields than their index keeps. */
    private static final int MAX_CONCURRENT_UPGRADE_REQUESTS = 4;

    private final Peers peers;

    ShardScans(Peers peers, FieldTypeService.LocalScanner scanner) {
        this.peers = peers;
        registerHandler(MessageTypes.SCAN_FIELDS, scanner::scanFields);
        registerHandler(MessageTypes.READ_RECORDED_FIELDS, scanner::readRecordedFields);
    }

    /** Omits the shards that do not answer in time, so that no shard can keep the others from being searched. Blocks. */
    List<FieldProposal> collectProposals(ClusterMetadata metadata, IndexMetadata index) {
        return concatenateLists(Futures.collectSuccesses(
                metadata.getShards(index), shard -> sendRequest(shard, MessageTypes.SCAN_FIELDS, SCAN_TIMEOUT)));
    }

    /** Returns the fields of release 0.1.0 that the index keeps, in shard order, and fails unless every shard answers. Blocks. */
    List<FieldProposal> collectRecordedFields(ClusterMetadata metadata, IndexMetadata index) {
        // The caller retries while a shard is down, which must not load the other shards.
        requireAllPrimaries(metadata, index);
        DynamicFieldsBuilder fields = new DynamicFieldsBuilder(MappedFieldsReader.getCatalog(metadata, index));
        metadata.getShards(index).stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_UPGRADE_REQUESTS,
                        shard -> sendRequest(shard, MessageTypes.READ_RECORDED_FIELDS, UPGRADE_TIMEOUT)
                                .join()))
                .flatMap(Collection::stream)
                .forEachOrdered(recorded -> fields.addRecordedField(recorded.field()));
        return fields.getProposals();
    }

    /** Throws status 503 if {@link #collectRecordedFields} cannot succeed. */
    static void requireAllPrimaries(ClusterMetadata metadata, IndexMetadata index) {
        for (ShardMetadata shard : metadata.getShards(index)) {
            if (!metadata.hasStartedPrimary(shard)) {
                throw StoreException.ofUnavailableShard("index [" + index.name()
                        + "] takes its field types from all shards of release 0.1.0, and shard "
                        + shard.shardId().shardNumber() + " has no started primary");
            }
        }
    }

    private static List<FieldProposal> concatenateLists(CompletableFuture<List<List<FieldProposal>>> lists) {
        return lists.join().stream().flatMap(Collection::stream).toList();
    }

    private CompletableFuture<List<FieldProposal>> sendRequest(ShardMetadata shard, int messageType, Duration timeout) {
        if (!peers.getMetadata().hasStartedPrimary(shard)) {
            return CompletableFuture.failedFuture(
                    StoreException.ofUnavailableShard("shard " + shard.shardId() + " has no started primary"));
        }
        return peers.sendRequest(
                        Objects.requireNonNull(shard.primaryNode()),
                        Lane.SEARCH,
                        messageType,
                        new WireWriter().writeShardId(shard.shardId()),
                        timeout)
                .thenApplyAsync(reader -> reader.readList(FieldProposal::readFrom), Thread::startVirtualThread);
    }

    /** The indexing threads may all be waiting for the decision, so a scan has its own thread. */
    private void registerHandler(int messageType, Function<ShardId, List<FieldProposal>> scan) {
        peers.registerHandler(
                messageType,
                (WireReader request) -> CompletableFuture.supplyAsync(
                        () -> new WireWriter()
                                .writeCollection(scan.apply(request.readShardId()), FieldProposal::writeTo),
                        Thread::startVirtualThread));
    }
}
