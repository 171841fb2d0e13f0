package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.port.CopyListener;
import io.seqstore.replication.port.CopyListener.CloseReason;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.CopyStore;
import io.seqstore.storage.StoredCopy;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The open copies of this node, for everything that reads their history. Thread-safe. */
public final class LocalCopies {
    private final String nodeName;
    private final ShardLoops loops;
    private final Map<ShardId, LocalCopy> copies = new ConcurrentHashMap<>();
    private final List<LocalCopyListener> listeners = new CopyOnWriteArrayList<>();

    LocalCopies(String nodeName, ShardLoops loops) {
        this.nodeName = nodeName;
        this.loops = loops;
    }

    /** Adds a listener. One that is added before the node joins the cluster sees every copy open. */
    public void addListener(LocalCopyListener listener) {
        listeners.add(listener);
    }

    public @Nullable LocalCopy findCopy(ShardId shardId) {
        return copies.get(shardId);
    }

    /** Throws a status 503 error unless the copy is open. It may be out of sync. */
    public LocalCopy getCopy(ShardId shardId) {
        LocalCopy copy = copies.get(shardId);
        if (copy == null) {
            throw StoreException.ofUnavailableShard("node [" + nodeName + "] has no open copy of shard " + shardId);
        }
        return copy;
    }

    public Collection<ShardId> getShardIds() {
        return Collections.unmodifiableSet(copies.keySet());
    }

    public Collection<LocalCopy> getCopies() {
        return Collections.unmodifiableCollection(copies.values());
    }

    /**
     * Returns the highest sequence number acknowledged before this call, once the local copy's history covers it. Fails
     * with status 503 if the copy is absent or out of sync. The future completes on the shard's thread.
     */
    public CompletableFuture<Long> passReadBarrier(ShardId shardId) {
        return loops.getLoop(shardId).callHost((host, callback) -> host.passReadBarrier(shardId, callback));
    }

    /** Runs {@code reader} on the shard's thread, with the current status and metadata. Fails with status 503 without a copy. */
    public <T> CompletableFuture<T> inspectCopy(ShardId shardId, BiFunction<CopyStatus, ShardMetadata, T> reader) {
        ShardLoop loop = loops.getLoop(shardId);
        return loop.callHost((host, callback) -> {
            CopyStatus status = host.getStatus(shardId);
            ShardMetadata shard = loop.getMetadata().findShard(shardId);
            if (status == null || shard == null) {
                throw StoreException.ofUnavailableShard("node [" + nodeName + "] has no copy of shard " + shardId);
            }
            callback.onSuccess(reader.apply(status, shard));
        });
    }

    /** Returns the replication state of every local copy, failed ones included. */
    public CompletableFuture<List<CopyStatus>> getStatuses() {
        return collectStatuses(ShardHost::getStatuses);
    }

    /** As {@link #getStatuses()}, for the local copies among {@code shardIds}. */
    public CompletableFuture<List<CopyStatus>> getStatuses(Collection<ShardId> shardIds) {
        return collectStatuses(host ->
                shardIds.stream().map(host::getStatus).filter(Objects::nonNull).toList());
    }

    private CompletableFuture<List<CopyStatus>> collectStatuses(Function<ShardHost, List<CopyStatus>> reader) {
        return Futures.collectResults(
                        loops.getLoops(),
                        loop -> loop.<List<CopyStatus>>callHost(
                                (host, callback) -> callback.onSuccess(reader.apply(host))))
                .thenApply(statuses -> statuses.stream().flatMap(List::stream).toList());
    }

    /** Returns the port through which the shard hosts maintain this registry. */
    CopyListener createCopyListener() {
        return new CopyListener() {
            @Override
            public void onCopyOpened(ShardId shardId, CopyStore store, long globalCheckpoint) {
                LocalCopy copy = new LocalCopy(shardId, (StoredCopy) store);
                copies.put(shardId, copy);
                listeners.forEach(listener -> listener.onCopyOpened(copy));
            }

            @Override
            public void onCopyClosed(ShardId shardId, CloseReason reason) {
                copies.remove(shardId);
                listeners.forEach(listener -> listener.onCopyClosed(shardId, reason));
                // One pass can close thousands of copies, and each can wait for a file operation of its index.
                loops.getLoop(shardId).recordProgress();
            }

            @Override
            public void onBatchArrived(ShardId shardId) {
                for (LocalCopyListener listener : listeners) {
                    listener.onBatchArrived(shardId);
                }
            }

            @Override
            public void onGlobalCheckpointAdvanced(ShardId shardId, long globalCheckpoint) {
                for (LocalCopyListener listener : listeners) {
                    listener.onGlobalCheckpointAdvanced(shardId, globalCheckpoint);
                }
            }
        };
    }
}
