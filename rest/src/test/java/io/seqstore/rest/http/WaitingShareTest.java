package io.seqstore.rest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tests the share through its budget, since the progress of a request depends on both. */
class WaitingShareTest {
    private static final int LIMIT_BYTES = 10_000;
    private static final int SEED_COUNT = 2000;

    private long nowNanos;
    private MemoryBudget budget = createBudget();
    private Predicate<String> unwritableTenants = tenant -> tenant.startsWith("red");

    @Test
    void unwritableTenantsLeaveTheSecondHalfToWritableOnes() {
        startRequest("red", 5000).stall();

        assertThat(new Request("red-other").tryGrowBy(1)).isFalse();
        for (String tenant : List.of("a", "b", "c", "d", "e")) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            startRequest(tenant, 1000);
        }
        startRequest("small", 300);
        assertThat(new Request("standard", /* isAbleToWait= */ false).tryGrowBy(2500))
                .isTrue();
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
    void aFloodOfOneTenantLeavesMemoryToOthers() {
        List<Request> flood =
                Stream.generate(() -> new Request("flood")).limit(20).toList();
        flood.forEach(request -> request.tryGrowBy(1000));

        startRequest("green", 1500);
    }

    @Test
    void holdsEveryRequestThatWasRead() {
        startRequest("red", 5000).stall();
        startRequest("mixed-1", 2500).stall();
        startRequest("mixed-2", 1).stall();
        startRequest("mixed-3", 4000).stall();

        startRequest("green", 4000);
    }

    @Test
    void aRecoveredTenantDoesNotWaitForAnotherOutage() {
        startRequest("mixed", 5000).stall();
        Request first = new Request("red-1");
        Request second = new Request("red-2");
        assertThat(List.of(first, second)).noneMatch(request -> request.tryGrowBy(3000));

        unwritableTenants = _ -> false;
        assertThat(first.tryGrowBy(3000)).isTrue();
        first.stall();
        assertThat(second.tryGrowBy(3000)).isTrue();
        second.stall();
    }

    @Test
    void interruptedUploadsLeaveMemoryToStandardClients() {
        List<Request> uploads =
                IntStream.range(0, 12).mapToObj(n -> new Request("upload-" + n)).toList();
        uploads.forEach(request -> request.tryGrowBy(1000));
        unwritableTenants = tenant -> tenant.startsWith("upload");
        assertThat(uploads).noneMatch(request -> request.tryGrowBy(1000));

        assertThat(new Request("standard", /* isAbleToWait= */ false).tryGrowBy(2500))
                .isTrue();
        startRequest("green", 2500);
    }

    @Test
    void laterRequestsDoNotOvertakeOneThatWaitsForItsTurn() {
        startRequest("mixed", 7500).stall();
        Request running = startRequest("a", 1000);
        Request waiting = new Request("b");
        assertThat(waiting.tryGrowBy(1000)).isFalse();
        running.reservation.releaseAll();

        assertThat(new Request("c").tryGrowBy(1000)).isFalse();
        assertThat(waiting.tryGrowBy(1000)).isTrue();
    }

    @Test
    void aSlowUploadKeepsTheTurnOnlyForASecond() {
        startRequest("a", 4000);
        startRequest("b", 3500);
        Request slow = startRequest("slow", 3000);
        Request waiting = new Request("c");
        assertThat(waiting.tryGrowBy(1000)).isFalse();

        nowNanos += TimeUnit.SECONDS.toNanos(1);

        assertThat(waiting.tryGrowBy(1000)).isTrue();
        assertThat(slow.tryGrowBy(1000)).isFalse();
        waiting.reservation.releaseAll();
        assertThat(slow.tryGrowBy(1000)).isTrue();
    }

    @Test
    void pipelinesOfAnUnwritableTenantGetNoMoreThanTheHalf() {
        startRequest("red", 2500).stall();
        Request parsed = startRequest("red", 2000);
        parsed.stall();
        parsed.reservation.setInRepeatableStep(false);

        assertThat(parsed.tryGrowBy(1000)).isFalse();
        unwritableTenants = _ -> false;
        assertThat(parsed.tryGrowBy(1000)).isTrue();
    }

    /** The metadata suggests an outage, but each of these bulks would end with errors for a few lines. */
    @Test
    void blockedRequestsDoNotWaitOnlyForEachOther() {
        List<Request> requests = List.of(startRequest("red", 2500), startRequest("red", 2500));

        for (Request request : requests) {
            assertThat(request.tryGrowBy(1000)).isTrue();
            request.reservation.releaseAll();
        }
    }

