package io.seqstore.controller.raft;

import io.microraft.RaftEndpoint;
import io.seqstore.common.NodeAddress;
import java.util.Collection;
import java.util.List;

/** A member as MicroRaft knows it. Only the name identifies it, since the configuration can change its endpoint. */
record Voter(NodeAddress address) implements RaftEndpoint {
    static List<RaftEndpoint> toEndpoints(List<NodeAddress> addresses) {
        return addresses.stream().<RaftEndpoint>map(Voter::new).toList();
    }

    static List<NodeAddress> toAddresses(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream().map(endpoint -> ((Voter) endpoint).address).toList();
    }

    @Override
    public String getId() {
        return address.name();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Voter voter && voter.getId().equals(getId());
    }

    @Override
    public int hashCode() {
        return getId().hashCode();
    }
}
