package io.seqstore.client.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.seqstore.client.bench.RequestSchedule.ScheduledRequest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestScheduleTest {
    @Test
    void variedBulksKeepTheRateAndTheBurstMultipliesIt() {
        BenchOptions options = new BenchOptions();
        options.documentsPerSecond = 1_000_000;
        options.bulkSizeSigma = 2;
        options.burstFactor = 3;
        RequestSchedule schedule = new RequestSchedule(options, 100, new SplittableRandom(1));
        List<ScheduledRequest> requests = Stream.generate(schedule::takeRequest)
                .takeWhile(request -> request.offsetNanos() < 90e9)
                .toList();

        assertThat(requests.stream().mapToInt(ScheduledRequest::documentCount).summaryStatistics())
                .satisfies(sizes ->
                        assertThat(List.of(sizes.getMin(), sizes.getMax())).containsExactly(1, 25_000));
        assertThat(getRate(requests, 0, 20)).isCloseTo(1e6, withinPercentage(1));
        assertThat(getRate(requests, 20, 30)).isCloseTo(3e6, withinPercentage(1));
        assertThat(getRate(requests, 30, 80)).isCloseTo(1e6, withinPercentage(1));
        assertThat(getRate(requests, 80, 90)).isCloseTo(3e6, withinPercentage(1));
    }

    private static double getRate(List<ScheduledRequest> requests, int startSecond, int endSecond) {
        return requests.stream()
                        .filter(request ->
                                request.offsetNanos() >= startSecond * 1e9 && request.offsetNanos() < endSecond * 1e9)
                        .mapToDouble(ScheduledRequest::documentCount)
                        .sum()
                / (endSecond - startSecond);
    }
}
