package io.seqstore.rest.http;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the part of a {@link MemoryBudget} that requests hold which may wait for the end of an outage. Such a request can stop at any
 * size, and is never refused, so only its growth is controlled. All of them share three quarters of the limit, one tenant gets half,
 * and those that are known to refuse writes get only the first half. Beyond that, one request at a time has the turn to grow.
 *
 * <p>The turn passes on when its holder stops or is slow. A request gets it only while the others hold at most {@link #maxOtherBytes}. That stays
 * true for the last holder, so some request can always finish. The budget's lock guards all state. See journal/eighth-1-deadlock-after-an-outage.md.
 */
final class WaitingShare {
    /** The holder can wait for its client or for a shard. Each expiry lets one more request past the share. */
    private static final Duration TURN_DURATION = Duration.ofSeconds(1);

    private final LongSupplier clockNanos;
    private final long halfBytes;
    private final long shareBytes;

    /** Exceeds what the largest request holds, so that it alone stops no other. */
    private final long maxOtherBytes;

    private final Map<String, Totals> totalsByTenant = new HashMap<>();
    private final Totals totals = new Totals();
    private final SortedSet<Claim> queue = new TreeSet<>(Comparator.comparingLong(claim -> claim.queueSequence));
    private long nextSequence;
    private @Nullable Claim turnHolder;
    private long turnStartNanos;

    /** The last request of each tenant that got the turn, until it stops. No other upload takes that tenant beyond its half. */
    private final Map<String, Claim> turnTakersByTenant = new HashMap<>();

    /** The metadata only suggests that a request will wait. While none does, this one grows up to the limit, so that they do not wait for each other. */
    private @Nullable Claim probe;

    enum Grant {
        REFUSED,
        FROM_SHARE,
        FROM_RESERVE,
        FROM_TURN
    }

    private enum State {
        ACTIVE,

        /** It waits for the turn. */
        QUEUED,

        /** It cannot grow while its tenant refuses writes. */
        BLOCKED,

        /** It has been refused by its shards, or has waited for them for long. */
        STALLED
    }

    private static final class Totals {
        final long[] bytesByState = new long[State.values().length];
        long heldBytes;

        /** The part of {@link #heldBytes} that is not from the budget's reserve, which has its own bound. */
        long regularBytes;

        long getBytes(State state) {
            return bytesByState[state.ordinal()];
        }
    }

    WaitingShare(long limitBytes, LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        halfBytes = limitBytes / 2;
        shareBytes = halfBytes + limitBytes / 4;
        maxOtherBytes = limitBytes + halfBytes;
    }

    /** @param isWritable whether the metadata lets the tenant's index accept writes; it must not block */
    Claim createClaim(String tenant, BooleanSupplier isWritable) {
        return new Claim(tenant, isWritable);
    }

    /** For a request that was read without a claim. Its client resends it, so it gets nothing beyond the first half. */
    boolean canHoldUnclaimedBytes(long byteCount) {
        long stalledBytes = totals.getBytes(State.STALLED);
        return stalledBytes == 0 || stalledBytes + totals.getBytes(State.BLOCKED) + byteCount <= halfBytes;
    }

    /** Returns the memory beyond the share. It must not count against other requests, since it can stay for a whole outage. */
    long getExcessBytes() {
        return Math.max(0, totals.heldBytes - shareBytes);
    }

    long getShareBytes() {
        return shareBytes;
    }

    private boolean isTurnAvailable() {
        return turnHolder == null || clockNanos.getAsLong() - turnStartNanos >= TURN_DURATION.toNanos();
    }

    /** The memory that one request holds now. */
    final class Claim {
        private final String tenant;
        private final BooleanSupplier isWritable;
        private final long creationSequence = nextSequence++;

        /** When it first queued. A repeated step leaves the queue for a moment, and must keep its position. */
        private long queueSequence = -1;

        private long heldBytes;
        private long regularBytes;
        private State state = State.ACTIVE;
        private boolean isReceived;

        private Claim(String tenant, BooleanSupplier isWritable) {
            this.tenant = tenant;
            this.isWritable = isWritable;
        }

        /**
         * Decides whether the request may reserve {@code addedBytes}, which it then reports to {@link #setHeldBytes}.
         *
         * @param isParsed whether the request can itself be stalled, so that it must not wait for the stalled ones of its tenant
         */
        Grant requestGrowth(long addedBytes, boolean isParsed, boolean mayUseReserve) {
            Totals tenantTotals = totalsByTenant.getOrDefault(tenant, new Totals());
            // New requests would otherwise fill the share with bodies that have no memory to be parsed.
            if (heldBytes == 0
                    && !hasTurn()
                    && !equals(probe)
                    && tenantTotals.getBytes(State.QUEUED) + tenantTotals.getBytes(State.BLOCKED) > 0) {
                setState(State.BLOCKED);
                return Grant.REFUSED;
            }
            if (totals.heldBytes + addedBytes > halfBytes
                    && ((!isParsed && tenantTotals.getBytes(State.STALLED) > 0) || !isWritable.getAsBoolean())
                    && !(tryBecomeProbe() && totals.heldBytes + addedBytes <= 2 * halfBytes)
                    && totals.heldBytes > heldBytes) {
                setState(State.BLOCKED);
                return Grant.REFUSED;
            }
            Grant grant;
            if (hasTurn()) {
                grant = Grant.FROM_TURN;
            } else if (totals.heldBytes + addedBytes <= shareBytes
                    && tenantTotals.heldBytes + addedBytes <= halfBytes) {
                grant = Grant.FROM_SHARE;
            } else if (mayUseReserve) {
                grant = Grant.FROM_RESERVE;
            } else if (isTurnAvailable() && isEligibleForTurn() && !hasPredecessor()) {
                turnHolder = this;
                turnTakersByTenant.put(tenant, this);
                turnStartNanos = clockNanos.getAsLong();
                grant = Grant.FROM_TURN;
            } else {
                grant = Grant.REFUSED;
            }
            setState(grant == Grant.REFUSED ? State.QUEUED : State.ACTIVE);
            return grant;
        }

        private boolean tryBecomeProbe() {
            if (probe == null
                    && (heldBytes > 0 || totals.heldBytes == 0)
                    && totals.getBytes(State.STALLED) == 0
                    && totals.heldBytes <= shareBytes) {
                probe = this;
            }
            return equals(probe);
        }

        private boolean hasTurn() {
            return equals(turnHolder);
        }

        private boolean isEligibleForTurn() {
            Totals tenantTotals = totalsByTenant.get(tenant);
            return totals.regularBytes - regularBytes <= maxOtherBytes
                    && (isReceived
                            || tenantTotals == null
                            || tenantTotals.heldBytes < halfBytes
                            || equals(turnTakersByTenant.getOrDefault(tenant, this)));
        }

        /** Requests poll, so a strict order would leave the turn unused. Only one that queued before this one arrived goes first. */
        private boolean hasPredecessor() {
            return queue.stream()
                    .takeWhile(other -> other.queueSequence < creationSequence)
                    .anyMatch(Claim::isEligibleForTurn);
        }

        void setHeldBytes(long byteCount, long reserveBytes) {
            addToTotals(-1);
            heldBytes = byteCount;
            regularBytes = byteCount - reserveBytes;
            addToTotals(1);
        }

        void releaseAll() {
            markAsStalled();
            setHeldBytes(0, 0);
            probe = equals(probe) ? null : probe;
        }

        /** From now on, its client cannot delay the request. */
        void markAsReceived() {
            isReceived = true;
        }

        void markAsStalled() {
            setState(State.STALLED);
        }

        private void setState(State newState) {
            if (newState == state) {
                return;
            }
            if (state == State.QUEUED) {
                queue.remove(this);
            }
            addToTotals(-1);
            state = newState;
            addToTotals(1);
            if (state == State.QUEUED) {
                queueSequence = queueSequence < 0 ? nextSequence++ : queueSequence;
                queue.add(this);
            }
            if (state != State.ACTIVE && hasTurn()) {
                turnHolder = null;
            }
            if (state == State.BLOCKED || state == State.STALLED) {
                turnTakersByTenant.remove(tenant, this);
            }
        }

        private void addToTotals(int sign) {
            Totals tenantTotals = totalsByTenant.computeIfAbsent(tenant, _ -> new Totals());
            for (Totals sums : new Totals[] {totals, tenantTotals}) {
                sums.heldBytes += sign * heldBytes;
                sums.regularBytes += sign * regularBytes;
                sums.bytesByState[state.ordinal()] += sign * heldBytes;
            }
            if (tenantTotals.heldBytes == 0) {
                totalsByTenant.remove(tenant);
            }
        }
    }
}
