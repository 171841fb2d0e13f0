package io.seqstore.node.search.scheduling;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which search jobs run. Share keys with work get equal shares of the slots, by start-time fair queuing. Within a
 * share, requests run in order of arrival, but fall back as they consume time. It has no clock or threads. Not thread-safe.
 */
public final class FairQueue {
    /** A job is preempted only by one whose priority is higher by this much, which bounds the rate of switches. */
    public static final long QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The slot time for which a share that was idle precedes the busy ones. */
    static final long IDLE_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A request is ordered as if it had arrived later by this multiple of its slot time. No request starves. */
    private static final int DEMOTION_FACTOR = 10;

    /** Below this slot time the factor is proportionally less, so that in a queue of ordinary searches the oldest go first. */
    private static final long FULL_DEMOTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * Each started job holds a thread and its heap, also while it is preempted. A share may have as many as this limit leaves
     * free, and always one.
     */
    static final int MAX_STARTED_JOBS_PER_SLOT = 32;

    private static final class Share {
        long virtualNanos;
        int jobCount;
        int startedJobCount;

        Share(long virtualNanos) {
            this.virtualNanos = virtualNanos;
        }
    }

    /** The jobs of one request on this node. */
    static final class Request {
        private final String shareKey;
        private final long arrivalNanos;
        private final LongPredicate isActive;
        /** Preempted jobs come first. */
        private final Deque<Job> waitingJobs = new ArrayDeque<>();

        private Share share = new Share(0);
        private long slotNanos;
        private int runningJobCount;
        private long runningSinceNanos;
        private long executionNanos;

        /** @param isActive whether the request is neither cancelled nor expired at a time */
        Request(String shareKey, long arrivalNanos, LongPredicate isActive) {
            this.isActive = isActive;
            this.shareKey = shareKey;
            this.arrivalNanos = arrivalNanos;
        }

        long getSlotNanos() {
            return slotNanos;
        }

        /** Returns for how long at least one job had a slot. */
        long getExecutionNanos(long nowNanos) {
            return executionNanos + (runningJobCount > 0 ? nowNanos - runningSinceNanos : 0);
        }
    }

    /** Returns the part of a request's age that is no queueing: its execution, and the time by which that has moved it back. */
    static long getAccountedNanos(Request request, long nowNanos) {
        return request.getExecutionNanos(nowNanos) + DEMOTION_FACTOR * getDemotingNanos(request);
    }

    /** Work that occupies one slot. */
    static class Job {
        private final Request request;
        private volatile boolean hasSlot;
        private boolean isStarted;

        private long chargedUntilNanos;

        Job(Request request) {
            this.request = request;
        }

        /** Any thread may call this. A started job without a slot has been preempted, and must pause. */
        final boolean hasSlot() {
            return hasSlot;
        }
    }

    private final int slotCount;
    private final IntSupplier startedJobLimit;
    private final Map<String, Share> shares = new HashMap<>();
    private final List<Request> waitingRequests = new ArrayList<>();
    private final List<Job> runningJobs = new ArrayList<>();
    private long virtualClockNanos;
    private int startedJobCount;
    private int suspendedJobCount;

    /** A job that only reports the end of its request, which must not wait. It has an extra slot that no other job can take. */
    private @Nullable Job endingJob;

    FairQueue(int slotCount) {
        this(slotCount, () -> MAX_STARTED_JOBS_PER_SLOT * slotCount);
    }

    /** @param startedJobLimit takes the role of {@link #MAX_STARTED_JOBS_PER_SLOT} for all slots together */
    public FairQueue(int slotCount, IntSupplier startedJobLimit) {
        this.slotCount = slotCount;
        this.startedJobLimit = startedJobLimit;
    }

    void addJob(Job job) {
        Request request = job.request;
        long earliestVirtualNanos = virtualClockNanos - IDLE_CREDIT_NANOS;
        // The key of a wide search is long, so it is not compared for each job.
        Share share = request.share.jobCount > 0
                ? request.share
                : shares.computeIfAbsent(request.shareKey, _ -> new Share(earliestVirtualNanos));
        if (share.jobCount++ == 0) {
            share.virtualNanos = Math.max(share.virtualNanos, earliestVirtualNanos);
        }
        request.share = share;
        if (request.waitingJobs.isEmpty()) {
            waitingRequests.add(request);
        }
        request.waitingJobs.addLast(job);
    }

    /** Lets a started job wait for I/O without a slot, until {@link #resumeJob}. */
    void suspendJob(Job job, long nowNanos) {
        if (job.hasSlot) {
            releaseSlot(job, nowNanos);
        } else {
            removeWaitingJob(job);
        }
        suspendedJobCount++;
    }

    /** Treats a suspended job as preempted. */
    void resumeJob(Job job) {
        suspendedJobCount--;
        addPreemptedJob(job);
    }

