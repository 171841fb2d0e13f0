package io.seqstore.rest.http;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.node.search.SharedQuota;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that outlive their HTTP request, and their results. They are held only in this node's memory, of which an
 * {@link Authorizer#describeQuotaOwner owner} gets at most as much as stays free. Its oldest results make room for its new tasks. Thread-safe.
 */
public final class BackgroundTasks {
    private static final long MIN_TASK_BYTES = 16 * 1024;
    private static final Duration MAX_KEEP_ALIVE = Duration.ofDays(30);

    private final RunningTasks runningTasks;
    private final long limitBytes = Runtime.getRuntime().maxMemory() / 16;
    private final SharedQuota quota = new SharedQuota(limitBytes, "bytes of results", "the heap");

    /** Oldest first. */
    private final Map<Long, Entry> entries = new LinkedHashMap<>();

    /** One task. Its mutable state is guarded by the enclosing object. */
    public static final class Entry {
        public final RunningTasks.Task task;
        public final long startMillis = FaultPoints.getWallClockMillis();

        /** An error becomes a response, so this never fails. */
        public final CompletableFuture<RestResponse> result = new CompletableFuture<>();

        private final String caller;
        private final String quotaOwner;
        private final long metadataVersion;
        private final EntryConditions credentialVersions;
        private volatile long expirationMillis;
        private volatile long completionMillis;
        private long chargedBytes;
        private boolean isRevoked;
        private boolean isRetained;
        private @Nullable Future<?> expiration;

        private Entry(RunningTasks.Task task, EntryConditions credentialVersions, long metadataVersion) {
            this.credentialVersions = credentialVersions;
            this.metadataVersion = metadataVersion;
            this.task = task;
            Authorizer authorizer = task.request().getAuthorizer();
            caller = authorizer.describeCaller();
            quotaOwner = authorizer.describeQuotaOwner();
            chargedBytes = MIN_TASK_BYTES + authorizer.estimateHeapBytes();
        }

        public boolean isOwnedBy(String currentCaller) {
            return caller.equals(currentCaller);
        }

        /** Returns whether the credential and its roles are unchanged. A name can lose privileges, or pass to a new user. */
        public boolean wasAuthorizedBy(EntryConditions currentVersions) {
            return credentialVersions.equals(currentVersions);
        }

        public List<EntryKey> listCredentialKeys() {
            return List.copyOf(credentialVersions.versions().keySet());
        }

        public long getExpirationMillis() {
            return expirationMillis;
        }

        /** Returns 0 while the task runs. */
        public long getCompletionMillis() {
            return completionMillis;
        }
    }

    BackgroundTasks(RunningTasks runningTasks) {
        this.runningTasks = runningTasks;
    }

    /**
     * Runs {@code handler} on a copy of {@code request}, which a disconnect does not end. The caller must then call {@link #retainTask} or
     * {@link #removeTask}. Throws a status 429 error if the caller's running tasks fill its share.
     */
    public Entry startTask(
            TaskAction action, RestRequest request, ClusterMetadata metadata, RestHandler.Blocking handler) {
        EntryConditions credentialVersions = request.getAuthorizer().createConditions(metadata);
        RestRequest detached = request.createDetachedCopy();
        Entry entry = new Entry(runningTasks.createTask(action, detached), credentialVersions, metadata.getVersion());
        synchronized (this) {
            if (!tryAcquireBytes(entry.quotaOwner, entry.chargedBytes)) {
                detached.getBody().release();
                throw StoreException.ofOverload("too many background tasks are running; retry later");
            }
            entries.put(entry.task.id(), entry);
        }
        var _ = runningTasks
                .runTask(
                        entry.task,
                        _ -> Router.runBlocking(handler, detached)
                                .exceptionally(
                                        failure -> RestResponse.ofError(failure, Protocol.ELASTICSEARCH, detached))
                                .thenApply(response -> completeTask(entry, response)))
                .whenComplete((_, _) -> detached.getBody().release());
        return entry;
    }

    private RestResponse completeTask(Entry entry, RestResponse response) {
        RestResponse result = response;
        synchronized (this) {
            if (entry.isRetained && !tryChargeResult(entry, response)) {
                result = RestResponse.ofError(createSizeError(response), Protocol.ELASTICSEARCH, entry.task.request());
            }
            entry.completionMillis = FaultPoints.getWallClockMillis();
            entry.result.complete(result);
        }
        return result;
    }

    /**
     * Keeps the task, or its result, for {@code keepAlive} from now. A task that expires is cancelled. Throws a status 429 error, and
     * removes the task, if its result does not fit.
     */
    public synchronized void retainTask(Entry entry, Duration keepAlive) {
        if (!entries.containsKey(entry.task.id())) {
            return;
        }
        if (!entry.isRetained && entry.result.isDone() && !tryChargeResult(entry, entry.result.join())) {
            removeTask(entry);
            throw createSizeError(entry.result.join());
        }
        entry.isRetained = true;
        if (entry.expiration != null) {
            entry.expiration.cancel(false);
        }
        long keepAliveMillis = Math.clamp(keepAlive.toMillis(), 0, MAX_KEEP_ALIVE.toMillis());
        entry.expirationMillis = FaultPoints.getWallClockMillis() + keepAliveMillis;
        entry.expiration =
                ForkJoinPool.commonPool().schedule(() -> removeTask(entry), keepAliveMillis, TimeUnit.MILLISECONDS);
    }

    public synchronized @Nullable Entry findTask(long taskId) {
        return entries.get(taskId);
    }

    /** Cancels the task if it still runs. */
    public synchronized void removeTask(Entry entry) {
        if (entries.remove(entry.task.id(), entry)) {
            quota.releaseShare(entry.quotaOwner, entry.chargedBytes);
            entry.isRetained = false;
            if (entry.expiration != null) {
                entry.expiration.cancel(false);
            }
            if (!entry.result.isDone()) {
                entry.task.request().cancel();
            }
        }
    }

    /**
     * Lets any caller take the memory of the tasks whose credential has changed, and cancels those searches, which nobody can fetch. A
     * deletion stops by itself.
     */
    public synchronized void releaseRevokedTasks(ClusterMetadata metadata) {
        for (Entry entry : List.copyOf(entries.values())) {
            entry.isRevoked |= metadata.getVersion() > entry.metadataVersion
                    && !entry.wasAuthorizedBy(EntryConditions.ofVersions(metadata, entry.listCredentialKeys()));
            if (entry.isRevoked && entry.task.action() == TaskAction.SEARCH && !entry.result.isDone()) {
                entry.task.request().cancel();
            }
        }
    }

    private boolean tryChargeResult(Entry entry, RestResponse response) {
        long byteCount = response.body().length;
        if (byteCount > limitBytes / 2 || !tryAcquireBytes(entry.quotaOwner, byteCount)) {
            return false;
        }
        entry.chargedBytes += byteCount;
        return true;
    }

    private boolean tryAcquireBytes(String owner, long byteCount) {
        return quota.tryAcquireShare(owner, byteCount)
                || evictUntilAcquired(owner, byteCount, entry -> entry.isRevoked)
                || evictUntilAcquired(owner, byteCount, entry -> entry.quotaOwner.equals(owner));
    }

    private boolean evictUntilAcquired(String owner, long byteCount, Predicate<Entry> isEvictable) {
        for (Entry entry : List.copyOf(entries.values())) {
            if (isEvictable.test(entry) && entry.isRetained && entry.result.isDone()) {
                removeTask(entry);
                if (quota.tryAcquireShare(owner, byteCount)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static StoreException createSizeError(RestResponse response) {
        return StoreException.ofOverload("the result of " + response.length()
                + " bytes does not fit the memory of background tasks; send a synchronous request");
    }
}
