package io.seqstore.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FairWorkersTest {
    @Test
    void servesWaitingTenantsEqualBytesWhateverTheirNumberOfTasks() {
        StringBuilder order = new StringBuilder();
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        try (FairWorkers workers = new FairWorkers("test-", 1)) {
            workers.execute(() -> "", 0, start::join);
            workers.execute(() -> "", 0, () -> {});
            for (int count = 0; count < 5; count++) {
                workers.execute(() -> "large", 200, () -> order.append('L'));
            }
            for (int count = 0; count < 4; count++) {
                workers.execute(() -> "small", 100, () -> order.append('s'));
            }
            workers.execute(() -> "large", 0, () -> end.complete(true));
            start.complete(true);
            end.join();
        }
        assertThat(order).hasToString("LssLssLLL");
    }
}
