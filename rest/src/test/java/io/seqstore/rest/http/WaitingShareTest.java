package io.seqstore.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WaitingShareTest {
    private final WaitingShare share = new WaitingShare(1000, 30);

    @Test
    void unwritableTenantsLeaveTheLastQuarterToWritableOnes() {
        addClaim("red", 500).markAsStalled();

        assertThat(createClaim("red-other").tryGrowTo(1)).isFalse();
        List.of("a", "b", "c", "d", "e").forEach(tenant -> addClaim(tenant, 50));
    }

    @Test
    void aStalledTenantGetsNoMoreThanTheHalf() {
        addClaim("red", 490).markAsStalled();
        addClaim("missing-pipeline", 10).markAsStalled();

        assertThat(createClaim("missing-pipeline").tryGrowTo(1)).isFalse();
    }

    @Test
    void refusesGrowthBeyondTheShareAndGivesReleasedMemoryToItFirst() {
        WaitingShare.Claim stalled = addClaim("red", 400);
        stalled.markAsStalled();
        WaitingShare.Claim compressed = addClaim("red", 10);

        assertThat(compressed.tryGrowTo(300)).isFalse();
        assertThat(createClaim("red").tryGrowTo(10)).isFalse();
        stalled.releaseAll();
        assertThat(compressed.tryGrowTo(300)).isTrue();
        assertThat(createClaim("red").tryGrowTo(10)).isTrue();
    }

    @Test
    void claimsOfWritableTenantsAllFinishBesideAnOutage() {
        addClaim("red", 500).markAsStalled();
        Random random = new Random(1);
        List<WaitingShare.Claim> claims = new ArrayList<>();
        for (int number = 0; number < 25; number++) {
            claims.add(addClaim("green-" + number % 9, 10));
        }

        while (!claims.isEmpty()) {
            List<WaitingShare.Claim> grown = claims.stream()
                    .filter(claim -> claim.tryGrowTo(300 + random.nextInt(100)))
                    .toList();
            assertThat(grown).hasSize(1);
            grown.getFirst().releaseAll();
            claims.removeAll(grown);
        }
    }

    /** The index of a tenant is writable unless its name starts with "red". */
    private WaitingShare.Claim createClaim(String tenant) {
        return share.createClaim(tenant, () -> !tenant.startsWith("red"));
    }

    private WaitingShare.Claim addClaim(String tenant, long byteCount) {
        WaitingShare.Claim claim = createClaim(tenant);
        assertThat(claim.tryGrowTo(byteCount)).isTrue();
        return claim;
    }
}
