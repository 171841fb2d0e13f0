package io.seqstore.controller.client;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.Messenger;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.transport.TransportException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tests the links between voters, of which the leader knows only its own. Thread-safe. */
public final class VoterLinks {
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

    private final Messenger messenger;

    public VoterLinks(Messenger messenger) {
        this.messenger = messenger;
        messenger.registerHandler(
                MessageTypes.COUNT_REACHABLE_NODES,
                (_, payload) -> countReachableNodes(payload.readList(WireReader::readString).stream()
                                .map(NodeAddress::parse))
                        .thenApply(count -> new WireWriter().writeVarInt(count)));
    }

    /**
     * Returns the most votes that one of {@code voters} could get from them. One that does not answer is no candidate. One that
     * runs release 0.2.0 cannot be asked, and is assumed to reach only the others of that release that answer a ping.
     */
    public CompletableFuture<Integer> countMaxVotes(ClusterMetadata metadata, List<NodeAddress> voters) {
        Predicate<NodeAddress> isUpgraded =
                voter -> FeatureLevels.isSupportedByNode(metadata, voter.name(), Release.FEATURE_LEVEL_0_3_0);
        return voters.stream()
                .filter(isUpgraded)
                .map(voter -> messenger
                        .request(
                                voter,
                                MessageTypes.COUNT_REACHABLE_NODES,
                                new WireWriter()
                                        .writeCollection(
                                                voters.stream()
                                                        .filter(other -> !other.equals(voter))
                                                        .toList(),
                                                (other, writer) -> writer.writeString(other.toString())),
                                PING_TIMEOUT.multipliedBy(2))
                        .thenApply(response -> response.readVarInt() + 1)
                        .exceptionally(failure ->
                                StoreException.from(failure) instanceof TransportException ? 0 : voters.size()))
                .reduce(
                        countReachableNodes(voters.stream().filter(isUpgraded.negate())),
                        (left, right) -> left.thenCombine(right, Math::max));
    }

    private CompletableFuture<Integer> countReachableNodes(Stream<NodeAddress> addresses) {
        return addresses
                .map(address -> messenger
                        .request(address, MessageTypes.PING, new WireWriter(0), PING_TIMEOUT)
                        .handle((_, failure) -> failure == null ? 1 : 0))
                .reduce(CompletableFuture.completedFuture(0), (left, right) -> left.thenCombine(right, Integer::sum));
    }
}
