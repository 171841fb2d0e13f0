package io.seqstore.controller.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/** The Ratis plug-in class that supplies a {@link TransportRpc}. Ratis instantiates it by name. */
public final class TransportRpcType implements RpcType {
    static final String PARAMETER_KEY = "seqstore.rpc";

    @Override
    public String name() {
        return TransportRpcType.class.getName();
    }

    @Override
    public ServerFactory newFactory(Parameters parameters) {
        return new ServerFactory() {
            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return parameters.get(PARAMETER_KEY, TransportRpc.class);
            }

            @Override
            public RpcType getRpcType() {
                return TransportRpcType.this;
            }
        };
    }
}
