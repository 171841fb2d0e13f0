package io.seqstore.replication.port;

import java.util.concurrent.atomic.AtomicInteger;

/** Divides a node's catch-up budget among those of its hosts that have copies out of sync. Thread-safe. */
public final class CatchUpShares {
    private final AtomicInteger activeCount = new AtomicInteger();
    private final int hostCount;

    public CatchUpShares(int hostCount) {
        this.hostCount = hostCount;
    }

    /** The share of one host, whose thread owns it. */
    public final class Share {
        private boolean active;

        private Share() {}

        public void setActive(boolean newActive) {
            if (newActive != active) {
                active = newActive;
                activeCount.addAndGet(active ? 1 : -1);
            }
        }

        /** An inactive host needs its share only for reconciliation and gap repair. */
        public int computeBytes(int nodeBudgetBytes) {
            return nodeBudgetBytes / (active ? activeCount.get() : hostCount);
        }
    }

    public Share createShare() {
        return new Share();
    }
}
