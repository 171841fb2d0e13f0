package io.seqstore.rest.http;

import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.StoreException;
import io.seqstore.rest.http.WaitingShare.Grant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that one class of HTTP requests holds. Requests reserve in steps, so together they can fill the budget before
 * any has all that it needs. One at a time may therefore exceed the limit, if it fits beside the requests that are older. A reserve
 * above the limit serves the tenants that hold little, so that a flood of others does not refuse them. Requests that
 * wait for outages count against the others only up to their {@link WaitingShare}. Thread-safe.
 */
public final class MemoryBudget {
    /** One owner's part of the reserve. It can name any number of indices, so the reserve has two such parts. */
    private static final int RESERVE_DIVISOR = 8;

    /** A tenant may use the reserve while all its requests together hold at most this part of the limit. */
    private static final int SMALL_TENANT_DIVISOR = 32;

    /** The status 429 of a reservation that does not fit now. The reservation has had no effect. */
    static final class ShortageException extends StoreException {
        private static final long serialVersionUID = 1;

        private ShortageException(StoreException overload) {
            super(overload.getStatus(), overload.getType(), overload.getReason());
        }
    }

    private final String settingName;
    private final long limitBytes;

    /** Oldest first. A refused request that does not wait becomes the youngest, since it is about to release its memory. */
    private final SequencedSet<Reservation> reservations = new LinkedHashSet<>();

    private final Map<String, Long> heldBytesByTenant = new HashMap<>();

    private long reservedBytes;

    /** The part of {@link #reservedBytes} that was granted from the reserve. */
    private long usedReserveBytes;

    private final Map<String, Long> usedReserveBytesByOwner = new HashMap<>();

    private final WaitingShare waitingShare;

    /** The request that took {@link #reservedBytes} past the limit, while it stays there and the request can proceed. */
    private @Nullable Reservation exceedingReservation;

    /** @param settingName the setting of {@code limitBytes}, for error messages */
    public MemoryBudget(String settingName, long limitBytes) {
        this(settingName, limitBytes, System::nanoTime);
    }

    MemoryBudget(String settingName, long limitBytes, LongSupplier clockNanos) {
        this.settingName = settingName;
        this.limitBytes = limitBytes;
        waitingShare = new WaitingShare(limitBytes, clockNanos);
    }

    public synchronized long getReservedBytes() {
        return reservedBytes;
    }

    private ShortageException createShortage() {
        return new ShortageException(StoreException.ofOverload(
                "requests in flight would exceed " + settingName + "=" + limitBytes + "; retry later"));
    }

    private static void addTenantBytes(Map<String, Long> bytesByTenant, @Nullable String tenant, long byteCount) {
        if (tenant != null && byteCount != 0) {
            bytesByTenant.merge(tenant, byteCount, (held, added) -> held + added == 0 ? null : held + added);
        }
    }

    Reservation createReservation() {
        return new Reservation();
    }

    /** The memory of one request. Its caller serializes the calls. */
    final class Reservation {
        private long heldBytes;
        private long overheadBytes;
        private long reserveShareBytes;

        /** Null unless the request may wait for the end of an outage. */
        private WaitingShare.@Nullable Claim claim;

        /** Whether the request is in a step that it repeats after a shortage, which precedes its write. */
        private boolean isInRepeatableStep;

        /** Whether the budget has refused a step that is not repeatable, such as a pipeline, since the last {@link #tryMarkAsWaiting}. */
        private boolean hasLackedMemory;

        private @Nullable String tenant;
        private String owner = "";

        /** Requires that no memory is held. A request without a tenant does not use the reserve. */
        void setTenant(Tenant value) {
            tenant = value.key();
            owner = value.owner();
        }

        MemoryBudget getBudget() {
            return MemoryBudget.this;
        }

        /** @throws StoreException 413 if the request can never fit, or 429 if it does not fit now */
        void reserveBytes(long byteCount) {
            long requiredBytes = heldBytes - overheadBytes + byteCount;
            if (requiredBytes > limitBytes) {
                throw new StoreException(
                        413,
                        "content_too_long_exception",
                        "request needs more than " + settingName + "=" + limitBytes + " bytes of memory");
            }
            acquireBytes(byteCount, requiredBytes);
        }

        /** As {@link #reserveBytes}, for memory that does not count toward the size limit of one request. A negative count releases. */
        void reserveOverhead(long byteCount) {
            if (byteCount > 0) {
                acquireBytes(byteCount, heldBytes - overheadBytes);
            } else {
                chargeBytes(byteCount);
            }
            overheadBytes += byteCount;
        }

