package io.seqstore.transport;

import io.seqstore.common.StoreException;

/** A request got no response. */
public final class TransportException extends StoreException {
    private final boolean possiblyDelivered;

    TransportException(String reason, boolean possiblyDelivered) {
        super(503, "node_not_connected_exception", reason);
        this.possiblyDelivered = possiblyDelivered;
    }

    /** Returns false only if this attempt certainly did not reach the peer. */
    public boolean isPossiblyDelivered() {
        return possiblyDelivered;
    }

    private TransportException(StoreException refusal) {
        super(refusal.getStatus(), refusal.getType(), refusal.getReason());
        possiblyDelivered = false;
    }

    /** Returns {@code cause} as the failure of a request that certainly did not reach the peer. */
    public static TransportException ofUndelivered(StoreException cause) {
        return new TransportException(cause);
    }

    static TransportException ofSaturatedLink() {
        return ofUndelivered(ofOverload("the network between the nodes is saturated; retry later"));
    }
}
