package io.seqstore.controller.protocol;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The voting controllers, as their leader knows them.
 *
 * @param inactiveVoters the names of the voters that take no part in Raft now, although their nodes may be live
 */
public record ControllerMembership(String leaderName, List<NodeAddress> voters, List<String> inactiveVoters) {
    public static ControllerMembership readFrom(WireReader reader) {
        return new ControllerMembership(
                reader.readString(),
                readVoters(reader),
                reader.hasRemaining() ? reader.readList(WireReader::readString) : List.of());
    }

    /** Returns the names of the voters that count toward a quorum. */
    public List<String> listActiveVoters(ClusterMetadata metadata) {
        return voters.stream()
                .map(NodeAddress::name)
                .filter(name -> !inactiveVoters.contains(name)
                        && metadata.findNode(name) != null
                        && metadata.getNode(name).isLive())
                .toList();
    }

    /** Encodes a request that adds and removes a voter. With two null arguments it only reads the membership. */
    public static WireWriter encodeChange(@Nullable NodeAddress added, @Nullable String removedName) {
        return new WireWriter()
                .writeOptionalString(added == null ? null : added.toString())
                .writeOptionalString(removedName);
    }

    public static List<NodeAddress> readVoters(WireReader reader) {
        return reader.readList(input -> NodeAddress.parse(input.readString()));
    }

    public static WireWriter writeVoters(WireWriter writer, List<NodeAddress> voters) {
        return writer.writeCollection(voters, (voter, output) -> output.writeString(voter.toString()));
    }

    public WireWriter encode() {
        return writeVoters(new WireWriter().writeString(leaderName), voters)
                .writeCollection(inactiveVoters, (name, output) -> output.writeString(name));
    }
}
