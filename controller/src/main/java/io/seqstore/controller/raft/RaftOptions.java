package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The configuration of one controller's Raft server.
 *
 * @param runtimeDirectory holds the {@link ProgressRecord}
 * @param initialVoters the voters until the log names others. Their addresses always override those in the log.
 * @param rejoinTimeout see {@link RejoinGate}; negative for no timeout
 * @param snapshotInterval the number of log entries between snapshots
 */
public record RaftOptions(
        String nodeName,
        Path dataDirectory,
        Path runtimeDirectory,
        List<NodeAddress> initialVoters,
        Duration rejoinTimeout,
        int snapshotInterval) {
    public static final int MAX_ENTRY_BYTES = 24 << 20;
    public static final int DEFAULT_SNAPSHOT_INTERVAL = 2_048;
    static final int RETAINED_SNAPSHOT_COUNT = 2;

    Path getRaftDirectory() {
        return dataDirectory.resolve("controller");
    }

    RaftProperties createProperties(int electionTimeoutMultiplier, boolean truncateCorruptLog) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(getRaftDirectory().toFile()));
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, ofMillis(500L * electionTimeoutMultiplier));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, ofMillis(800L * electionTimeoutMultiplier));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, ofMillis(50));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, ofMillis(initialVoters.size() == 1 ? 60 : 300));
        // The leader reconnects to a follower at this interval, which must be well below the election timeout.
        RaftServerConfigKeys.Rpc.setSleepTime(properties, ofMillis(200));
        RaftServerConfigKeys.setStagingTimeout(properties, ofMillis(8_000));
        // By default, a deposed leader abstains for 10 s and a process that was paused for 60 s closes its server.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, ofMillis(1_000));
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
        RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(properties, true);
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, ofMillis(5_000));
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 1_024));
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 2_048));
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("1MB"));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("1MB"));
        // Each term starts a segment, whose preallocation is fsynced during the failover.
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("64KB"));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, snapshotInterval / 2);
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotInterval);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, RETAINED_SNAPSHOT_COUNT);
        if (truncateCorruptLog) {
            RaftServerConfigKeys.Log.setCorruptionPolicy(
                    properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        }
        return properties;
    }

    private static TimeDuration ofMillis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
