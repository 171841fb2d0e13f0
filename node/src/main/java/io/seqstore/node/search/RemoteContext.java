package io.seqstore.node.search;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;

/** Names the {@link SearchContext} that a data node holds for a search. */
public record RemoteContext(String nodeName, long contextId) {
    /** If the message is lost, the context expires. */
    void sendRelease(Peers peers) {
        SearchMessage.RELEASE_CONTEXT.sendMessage(peers, nodeName, new WireWriter(Long.BYTES).writeLong(contextId));
    }
}