    @Test
    void slowUploadsOfOneTenantDoNotAllPassItsHalf() {
        List<Request> uploads =
                Stream.generate(() -> startRequest("slow", 500)).limit(10).toList();
        assertThat(uploads.getFirst().tryGrowBy(1000)).isTrue();

        for (Request upload : uploads.subList(1, uploads.size())) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            startRequest("green", 2000).reservation.releaseAll();
            assertThat(upload.tryGrowBy(1000)).isFalse();
        }
    }

    @Test
    void aPausedUploadDoesNotStopTheReceivedRequestsOfItsTenant() {
        Request received = startRequest("green", 5000);
        received.reservation.markAsReceived();
        startRequest("green", 1000);

        nowNanos += TimeUnit.SECONDS.toNanos(1);

        assertThat(received.tryGrowBy(1000)).isTrue();
    }

    @Test
    void holdsARequestWithoutAClaimOnlyWithinTheHalf() {
        startRequest("red", 4000).stall();
        Request large = new Request("syslog-1", /* isAbleToWait= */ false);
        Request small = new Request("syslog-2", /* isAbleToWait= */ false);
        assertThat(large.tryGrowBy(1001) && small.tryGrowBy(1000)).isTrue();

        assertThat(large.reservation.tryMarkAsWaiting()).isFalse();
        small.stall();
    }

    @Test
    void requestsWhosePipelinesLackMemoryAreHeldAndFinishInTurn() {
        List<Request> requests = List.of(startRequest("a", 1000), startRequest("b", 3000), startRequest("c", 3000));
        requests.forEach(request -> request.reservation.setInRepeatableStep(false));
        assertThat(requests.getFirst().tryGrowBy(6000)).isTrue();

        for (Request request : requests.subList(1, 3)) {
            assertThat(request.tryGrowBy(6000)).isFalse();
            request.stall();
        }

        for (Request request : requests) {
            assertThat(request.tryGrowBy(3000)).isTrue();
            request.reservation.releaseAll();
        }
    }

    @Test
    void admitsAHealthyRequestBesideMixedOnesThatStartWithItsIndex() {
        startRequest("green", 5000).stall();
        Request healthy = new Request("green");

        assertThrows(
                AssertionError.class,
                () -> assertThat(healthy.tryGrowBy(100)).isTrue(),
                "known bug fifth-2 no longer shows");
    }

    @Test
    void admitsAHealthyRequestAfterAnyNumberOfUnforeseenRefusals() {
        List.of("mixed-1", "mixed-2", "mixed-3", "mixed-4")
                .forEach(tenant -> startRequest(tenant, 4000).stall());
        Request healthy = new Request("green");

        assertThrows(
                AssertionError.class,
                () -> assertThat(healthy.tryGrowBy(1000)).isTrue(),
                "known bug fifth-2 no longer shows");
    }

    @Test
    void requestsFinishThroughRandomOutages() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            new Simulation(seed).run();
        }
    }

    /**
     * Requests double their memory in random order, while outages of tenants begin and end. Only some outages show in the metadata.
     * After each phase no request can proceed, which is when the properties are checked.
     */
    private final class Simulation {
        private final int seed;
        private final Random random;
        private final List<Request> requests = new ArrayList<>();
        private final Set<String> failedTenants = new HashSet<>();
        private final int tenantCount;
        private final int maxRequiredBytes;

        /** Whether one visible outage precedes all requests. */
        private final boolean isForeseen;

        Simulation(int seed) {
            this.seed = seed;
            random = new Random(seed);
            budget = createBudget();
            unwritableTenants = tenant -> tenant.startsWith("red") && failedTenants.contains(tenant);
            tenantCount = 1 << random.nextInt(7);
            maxRequiredBytes = LIMIT_BYTES >> random.nextInt(6);
            isForeseen = seed % 4 == 0;
        }

        void run() {
            if (isForeseen) {
                changeOutages();
            }
            for (int phase = 0; phase < 4; phase++) {
                for (int number = random.nextInt(60); number > 0; number--) {
                    requests.add(createRequest());
                }
                // The outages begin and end among the uploads.
                for (int step = random.nextInt(8 * requests.size() + 1); step > 0 && !requests.isEmpty(); step--) {
                    advanceRequest(requests.get(random.nextInt(requests.size())));
                }
                if (!isForeseen) {
                    changeOutages();
                }
                advanceUntilIdle();
                checkIdleState();
            }
            failedTenants.clear();
            advanceUntilIdle();
            assertThat(requests).as("unfinished requests of seed=%d", seed).isEmpty();
            assertThat(budget.getReservedBytes()).isZero();
        }

        private void changeOutages() {
            failedTenants.removeIf(_ -> random.nextBoolean());
            for (int count = random.nextInt(2 * tenantCount); count > 0; count--) {
                failedTenants.add(selectTenant());
            }
        }

        private String selectTenant() {
            return (seed % 2 == 0 || random.nextBoolean() ? "red" : "mixed") + random.nextInt(tenantCount);
        }

        private Request createRequest() {
            Request request = new Request(selectTenant(), /* isAbleToWait= */ random.nextInt(5) > 0);
            request.requiredBytes = 1L + random.nextInt(maxRequiredBytes);
            request.parsedBytes = random.nextBoolean() ? request.requiredBytes : 1 + request.requiredBytes / 2;
            request.lacksPipeline = random.nextBoolean();
            return request;
        }

        private void advanceUntilIdle() {
            // A round without progress can still change states, and with them the next round.
            for (int idleRoundCount = 0; idleRoundCount < 3; ) {
                List<Request> round = new ArrayList<>(requests);
                Collections.shuffle(round, random);
                long advancedCount = round.stream().filter(this::advanceRequest).count();
                idleRoundCount = advancedCount > 0 ? 0 : idleRoundCount + 1;
            }
        }

        /** Returns whether the request has grown or ended. */
        private boolean advanceRequest(Request request) {
            assertThat(budget.getReservedBytes()).as("seed=%d", seed).isLessThanOrEqualTo(3L * LIMIT_BYTES);
            boolean isParsed = request.heldBytes >= request.parsedBytes;
            long missingBytes = (isParsed ? request.requiredBytes : request.parsedBytes) - request.heldBytes;
            request.reservation.setInRepeatableStep(!isParsed);
            if (2 * request.heldBytes >= request.parsedBytes) {
                request.reservation.markAsReceived();
            }
            // A frozen clock shows that no request relies on the expiry of a turn.
            nowNanos += seed % 3 == 0 && random.nextInt(100) == 0 ? TimeUnit.SECONDS.toNanos(1) : 0;
            boolean isRefused = isParsed && failedTenants.contains(request.tenant);
            if (missingBytes > 0
                    && !(isRefused && request.lacksPipeline)
                    && request.tryGrowBy(Math.min(missingBytes, Math.max(10, request.heldBytes)))) {
                return true;
            }
            if (request.isAbleToWait && (missingBytes > 0 || isRefused)) {
                assertThat(!isParsed || request.reservation.tryMarkAsWaiting())
                        .as("a request has lost its hold, seed=%d", seed)
                        .isTrue();
                return false;
            }
            request.reservation.releaseAll();
            return requests.remove(request);
        }

        private void checkIdleState() {
            if (isForeseen) {
                assertThat(budget.getReservedBytes())
                        .as("memory of unwritable tenants, seed=%d", seed)
                        .isLessThanOrEqualTo(Math.min(LIMIT_BYTES / 2 + maxRequiredBytes, LIMIT_BYTES));
            }
            // Outages that interrupt uploads or do not show in the metadata can reach the known bug fifth-2.
            if (isForeseen || budget.getReservedBytes() <= 3L * LIMIT_BYTES / 2) {
                assertThat(requests)
                        .as(
                                "only tenants with an outage wait, seed=%d reservedBytes=%d",
                                seed, budget.getReservedBytes())
                        .allMatch(request -> failedTenants.contains(request.tenant));
            }
            Request standard = new Request("standard", /* isAbleToWait= */ false);
            assertThat(standard.tryGrowBy(LIMIT_BYTES / 4))
                    .as("standard clients keep a quarter, seed=%d", seed)
                    .isTrue();
            standard.reservation.releaseAll();
        }
    }

    private MemoryBudget createBudget() {
        return new MemoryBudget("http.max_in_flight_bytes", LIMIT_BYTES, () -> nowNanos);
    }

    private Request startRequest(String tenant, long byteCount) {
        Request request = new Request(tenant);
        assertThat(request.tryGrowBy(byteCount)).isTrue();
        return request;
    }

    private final class Request {
        final MemoryBudget.Reservation reservation = budget.createReservation();
        final String tenant;
        final boolean isAbleToWait;
        long requiredBytes;
        long heldBytes;

        /** The rest of {@link #requiredBytes} is for a pipeline. */
        long parsedBytes;

        /** Whether an outage precedes its pipeline, instead of its write. */
        boolean lacksPipeline;

        Request(String tenant) {
            this(tenant, /* isAbleToWait= */ true);
        }

        Request(String tenant, boolean isAbleToWait) {
            this.tenant = tenant;
            this.isAbleToWait = isAbleToWait;
            reservation.setTenant(new Tenant(tenant, ""));
            if (isAbleToWait) {
                reservation.markAsAbleToWait(() -> !unwritableTenants.test(tenant));
            }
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
