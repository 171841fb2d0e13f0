package io.seqstore.controller.client;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.Messenger;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** Returns the most votes that one of {@code voters} could get from them. One that does not answer is no candidate. */
    public CompletableFuture<Integer> countMaxVotes(List<NodeAddress> voters) {
        return countVotes(voters)
                .reduce(CompletableFuture.completedFuture(0), (left, right) -> left.thenCombine(right, Math::max));
    }

    /** Returns whether each of {@code nodes}, which need no vote, can connect to all others. */
    public CompletableFuture<Boolean> areAllLinked(List<NodeAddress> nodes) {
        return countVotes(nodes)
                .reduce(
                        CompletableFuture.completedFuture(nodes.size()),
                        (left, right) -> left.thenCombine(right, Math::min))
                .thenApply(count -> count == nodes.size());
    }

    private Stream<CompletableFuture<Integer>> countVotes(List<NodeAddress> voters) {
        return voters.stream()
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
                        .exceptionally(_ -> 0));
    }

    private CompletableFuture<Integer> countReachableNodes(Stream<NodeAddress> addresses) {
        return addresses
                .map(address -> messenger
                        .request(address, MessageTypes.PING, new WireWriter(0), PING_TIMEOUT)
                        .handle((_, failure) -> failure == null ? 1 : 0))
                .reduce(CompletableFuture.completedFuture(0), (left, right) -> left.thenCombine(right, Integer::sum));
    }
}
