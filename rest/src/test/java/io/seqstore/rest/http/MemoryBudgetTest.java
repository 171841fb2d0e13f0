package io.seqstore.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget budget = new MemoryBudget("http.max_in_flight_bytes", 100);

    @Test
    void letsExactlyOneOfTheRequestsThatFillTheBudgetFinish() {
        for (int firstIndex = 0; firstIndex < 5; firstIndex++) {
            List<RequestBody> bodies = new ArrayList<>(
                    Stream.generate(() -> startRequest(20)).limit(5).toList());
            Collections.rotate(bodies, firstIndex);
            List<RequestBody> admitted = new ArrayList<>(bodies);
            for (int step = 0; step < 8; step++) {
                admitted.removeIf(body -> catchThrowable(() -> body.reserveMemory(10)) != null);
            }
            assertThat(admitted).hasSize(1);
            bodies.forEach(RequestBody::release);
            assertThat(budget.getReservedBytes()).isZero();
        }
    }

    @Test
    void keepsABoundedReserveForTenantsThatHoldLittle() {
        RequestBody flood = startRequest("flood", 100);
        assertThatThrownBy(() -> startRequest("flood", 1)).hasMessageContaining("retry later");

        RequestBody small = startRequest("a", 3);
        assertThatThrownBy(() -> startRequest("a", 1)).hasMessageContaining("retry later");
        List<RequestBody> others = List.of(startRequest("b", 3), startRequest("c", 3), startRequest("d", 3));
        assertThatThrownBy(() -> startRequest("e", 1)).hasMessageContaining("retry later");

        small.release();
        startRequest("a", 3).release();
        others.forEach(RequestBody::release);
        flood.release();
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void oneOwnerLeavesAPartOfTheReserveToTheOthers() {
        startRequest("flood", 100);
        List.of("a", "b", "c", "d").forEach(index -> startRequest("first/" + index, 3));
        assertThatThrownBy(() -> startRequest("first/e", 1)).hasMessageContaining("retry later");

        List.of("a", "b", "c", "d").forEach(index -> startRequest("second/" + index, 3));
        assertThatThrownBy(() -> startRequest("third/a", 1)).hasMessageContaining("retry later");
    }

    @Test
    void takesTheTenantOfABulkFromItsFirstAction() {
        MemoryBudget largeBudget = new MemoryBudget("http.max_in_flight_bytes", 10_000);
        RequestBody flood = new RequestBody(largeBudget, 10_000, 0);
        flood.setTenant("flood", name -> new Tenant(name, ""));
        flood.reserveMemory(10_000);
        Consumer<String> receiveBulk = indexName -> {
            RequestBody body = new RequestBody(largeBudget, 10_000, 0);
            body.setTenant(null, name -> new Tenant(name, ""));
            body.appendChunk(Unpooled.copiedBuffer("{\"create\":{\"_index\":\"" + indexName + "\"}}", UTF_8));
        };

        receiveBulk.accept("small");
        assertThatThrownBy(() -> receiveBulk.accept("flood")).hasMessageContaining("retry later");
    }

    private RequestBody startRequest(String tenant, long byteCount) {
        RequestBody body = new RequestBody(budget, 100, 0);
        body.setTenant(tenant, name -> new Tenant(name, name.contains("/") ? name.split("/", -1)[0] : ""));
        body.reserveMemory(byteCount);
        return body;
    }

    @Test
    void refusesARequestThatDoesNotFitBesideOlderOnes() {
        startRequest(60);
        RequestBody younger = startRequest(30);
        assertThatThrownBy(() -> younger.reserveMemory(20)).hasMessageContaining("retry later");
    }

    @Test
    void admitsNoOtherRequestWhileOneExceedsTheLimit() {
        RequestBody first = startRequest(50);
        RequestBody second = startRequest(40);
        second.reserveOverhead(80);
        assertThatThrownBy(() -> first.reserveOverhead(1)).hasMessageContaining("retry later");
        assertThatThrownBy(() -> startRequest(1)).hasMessageContaining("retry later");
        second.reserveOverhead(-80);
        first.reserveOverhead(50);
        assertThat(budget.getReservedBytes()).isEqualTo(140);
    }

    @Test
    void leavesHalfOfTheLimitToRequestsThatDoNotWait() {
        RequestBody large = startRequest(60);
        RequestBody small = startRequest(20);
        assertThat(large.tryHoldMemory()).isTrue();
        assertThat(small.tryHoldMemory()).isFalse();
        assertThat(large.tryHoldMemory()).isTrue();
        large.release();
        assertThat(small.tryHoldMemory()).isTrue();
        assertThat(startRequest(30).tryHoldMemory()).isTrue();
        assertThat(startRequest(1).tryHoldMemory()).isFalse();
    }

    private RequestBody startRequest(long byteCount) {
        RequestBody body = new RequestBody(budget, 100, 0);
        body.reserveMemory(byteCount);
        return body;
    }
}
