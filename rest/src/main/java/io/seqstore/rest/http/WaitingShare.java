package io.seqstore.rest.http;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the part of a {@link MemoryBudget} that requests take which may wait for the end of an outage. Their claims get half of the
 * limit. A further quarter serves the writable tenants that claim little, so that no outage stops another index. Claims grow, so
 * together they can fill the share before any has all that it needs; one at a time may therefore exceed it. The budget's lock guards
 * all state. See journal/load-3-share-of-held-bulks.md.
 */
final class WaitingShare {
    private final long limitBytes;
    private final long smallTenantBytes;
    private final Map<String, Totals> totalsByTenant = new HashMap<>();
    private final Totals totals = new Totals();

    /** Exempt from the bounds until it stalls or ends. */
    private @Nullable Claim exceedingClaim;

    private static final class Totals {
        long claimedBytes;
        long stalledBytes;

        /** The part of {@link #claimedBytes} whose claims could not grow. */
        long blockedBytes;
    }

    WaitingShare(long limitBytes, long smallTenantBytes) {
        this.limitBytes = limitBytes;
        this.smallTenantBytes = smallTenantBytes;
    }

    /** @param isWritable whether the metadata lets the tenant's index accept writes; it must not block */
    Claim createClaim(String tenant, BooleanSupplier isWritable) {
        return new Claim(tenant, isWritable);
    }

    /** The part of one request. It only grows, until {@link #releaseAll}. */
    final class Claim {
        private final String tenant;
        private final BooleanSupplier isWritable;
        private long claimedBytes;

        /** Whether the request has been refused by its shards, or has waited for them for long. */
        private boolean isStalled;

        private boolean isBlocked;

        private Claim(String tenant, BooleanSupplier isWritable) {
            this.tenant = tenant;
            this.isWritable = isWritable;
        }

        /** Returns whether the claim now covers {@code byteCount}. */
        boolean tryGrowTo(long byteCount) {
            if (byteCount <= claimedBytes) {
                return true;
            }
            boolean isGranted = tryGrantBytes(byteCount - claimedBytes);
            updateState(isGranted ? byteCount : claimedBytes, isStalled, !isGranted);
            return isGranted;
        }

        private boolean tryGrantBytes(long addedBytes) {
            if (totals.claimedBytes == claimedBytes || equals(exceedingClaim)) {
                return true;
            }
            Totals tenantTotals = totalsByTenant.getOrDefault(tenant, new Totals());
            // New claims would otherwise take all released memory before a larger, older one fits.
            if (claimedBytes == 0 && tenantTotals.blockedBytes > 0) {
                return false;
            }
            if (totals.claimedBytes + addedBytes <= limitBytes / 2) {
                return true;
            }
            long extendedLimitBytes = limitBytes / 2 + limitBytes / 4;
            boolean isHealthy = tenantTotals.stalledBytes == 0 && isWritable.getAsBoolean();
            boolean isOnlyClaim = tenantTotals.claimedBytes == claimedBytes;
            if (isHealthy
                    && (isOnlyClaim || tenantTotals.claimedBytes + addedBytes <= smallTenantBytes)
                    && totals.claimedBytes + addedBytes <= extendedLimitBytes) {
                return true;
            }
            boolean mayExceed = claimedBytes > 0 ? isHealthy || totals.stalledBytes == 0 : isHealthy && isOnlyClaim;
            if (mayExceed && exceedingClaim == null && totals.stalledBytes <= extendedLimitBytes) {
                exceedingClaim = this;
                return true;
            }
            return false;
        }

        /** For memory that cannot be refused, because the request has had an effect. */
        void forceGrowthTo(long byteCount) {
            if (byteCount > claimedBytes) {
                updateState(byteCount, isStalled, isBlocked);
            }
        }

        void markAsStalled() {
            updateState(claimedBytes, true, false);
            endExemption();
        }

        void releaseAll() {
            updateState(0, false, false);
            endExemption();
        }

        private void endExemption() {
            if (equals(exceedingClaim)) {
                exceedingClaim = null;
            }
        }

        private void updateState(long newBytes, boolean isNowStalled, boolean isNowBlocked) {
            Totals tenantTotals = totalsByTenant.computeIfAbsent(tenant, _ -> new Totals());
            addToTotals(tenantTotals, -claimedBytes);
            claimedBytes = newBytes;
            isStalled = isNowStalled;
            isBlocked = isNowBlocked;
            addToTotals(tenantTotals, claimedBytes);
            if (tenantTotals.claimedBytes == 0) {
                totalsByTenant.remove(tenant);
            }
        }

        private void addToTotals(Totals tenantTotals, long byteCount) {
            for (Totals sums : new Totals[] {totals, tenantTotals}) {
                sums.claimedBytes += byteCount;
                sums.stalledBytes += isStalled ? byteCount : 0;
                sums.blockedBytes += isBlocked ? byteCount : 0;
            }
        }
    }
}
