package io.seqstore.rest.document;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps the excess writes of a tenant waiting before they are parsed. A tenant has no limit until its writes stay slow while the
 * cluster is loaded. It may then have in flight what it completes in {@link #TARGET_LATENCY_MILLIS}, which by Little's law holds
 * its latency there. Tenants never wait for each other. Thread-safe. See journal/925-admission-by-queue-time.md.
 */
final class AdmissionQueue {
    static final long TARGET_LATENCY_MILLIS = 500;

    /** Keeps the stages of a write busy even if one request is larger than the limit. It always holds for the node as a whole. */
    static final int MIN_CONCURRENT_REQUESTS = 4;

    /** Above this latency a tenant's minimum is one request, because many tenants with a few each can overload a cluster too. */
    static final long MAX_LATENCY_MILLIS = 2 * TARGET_LATENCY_MILLIS;

    /** An older request waits for a failed shard and not for its turn, so it no longer counts. */
    static final long MAX_COUNTED_MILLIS = 5_000;

    private static final long INTERVAL_MILLIS = 500;

    /** The writes that a failover or a pause has stalled complete together, within one interval or two. */
    private static final int MIN_SLOW_INTERVAL_COUNT = 3;

    /** The limit is removed after this long without load, or without a request that had to wait. */
    private static final long LIMIT_HOLD_MILLIS = 5_000;

    private static final double RATE_WINDOW_MILLIS = 2_000;

    private final LongSupplier clockMillis;
    private final BooleanSupplier isClusterLoaded;

    /** Only the tenants with a waiting or running request. */
    private final Map<String, Tenant> tenants = new HashMap<>();

    private int runningCount;

    /** One request, from {@link #submitRequest} to {@link #finishRequest}. */
    static final class Ticket {
        private final Tenant tenant;
        private final long byteCount;
        private final Runnable onAdmission;
        private long startMillis;

        private Ticket(Tenant tenant, long byteCount, Runnable onAdmission) {
            this.tenant = tenant;
            this.byteCount = byteCount;
            this.onAdmission = onAdmission;
        }
    }

    /** @param isClusterLoaded tells overload from a slow network or a fault; it must not block */
    AdmissionQueue(LongSupplier clockMillis, BooleanSupplier isClusterLoaded) {
        this.clockMillis = clockMillis;
        this.isClusterLoaded = isClusterLoaded;
    }

    /** {@code onAdmission} must not block. It runs at most once, inside this call or a later one for the same tenant. */
    Ticket submitRequest(String tenantName, long byteCount, Runnable onAdmission) {
        Ticket ticket;
        synchronized (this) {
            Tenant tenant = tenants.computeIfAbsent(tenantName, Tenant::new);
            ticket = new Ticket(tenant, byteCount, onAdmission);
            tenant.waitingTickets.add(ticket);
            tenant.ticketCount++;
        }
        admitWaitingRequests(ticket);
        return ticket;
    }

    /** Admits what the tenant of {@code ticket} has room for. A waiting request calls this regularly, because limits also end with time. */
    void admitWaitingRequests(Ticket ticket) {
        List<Ticket> admitted;
        synchronized (this) {
            admitted = ticket.tenant.pollAdmittedTickets(clockMillis.getAsLong());
        }
        admitted.forEach(next -> next.onAdmission.run());
    }

    /** Returns false if the request has been admitted. Otherwise it never will be, and must not be finished. */
    synchronized boolean tryWithdrawRequest(Ticket ticket) {
        boolean wasWaiting = ticket.tenant.waitingTickets.remove(ticket);
        if (wasWaiting) {
            releaseTenant(ticket.tenant);
        }
        return wasWaiting;
    }

    /** Call it once for each admitted request. A refusal is no sample of the tenant's latency or rate. */
    void finishRequest(Ticket ticket, boolean isWritten) {
        synchronized (this) {
            ticket.tenant.recordCompletion(ticket, isWritten, clockMillis.getAsLong());
            releaseTenant(ticket.tenant);
            if (ticket.tenant.waitingTickets.isEmpty()) {
                return;
            }
        }
        admitWaitingRequests(ticket);
    }

    private void releaseTenant(Tenant tenant) {
        if (--tenant.ticketCount == 0) {
            tenants.remove(tenant.name);
        }
    }

    private final class Tenant {
        final String name;
        final SequencedSet<Ticket> waitingTickets = new LinkedHashSet<>();

        /** Oldest first. */
        private final SequencedSet<Ticket> runningTickets = new LinkedHashSet<>();

        int ticketCount;
        private long runningBytes;
        private long intervalStartMillis = clockMillis.getAsLong();
        private long intervalBytes;
        private long intervalSlowBytes;
        private long intervalOverdueBytes;
        private int slowIntervalCount;

        /** Whether most bytes of the last interval with a completion took over {@link #MAX_LATENCY_MILLIS}. */
        private boolean isOverdue;

        // Decaying sums, whose ratio is the rate of completions.
        private double completedBytes;
        private double elapsedMillis;

        private long limitEndMillis = Long.MIN_VALUE;

        Tenant(String name) {
            this.name = name;
        }

        List<Ticket> pollAdmittedTickets(long nowMillis) {
            endIntervalIfDue(nowMillis);
            while (!runningTickets.isEmpty()
                    && nowMillis - runningTickets.getFirst().startMillis >= MAX_COUNTED_MILLIS) {
                runningBytes -= runningTickets.removeFirst().byteCount;
                runningCount--;
            }
            List<Ticket> admitted = new ArrayList<>(1);
            while (!waitingTickets.isEmpty() && hasCapacity(nowMillis)) {
                Ticket ticket = waitingTickets.removeFirst();
                ticket.startMillis = nowMillis;
                runningTickets.add(ticket);
                runningBytes += ticket.byteCount;
                runningCount++;
                admitted.add(ticket);
            }
            return admitted;
        }

        void recordCompletion(Ticket ticket, boolean isWritten, long nowMillis) {
            if (runningTickets.remove(ticket)) {
                runningBytes -= ticket.byteCount;
                runningCount--;
            }
            if (isWritten) {
                intervalBytes += ticket.byteCount;
                intervalSlowBytes += nowMillis - ticket.startMillis > TARGET_LATENCY_MILLIS ? ticket.byteCount : 0;
                intervalOverdueBytes += nowMillis - ticket.startMillis > MAX_LATENCY_MILLIS ? ticket.byteCount : 0;
            }
            endIntervalIfDue(nowMillis);
        }

        private boolean hasCapacity(long nowMillis) {
            return nowMillis >= limitEndMillis
                    || runningCount < MIN_CONCURRENT_REQUESTS
                    || runningTickets.size() < (isOverdue ? 1 : MIN_CONCURRENT_REQUESTS)
                    || runningBytes < TARGET_LATENCY_MILLIS * completedBytes / elapsedMillis;
        }

        private void endIntervalIfDue(long nowMillis) {
            long durationMillis = nowMillis - intervalStartMillis;
            if (durationMillis < INTERVAL_MILLIS) {
                return;
            }
            double decay = Math.exp(-durationMillis / RATE_WINDOW_MILLIS);
            completedBytes = decay * completedBytes + intervalBytes;
            elapsedMillis = decay * elapsedMillis + durationMillis;
            if (intervalBytes > 0) {
                slowIntervalCount = 2 * intervalSlowBytes > intervalBytes ? slowIntervalCount + 1 : 0;
                isOverdue = 2 * intervalOverdueBytes > intervalBytes;
            }
            boolean needsLimit = slowIntervalCount >= MIN_SLOW_INTERVAL_COUNT
                    || (nowMillis < limitEndMillis && hasExcess(nowMillis));
            if (needsLimit && isClusterLoaded.getAsBoolean()) {
                limitEndMillis = nowMillis + LIMIT_HOLD_MILLIS;
            }
            intervalStartMillis = nowMillis;
            intervalBytes = 0;
            intervalSlowBytes = 0;
            intervalOverdueBytes = 0;
        }

        private boolean hasExcess(long nowMillis) {
            return waitingTickets.size() > 1 || !hasCapacity(nowMillis);
        }
    }
}