    /** Removes a started job, which may have been preempted. */
    void finishJob(Job job, long nowNanos) {
        if (job.equals(endingJob)) {
            endingJob = null;
        }
        if (job.hasSlot) {
            releaseSlot(job, nowNanos);
        } else {
            removeWaitingJob(job);
        }
        Share share = job.request.share;
        share.startedJobCount--;
        startedJobCount--;
        if (--share.jobCount == 0) {
            boolean isQueueIdle = isEmpty();
            shares.values()
                    .removeIf(other -> other.jobCount == 0
                            && (isQueueIdle || other.virtualNanos <= virtualClockNanos - IDLE_CREDIT_NANOS));
        }
    }

    /**
     * Gives a slot to the next job, if necessary that of a running one. Returns null if no job is to start or resume.
     *
     * @param isMemoryScarce if true, the requests of a share finish in order of arrival instead of growing together
     */
    @Nullable
    Job assignSlot(long nowNanos, boolean isMemoryScarce) {
        runningJobs.forEach(job -> chargeJob(job, nowNanos));
        Request next = null;
        long leastVirtualNanos = Long.MAX_VALUE;
        for (Request request : waitingRequests) {
            Job first = request.waitingJobs.getFirst();
            if (endingJob == null && !first.isStarted && !request.isActive.test(nowNanos)) {
                endingJob = acquireSlot(first, nowNanos);
                runningJobs.remove(first);
                return first;
            }
            boolean mayRun = first.isStarted
                    || request.share.startedJobCount < Math.max(1, startedJobLimit.getAsInt() - startedJobCount);
            if (mayRun && (next == null || getLead(request, next, isMemoryScarce) > 0)) {
                next = request;
            }
            leastVirtualNanos = Math.min(leastVirtualNanos, request.share.virtualNanos);
        }
        Job last = null;
        for (Job job : runningJobs) {
            if (last == null || getLead(last.request, job.request, isMemoryScarce) >= 0) {
                last = job;
            }
            leastVirtualNanos = Math.min(leastVirtualNanos, job.request.share.virtualNanos);
        }
        if (leastVirtualNanos != Long.MAX_VALUE) {
            virtualClockNanos = Math.max(virtualClockNanos, leastVirtualNanos);
        }
        if (next == null) {
            return null;
        }
        if (last != null && !hasFreeSlot()) {
            if (getLead(next, last.request, isMemoryScarce) <= QUANTUM_NANOS) {
                return null;
            }
            preemptJob(last, nowNanos);
        }
        return acquireSlot(next.waitingJobs.getFirst(), nowNanos);
    }

    boolean hasFreeSlot() {
        return runningJobs.size() < slotCount;
    }

    boolean isEmpty() {
        return endingJob == null && suspendedJobCount == 0 && runningJobs.isEmpty() && waitingRequests.isEmpty();
    }

    int getWaitingRequestCount() {
        return waitingRequests.size();
    }

    /** Returns by how much slot time {@code first} precedes {@code second}. */
    private static long getLead(Request first, Request second, boolean isMemoryScarce) {
        if (!first.share.equals(second.share)) {
            return second.share.virtualNanos - first.share.virtualNanos;
        }
        long arrivalLeadNanos = second.arrivalNanos - first.arrivalNanos;
        return isMemoryScarce
                ? Long.signum(arrivalLeadNanos) * Long.MAX_VALUE
                : arrivalLeadNanos / DEMOTION_FACTOR + getDemotingNanos(second) - getDemotingNanos(first);
    }

    private static long getDemotingNanos(Request request) {
        return (long) (request.slotNanos * Math.min(1, (double) request.slotNanos / FULL_DEMOTION_NANOS));
    }

    private Job acquireSlot(Job job, long nowNanos) {
        Request request = job.request;
        removeWaitingJob(job);
        if (!job.isStarted) {
            job.isStarted = true;
            request.share.startedJobCount++;
            startedJobCount++;
        }
        if (request.runningJobCount++ == 0) {
            request.runningSinceNanos = nowNanos;
        }
        job.chargedUntilNanos = nowNanos;
        job.hasSlot = true;
        runningJobs.add(job);
        return job;
    }

    private void preemptJob(Job job, long nowNanos) {
        releaseSlot(job, nowNanos);
        addPreemptedJob(job);
    }

    private void addPreemptedJob(Job job) {
        if (job.request.waitingJobs.isEmpty()) {
            waitingRequests.add(job.request);
        }
        job.request.waitingJobs.addFirst(job);
    }

    private void releaseSlot(Job job, long nowNanos) {
        chargeJob(job, nowNanos);
        job.hasSlot = false;
        runningJobs.remove(job);
        Request request = job.request;
        if (--request.runningJobCount == 0) {
            request.executionNanos += nowNanos - request.runningSinceNanos;
        }
    }

    private void removeWaitingJob(Job job) {
        job.request.waitingJobs.remove(job);
        if (job.request.waitingJobs.isEmpty()) {
            waitingRequests.remove(job.request);
        }
    }

    private static void chargeJob(Job job, long nowNanos) {
        long elapsedNanos = nowNanos - job.chargedUntilNanos;
        job.chargedUntilNanos = nowNanos;
        job.request.slotNanos += elapsedNanos;
        job.request.share.virtualNanos += elapsedNanos;
    }
}