        private void acquireBytes(long byteCount, long requiredBytes) {
            synchronized (MemoryBudget.this) {
                Grant grant = claim == null
                        ? Grant.FROM_SHARE
                        : claim.requestGrowth(byteCount, !isInRepeatableStep, mayUseReserve(byteCount));
                if (grant == Grant.REFUSED) {
                    endExemption();
                    throw recordShortage();
                }
                if (grant == Grant.FROM_TURN && exceedingReservation != null && exceedingReservation.claim != null) {
                    // The exemption passes with the turn.
                    exceedingReservation = this;
                }
                long countedBytes = reservedBytes - (claim == null ? waitingShare.getExcessBytes() : 0);
                boolean isAboveLimit = countedBytes + byteCount > limitBytes;
                if (grant == Grant.FROM_RESERVE || (isAboveLimit && mayUseReserve(byteCount))) {
                    addReserveShare(byteCount);
                } else if (isAboveLimit) {
                    if ((heldBytes == 0 && grant != Grant.FROM_TURN) || !mayExceedLimit(requiredBytes)) {
                        if (claim == null) {
                            revokePriority();
                        }
                        throw recordShortage();
                    }
                    exceedingReservation = this;
                }
                chargeBytes(byteCount);
            }
        }

        private ShortageException recordShortage() {
            hasLackedMemory = !isInRepeatableStep;
            return createShortage();
        }

        private boolean mayUseReserve(long byteCount) {
            return tenant != null
                    && heldBytesByTenant.getOrDefault(tenant, 0L) + byteCount <= limitBytes / SMALL_TENANT_DIVISOR
                    && usedReserveBytesByOwner.getOrDefault(owner, 0L) + byteCount <= limitBytes / RESERVE_DIVISOR
                    && usedReserveBytes + byteCount <= 2 * (limitBytes / RESERVE_DIVISOR);
        }

        private void addReserveShare(long byteCount) {
            reserveShareBytes += byteCount;
            usedReserveBytes += byteCount;
            addTenantBytes(usedReserveBytesByOwner, owner, byteCount);
        }

        private boolean mayExceedLimit(long requiredBytes) {
            if (exceedingReservation != null && !equals(exceedingReservation)) {
                return false;
            }
            long olderBytes = 0;
            long olderClaimedBytes = 0;
            for (Reservation other : reservations) {
                if (equals(other)) {
                    break;
                }
                olderBytes += other.claim == null ? other.heldBytes : 0;
                olderClaimedBytes += other.claim == null ? 0 : other.heldBytes;
            }
            // Waiting requests never release memory for one another, so they yield only to those that do not wait.
            olderBytes += claim == null ? Math.min(olderClaimedBytes, waitingShare.getShareBytes()) : 0;
            // The second condition bounds the total if refused requests are slow to release their memory.
            return olderBytes + requiredBytes <= limitBytes && (reservedBytes - heldBytes) / 2 < limitBytes;
        }

        private void revokePriority() {
            if (heldBytes > 0) {
                reservations.addLast(this);
            }
            endExemption();
        }

        private void endExemption() {
            if (equals(exceedingReservation)) {
                exceedingReservation = null;
            }
        }

        /** Never fails. A negative count releases. */
        void chargeBytes(long byteCount) {
            if (byteCount == 0) {
                return;
            }
            synchronized (MemoryBudget.this) {
                heldBytes += byteCount;
                reservedBytes += byteCount;
                addReserveShare(Math.min(0, heldBytes - reserveShareBytes));
                if (claim != null) {
                    claim.setHeldBytes(heldBytes, reserveShareBytes);
                }
                addTenantBytes(heldBytesByTenant, tenant, byteCount);
                if (heldBytes > 0) {
                    reservations.add(this);
                } else {
                    reservations.remove(this);
                    revokePriority();
                }
                if (reservedBytes <= limitBytes) {
                    exceedingReservation = null;
                }
            }
        }

        /** Returns whether the request may keep its memory, now that its shards do not take it. One with a claim always may. */
        boolean tryMarkAsWaiting() {
            synchronized (MemoryBudget.this) {
                // A shortage is no outage: the request proceeds once it gets its turn.
                if (claim != null && hasLackedMemory) {
                    hasLackedMemory = false;
                    return true;
                }
                if (claim == null && waitingShare.canHoldUnclaimedBytes(heldBytes)) {
                    markAsAbleToWait(() -> true);
                    markAsReceived();
                }
                if (claim == null) {
                    return false;
                }
                claim.markAsStalled();
                endExemption();
                return true;
            }
        }

        /** Counts the request toward the {@link WaitingShare}. */
        void markAsAbleToWait(BooleanSupplier isWritable) {
            synchronized (MemoryBudget.this) {
                if (claim == null) {
                    claim = waitingShare.createClaim(requireNonNullElse(tenant, ""), isWritable);
                    claim.setHeldBytes(heldBytes, reserveShareBytes);
                }
            }
        }

        void markAsReceived() {
            if (claim != null) {
                synchronized (MemoryBudget.this) {
                    claim.markAsReceived();
                }
            }
        }

        void setInRepeatableStep(boolean value) {
            isInRepeatableStep = value;
        }

        /** Returns an action that releases whatever is reserved after this call. */
        Runnable createRollback() {
            long initialHeldBytes = heldBytes;
            long initialOverheadBytes = overheadBytes;
            return () -> {
                chargeBytes(initialHeldBytes - heldBytes);
                overheadBytes = initialOverheadBytes;
            };
        }

        void releaseAll() {
            if (claim != null) {
                synchronized (MemoryBudget.this) {
                    claim.releaseAll();
                    claim = null;
                }
            }
            chargeBytes(-heldBytes);
            overheadBytes = 0;
        }

        long getLimitBytes() {
            return limitBytes;
        }
    }
}
