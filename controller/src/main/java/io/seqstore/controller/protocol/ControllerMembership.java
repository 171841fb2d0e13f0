package io.seqstore.controller.protocol;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;

/** The voting controllers, as their leader knows them. */
public record ControllerMembership(String leaderName, List<NodeAddress> voters) {
    public static ControllerMembership readFrom(WireReader reader) {
        return new ControllerMembership(reader.readString(), readVoters(reader));
    }

    public static List<NodeAddress> readVoters(WireReader reader) {
        return reader.readList(input -> NodeAddress.parse(input.readString()));
    }

    public static WireWriter writeVoters(WireWriter writer, List<NodeAddress> voters) {
        return writer.writeCollection(voters, (voter, output) -> output.writeString(voter.toString()));
    }

    public WireWriter encode() {
        return writeVoters(new WireWriter().writeString(leaderName), voters);
    }
}
