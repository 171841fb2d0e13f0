package io.seqstore.replication.idle;

import io.seqstore.common.ShardId;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.idle.IdleShardChanges.Change;
import io.seqstore.replication.idle.IdleShardChanges.Cursor;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a coordinator knows of the idle shards of all nodes. Thread-safe; a search reads its entries without a lock. */
public final class IdleShardTable {
    /** The replica of one node's log, from one snapshot to the next. Compared by identity. */
    public static final class LogReplica {
        private Cursor cursor = Cursor.NONE;

        private LogReplica() {}
    }

    private record Declaration(LogReplica source, long inSyncVersion, long minMillis, long maxMillis) {}

    /** The state of one shard. It is the same object for as long as the metadata has the shard. */
    public static final class Entry {
        private volatile @Nullable String primaryNode;
        private volatile @Nullable Declaration declaration;

        /** Null unless the shard is archived. Such bounds need no poll, because they never change. */
        private volatile @Nullable TimeBounds archivedBounds;

        private long inSyncVersion = -1;

        private Entry() {}

        public @Nullable String getPrimaryNode() {
            return primaryNode;
        }

        /** A declaration that is ahead of the metadata is valid: its copy was in sync when the search began, or became so later. */
        private void discardObsoleteDeclaration() {
            Declaration current = declaration;
            if (current != null && current.inSyncVersion < inSyncVersion) {
                declaration = null;
            }
        }
    }

    /** The answers that one search has received since it began. */
    public static final class Evidence {
        /** It is read once per shard, and other sets make two virtual calls. */
        private final IdentityHashMap<LogReplica, Boolean> answeredLogs = new IdentityHashMap<>();

        private Evidence(Set<LogReplica> logs) {
            logs.forEach(log -> answeredLogs.put(log, true));
        }

        /** Returns, for each shard, bounds that cover every write that was acknowledged before the search began. */
        public TimeBounds[] getBounds(Entry[] shards) {
            // Each read misses the processor's cache. In short loops, the misses of many shards overlap.
            @Nullable Declaration[] declarations = new Declaration[shards.length];
            @Nullable TimeBounds[] archivedBounds = new TimeBounds[shards.length];
            for (int index = 0; index < shards.length; index++) {
                declarations[index] = shards[index].declaration;
                archivedBounds[index] = shards[index].archivedBounds;
            }
            TimeBounds[] bounds = new TimeBounds[shards.length];
            for (int index = 0; index < shards.length; index++) {
                Declaration declaration = declarations[index];
                bounds[index] = declaration != null && answeredLogs.containsKey(declaration.source)
                        ? new TimeBounds(declaration.minMillis, declaration.maxMillis)
                        : Objects.requireNonNullElse(archivedBounds[index], TimeBounds.ALL);
            }
            return bounds;
        }
    }

    private final Map<ShardId, Entry> entries = new HashMap<>();
    private final Map<String, LogReplica> logsByNode = new HashMap<>();
    private ClusterMetadata metadata = ClusterMetadata.EMPTY;

    /** Must receive every delta, in order. */
    public synchronized void applyMetadata(ClusterMetadata updated, MetadataDelta delta) {
        for (long indexId : delta.deletedIndexIds()) {
            IndexMetadata index = metadata.findIndex(indexId);
            if (index != null) {
                index.getShardIds().forEach(entries::remove);
            }
        }
        delta.deletedNodes().forEach(logsByNode::remove);
        for (ShardMetadata shard : delta.changedShards()) {
            Entry entry = entries.computeIfAbsent(shard.shardId(), _ -> new Entry());
            IndexArchive archive = IndexArchive.findArchive(updated, shard.shardId());
            entry.archivedBounds =
                    archive == null ? null : archive.getShard(shard.shardId()).timeBounds();
            entry.primaryNode = shard.primaryNode();
            entry.inSyncVersion = shard.inSyncVersion();
            entry.discardObsoleteDeclaration();
        }
        metadata = updated;
    }

    /** The metadata must have the shard. */
    public synchronized Entry getEntry(ShardId shardId) {
        return Objects.requireNonNull(entries.get(shardId));
    }

    /** A poll of one node's log. Several may be outstanding, and complete in any order. */
    public record Poll(String nodeName, Cursor cursor) {}

    public synchronized Poll createPoll(String nodeName) {
        LogReplica log = logsByNode.get(nodeName);
        return new Poll(nodeName, log == null ? Cursor.NONE : log.cursor);
    }

    /** Returns the replica, which is now at least as recent as {@code answer}, or null if the answer does not vouch for it. */
    public synchronized @Nullable LogReplica applyAnswer(Poll poll, IdleShardChanges answer) {
        LogReplica log = logsByNode.get(poll.nodeName);
        if (log != null && log.cursor.logId() != answer.end().logId()) {
            log = null;
        }
        if (log != null && log.cursor.position() >= answer.end().position()) {
            return log;
        }
        if (answer.isSnapshot()) {
            // The declarations of the previous replica count for no later search.
            log = new LogReplica();
            logsByNode.put(poll.nodeName, log);
        } else if (log == null || log.cursor.position() < poll.cursor.position()) {
            return null;
        }
        for (Change change : answer.changes()) {
            applyChange(log, change);
        }
        log.cursor = answer.end();
        return log;
    }

    private void applyChange(LogReplica source, Change change) {
        // A node can know a new index first, or a deleted one longer. It revokes the shard when it deletes its copy.
        Entry entry = entries.computeIfAbsent(change.shardId(), _ -> new Entry());
        Declaration previous = entry.declaration;
        TimeBounds bounds = change.bounds();
        if (bounds == null && previous != null && previous.source.equals(source)) {
            entry.declaration = null;
        } else if (bounds != null
                && change.inSyncVersion() >= (previous == null ? entry.inSyncVersion : previous.inSyncVersion)) {
            entry.declaration = new Declaration(source, change.inSyncVersion(), bounds.minMillis(), bounds.maxMillis());
        }
        if (entry.inSyncVersion < 0 && entry.declaration == null) {
            entries.remove(change.shardId());
        }
    }

    /**
     * @param answeredLogs the results of {@link #applyAnswer} for polls that were sent after the search began
     * @param confirmedVersion a metadata version that the controllers confirmed after the search began
     */
    public synchronized Evidence createEvidence(Set<LogReplica> answeredLogs, long confirmedVersion) {
        return new Evidence(metadata.getVersion() >= confirmedVersion ? answeredLogs : Set.of());
    }
}
