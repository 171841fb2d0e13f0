package io.seqstore.controller.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** The Ratis plug-in class that supplies a {@link TransportRpc}. Ratis instantiates it by name. */
public final class TransportRpcType implements RpcType {
    static final String PARAMETER_KEY = "seqstore.rpc";

    @Override
    public String name() {
        return TransportRpcType.class.getName();
    }

    @Override
    public ServerFactory newFactory(Parameters parameters) {
        TransportRpc rpc = parameters.get(PARAMETER_KEY, TransportRpc.class);
        return new ServerFactory() {
            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return rpc;
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
                return rpc.trackAppender(ServerFactory.super.newLogAppender(division, leader, follower));
            }

            @Override
            public RpcType getRpcType() {
                return TransportRpcType.this;
            }
        };
    }
}
