package io.seqstore.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairWorkersTest {
    @Test
    void servesWaitingTenantsEqualBytesWhateverTheirNumberOfTasks() {
        StringBuilder order = new StringBuilder();
        CompletableFuture<Boolean> running = new CompletableFuture<>();
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        FairWorkers workers = new FairWorkers("test-", 1);
        workers.execute(() -> {
            running.complete(true);
            start.join();
        });
        running.join();
        for (int count = 0; count < 5; count++) {
            workers.createExecutor("large", 200).execute(() -> order.append('L'));
        }
        for (int count = 0; count < 4; count++) {
            workers.createExecutor("small", 100).execute(() -> order.append('s'));
        }
        CompletableFuture<String> result =
                CompletableFuture.supplyAsync(order::toString, workers.createExecutor("large", 0));

        start.complete(true);

        assertThat(result.join()).isEqualTo("LssLssLLL");
        workers.shutdown();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"create\":{\"_id\":\"1\", \"_index\" : \"a\"}}|a",
                "{\"create\":{}}|''",
                "{\"index\":{\"_index\":\"b|''"
            })
    void findsTheFirstIndexOfABulk(String body, String expectedIndex) {
        assertThat(FairWorkers.findFirstIndex(body)).isEqualTo(expectedIndex);
    }
}
