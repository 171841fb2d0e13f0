package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import java.time.Duration;
import java.util.List;

/**
 * The configuration of one Raft member.
 *
 * @param initialVoters the voters until the log names others. See {@link VoterAddresses} for their endpoints.
 * @param rejoinTimeout how long an unverified directory waits for all other voters; negative for no timeout
 * @param snapshotInterval the most log entries between snapshots
 */
public record RaftSettings(
        NodeAddress localAddress, List<NodeAddress> initialVoters, Duration rejoinTimeout, int snapshotInterval) {
    public static final int DEFAULT_SNAPSHOT_INTERVAL = 1_024;
}
