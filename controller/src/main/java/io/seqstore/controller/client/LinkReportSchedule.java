package io.seqstore.controller.client;

import java.util.Set;

/** The leader acts on an impaired link once two reports have named it, so a change gets two early reports. Confined to the heartbeat thread. */
public final class LinkReportSchedule {
    /** Longer than a node needs to find a link fast again, so that the second report is new evidence. */
    private static final long INTERVAL_MILLIS = 1_200;

    private Set<String> latestPeers = Set.of();
    private Set<String> previousPeers = Set.of();
    private Set<String> latestUnreachablePeers = Set.of();
    private long nextReportMillis = Long.MIN_VALUE;

    /** Returns whether the caller must send a report. */
    public boolean tryStartReport(Set<String> impairedPeers, Set<String> unreachablePeers, long nowMillis) {
        if (nowMillis < nextReportMillis
                || (impairedPeers.equals(latestPeers)
                        && previousPeers.containsAll(impairedPeers)
                        && unreachablePeers.equals(latestUnreachablePeers))) {
            return false;
        }
        nextReportMillis = nowMillis + INTERVAL_MILLIS;
        previousPeers = latestPeers;
        latestPeers = impairedPeers;
        latestUnreachablePeers = unreachablePeers;
        return true;
    }
}
