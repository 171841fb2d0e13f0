package io.seqstore.rest.http;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the part of a {@link MemoryBudget} that requests hold which may wait for the end of an outage. They share half of the limit.
 * Beyond it, only tenants that are not known to refuse writes proceed, each with its oldest request first. Such a request waits for no
 * other tenant here, so it has no guarantee of a hold. The budget's lock guards all state. See journal/fifth-1-deadlock-of-large-bulks.md.
 */
final class WaitingShare {
    private final long shareBytes;
    private final long extendedShareBytes;
    private final long smallTenantBytes;
    private final Map<String, Totals> totalsByTenant = new HashMap<>();
    private final Totals totals = new Totals();

    /**
     * At the end of an outage, shards can still refuse the requests that have waited for it. Those must keep their guarantee of a hold,
     * so only this one may grow beyond the share.
     */
    private @Nullable Claim recoveringClaim;

    private enum State {
        ACTIVE,

        /** It cannot grow before other requests end, which are not stalled as a rule. */
        QUEUED,

        /** It cannot grow while its tenant refuses writes. */
        BLOCKED,

        /** It has been refused by its shards, or has waited for them for long. */
        STALLED
    }

    private static final class Totals {
        /** Those that hold memory, oldest first. Only the totals of a tenant have any. */
        final SequencedSet<Claim> claims = new LinkedHashSet<>();

        final long[] bytesByState = new long[State.values().length];
        long heldBytes;

        /** The part of {@link #heldBytes} whose claims last grew beyond the share. */
        long excessBytes;

        long getBytes(State state) {
            return bytesByState[state.ordinal()];
        }
    }

    WaitingShare(long limitBytes, long smallTenantBytes) {
        shareBytes = limitBytes / 2;
        extendedShareBytes = shareBytes + limitBytes / 4;
        this.smallTenantBytes = smallTenantBytes;
    }

    /** @param isWritable whether the metadata lets the tenant's index accept writes; it must not block */
    Claim createClaim(String tenant, BooleanSupplier isWritable) {
        return new Claim(tenant, isWritable);
    }

    /** For a request that was read without a claim. Its client resends it, so it gets nothing beyond the share. */
    boolean canHoldUnclaimedBytes(long byteCount) {
        return canHoldBytes(byteCount, shareBytes);
    }

    private boolean canHoldBytes(long byteCount, long boundBytes) {
        long stalledBytes = totals.getBytes(State.STALLED);
        return stalledBytes == 0 || stalledBytes + totals.getBytes(State.BLOCKED) + byteCount <= boundBytes;
    }

    /** The memory that one request holds now. */
    final class Claim {
        private final String tenant;
        private final BooleanSupplier isWritable;
        private long heldBytes;
        private State state = State.ACTIVE;
        private boolean isExcess;
        private boolean hasWaitedForOutage;

        private Claim(String tenant, BooleanSupplier isWritable) {
            this.tenant = tenant;
            this.isWritable = isWritable;
        }

        /** Returns whether the request may reserve {@code addedBytes}, which it then reports to {@link #setHeldBytes}. */
        boolean requestGrowth(long addedBytes) {
            boolean isGranted = decideGrowth(addedBytes);
            if (!isGranted) {
                endRecovery();
            }
            return isGranted;
        }

        private boolean decideGrowth(long addedBytes) {
            Totals tenantTotals = totalsByTenant.get(tenant);
            // New requests would otherwise fill the share with bodies that have no memory to be parsed.
            if (heldBytes == 0
                    && tenantTotals != null
                    && tenantTotals.getBytes(State.QUEUED) + tenantTotals.getBytes(State.BLOCKED) > 0) {
                hasWaitedForOutage |= tenantTotals.getBytes(State.BLOCKED) > 0;
                return false;
            }
            if (totals.heldBytes == heldBytes || totals.heldBytes + addedBytes <= shareBytes) {
                updateState(heldBytes, State.ACTIVE, false);
                return true;
            }
            if ((tenantTotals != null && tenantTotals.getBytes(State.STALLED) > 0) || !isWritable.getAsBoolean()) {
                hasWaitedForOutage = true;
                updateState(heldBytes, State.BLOCKED, isExcess);
                return false;
            }
            if (hasWaitedForOutage) {
                if (recoveringClaim == null && (tenantTotals == null || isOldestOfTenant())) {
                    recoveringClaim = this;
                }
                boolean isRecovering = equals(recoveringClaim);
                updateState(heldBytes, isRecovering ? State.ACTIVE : State.QUEUED, isExcess && !isRecovering);
                return isRecovering;
            }
            boolean isGranted = tenantTotals == null || isOldestOfTenant() || isSmallExcess(tenantTotals, addedBytes);
            updateState(heldBytes, isGranted ? State.ACTIVE : State.QUEUED, isGranted || isExcess);
            return isGranted;
        }

        /** Small requests run concurrently, and pass a slow upload of their tenant. */
        private boolean isSmallExcess(Totals tenantTotals, long addedBytes) {
            Claim oldest = tenantTotals.claims.getFirst();
            long otherBytes = tenantTotals.excessBytes - oldest.getExcessBytes() - getExcessBytes();
            return otherBytes + heldBytes + addedBytes <= smallTenantBytes
                    && totals.heldBytes + addedBytes <= extendedShareBytes;
        }

        private long getExcessBytes() {
            return isExcess ? heldBytes : 0;
        }

        boolean isOldestOfTenant() {
            Totals tenantTotals = totalsByTenant.get(tenant);
            return tenantTotals != null && equals(tenantTotals.claims.getFirst());
        }

        void setHeldBytes(long byteCount) {
            updateState(byteCount, state, isExcess);
        }

        void releaseAll() {
            setHeldBytes(0);
            endRecovery();
        }

        private void endRecovery() {
            if (equals(recoveringClaim)) {
                recoveringClaim = null;
            }
        }

        /** Returns whether the request may keep its memory during an outage. It fails only for one that grew beyond the share. */
        boolean tryMarkAsStalled() {
            if (state != State.STALLED && isExcess && !canHoldBytes(heldBytes, extendedShareBytes)) {
                return false;
            }
            updateState(heldBytes, State.STALLED, isExcess);
            return true;
        }

        private void updateState(long newBytes, State newState, boolean isNowExcess) {
            Totals tenantTotals = totalsByTenant.computeIfAbsent(tenant, _ -> new Totals());
            addToTotals(tenantTotals, -heldBytes);
            heldBytes = newBytes;
            state = newState;
            isExcess = isNowExcess;
            addToTotals(tenantTotals, heldBytes);
            if (heldBytes > 0) {
                tenantTotals.claims.add(this);
            } else {
                tenantTotals.claims.remove(this);
            }
            if (tenantTotals.claims.isEmpty()) {
                totalsByTenant.remove(tenant);
            }
        }

        private void addToTotals(Totals tenantTotals, long byteCount) {
            for (Totals sums : new Totals[] {totals, tenantTotals}) {
                sums.heldBytes += byteCount;
                sums.bytesByState[state.ordinal()] += byteCount;
                sums.excessBytes += isExcess ? byteCount : 0;
            }
        }
    }
}
