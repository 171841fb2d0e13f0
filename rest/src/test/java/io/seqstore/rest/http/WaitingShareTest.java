package io.seqstore.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Tests the share through its budget, since the progress of a request depends on both. */
class WaitingShareTest {
    private static final int LIMIT_BYTES = 10_000;
    private static final int SEED_COUNT = 200;

    private MemoryBudget budget = new MemoryBudget("http.max_in_flight_bytes", LIMIT_BYTES);
    private boolean hasOutage = true;

    @Test
    void unwritableTenantsLeaveTheSecondHalfToWritableOnes() {
        startRequest("red", 5000).stall();

        assertThat(new Request("red-other").tryGrowBy(1)).isFalse();
        List.of("a", "b", "c", "d", "e").forEach(tenant -> startRequest(tenant, 1000));
    }

    @Test
    void aStalledTenantGetsNoMoreThanTheHalf() {
        startRequest("red", 4900).stall();
        startRequest("missing-pipeline", 100).stall();

        assertThat(new Request("missing-pipeline").tryGrowBy(1)).isFalse();
    }

    @Test
    void refusesGrowthBeyondTheShareAndGivesReleasedMemoryToItFirst() {
        Request stalled = startRequest("red", 4000);
        stalled.stall();
        Request compressed = startRequest("red", 100);

        assertThat(compressed.tryGrowBy(2900)).isFalse();
        assertThat(new Request("red").tryGrowBy(100)).isFalse();
        stalled.reservation.releaseAll();
        assertThat(compressed.tryGrowBy(2900)).isTrue();
        assertThat(new Request("red").tryGrowBy(100)).isTrue();
    }

    @Test
    void oneLargeStalledRequestObstructsNoOtherTenant() {
        startRequest("red", 8000).stall();

        startRequest("green", 1500);
    }

    @Test
    void unfinishedUploadsObstructNoOtherTenantAndNoSmallRequest() {
        startRequest("slow-1", 3000);
        startRequest("slow-2", 3000);

        startRequest("slow-2", 100);
        startRequest("green", 3000);
    }

    @Test
    void holdsRequestsBeyondTheShareUpToThreeQuarters() {
        startRequest("red", 5000).stall();
        startRequest("mixed-1", 2500).stall();

        assertThat(startRequest("mixed-2", 1).reservation.tryMarkAsWaiting()).isFalse();
    }

    @Test
    void requestsThatWaitedForAnOutageKeepTheirHoldAtItsEnd() {
        startRequest("red", 5000).stall();
        Request first = new Request("red-1");
        Request second = new Request("red-2");
        assertThat(List.of(first, second)).noneMatch(request -> request.tryGrowBy(3000));

        hasOutage = false;
        assertThat(first.tryGrowBy(3000)).isTrue();
        first.stall();
        assertThat(second.tryGrowBy(3000)).isFalse();
        startRequest("green", 1000).reservation.releaseAll();
        first.reservation.releaseAll();
        assertThat(second.tryGrowBy(3000)).isTrue();
        second.stall();
    }

    @Test
    void requestsWhosePipelinesLackMemoryAreHeldAndFinishInTurn() {
        List<Request> requests = List.of(startRequest("a", 1000), startRequest("b", 4500), startRequest("c", 4500));
        requests.forEach(request -> request.reservation.setInRepeatableStep(false));
        assertThat(requests.getFirst().tryGrowBy(3000)).isTrue();

        for (Request request : requests.subList(1, 3)) {
            assertThat(request.tryGrowBy(3000)).isFalse();
            request.stall();
        }

        for (Request request : requests) {
            assertThat(request.tryGrowBy(3000)).isTrue();
            request.reservation.releaseAll();
        }
    }

    @Test
    void growingRequestsAllFinish() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            simulateRequests(seed, List.of("green"));
        }
    }

    @Test
    void requestsOfWritableTenantsAllFinishBesideAnOutage() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            simulateRequests(seed, List.of("green", "red"));
            simulateRequests(seed, List.of("green", "red", "mixed"));
        }
    }

    /** Requests double their memory in random order. Those of "red" and "mixed" tenants stall until the others have finished. */
    private void simulateRequests(int seed, List<String> tenantPrefixes) {
        Random random = new Random(seed);
        budget = new MemoryBudget("http.max_in_flight_bytes", LIMIT_BYTES);
        hasOutage = true;
        int tenantCount = 1 + random.nextInt(12);
        int maxRequiredBytes = LIMIT_BYTES >> random.nextInt(5);
        List<Request> requests = new ArrayList<>();
        for (int number = 0; number < 40; number++) {
            Request request = new Request(
                    tenantPrefixes.get(random.nextInt(tenantPrefixes.size())) + random.nextInt(tenantCount));
            request.requiredBytes = 1L + random.nextInt(maxRequiredBytes);
            requests.add(request);
        }
        for (int step = 0; !requests.isEmpty(); step++) {
            if (step == 100_000 || budget.getReservedBytes() > 3L * LIMIT_BYTES) {
                throw new AssertionError(
                        "seed=" + seed + " step=" + step + " reservedBytes=" + budget.getReservedBytes());
            }
            hasOutage &= requests.stream().anyMatch(request -> request.tenant.startsWith("green"));
            Request request = requests.get(random.nextInt(requests.size()));
            long missingBytes = request.requiredBytes - request.heldBytes;
            if (missingBytes > 0) {
                request.tryGrowBy(Math.min(missingBytes, Math.max(10, request.heldBytes)));
            } else if (hasOutage && !request.tenant.startsWith("green") && request.reservation.tryMarkAsWaiting()) {
                request.isStalled = true;
                long stalledBytes = requests.stream()
                        .filter(other -> other.isStalled)
                        .mapToLong(other -> other.heldBytes)
                        .sum();
                if (!tenantPrefixes.contains("mixed")) {
                    assertThat(stalledBytes).isLessThanOrEqualTo(Math.max(LIMIT_BYTES / 2, maxRequiredBytes));
                }
            } else {
                assertThat(hasOutage && request.tenant.startsWith("red"))
                        .as("a request for an unwritable index has lost its hold, seed=%d", seed)
                        .isFalse();
                request.reservation.releaseAll();
                requests.remove(request);
            }
        }
        assertThat(budget.getReservedBytes()).isZero();
    }

    private Request startRequest(String tenant, long byteCount) {
        Request request = new Request(tenant);
        assertThat(request.tryGrowBy(byteCount)).isTrue();
        return request;
    }

    /** During the outage, the metadata shows only the tenants whose names start with "red" as unwritable. */
    private final class Request {
        final MemoryBudget.Reservation reservation = budget.createReservation();
        final String tenant;
        long requiredBytes;
        long heldBytes;
        boolean isStalled;

        Request(String tenant) {
            this.tenant = tenant;
            reservation.setTenant(new Tenant(tenant, ""));
            reservation.markAsAbleToWait(() -> !hasOutage || !tenant.startsWith("red"));
            reservation.setInRepeatableStep(true);
        }

        boolean tryGrowBy(long byteCount) {
            try {
                reservation.reserveBytes(byteCount);
                heldBytes += byteCount;
                return true;
            } catch (MemoryBudget.ShortageException _) {
                return false;
            }
        }

        void stall() {
            assertThat(reservation.tryMarkAsWaiting()).isTrue();
        }
    }
}
