package io.seqstore.node.search.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs searches on all of ten nodes, each with two slots and a {@link FairQueue}, in simulated steps of one millisecond. */
class SearchAdmissionTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int NODE_COUNT = 10;
    private static final int JOBS_PER_REQUEST = 4;

    /** A node serves 25 such requests a second. */
    private static final int JOB_MILLIS = 20;

    private static final int CAPACITY_PER_SECOND = 25;

    private final class Search {
        final long startMillis = nowMillis;
        int remainingJobCount = NODE_COUNT * JOBS_PER_REQUEST;
        long endMillis = -1;
        boolean isRefused;

        void markRefused() {
            endMillis = isRefused ? endMillis : nowMillis;
            isRefused = true;
        }

        long getLatencyMillis() {
            return endMillis - startMillis;
        }
    }

    private static final class Job extends FairQueue.Job {
        final Search search;
        final Runnable completionListener;
        int remainingMillis;

        Job(FairQueue.Request request, Search search, int durationMillis, Runnable completionListener) {
            super(request);
            this.search = search;
            this.remainingMillis = durationMillis;
            this.completionListener = completionListener;
        }
    }

    private record Node(FairQueue queue, SearchAdmission admission, List<Job> startedJobs) {}

    private record QueuedRequest(Search search, FairQueue.Request request) implements SearchAdmission.Request {
        @Override
        public long getQueuedNanos(long nowNanos) {
            return nowNanos - search.startMillis * MILLISECOND - FairQueue.getAccountedNanos(request, nowNanos);
        }

        @Override
        public void cancel(StoreException error) {
            search.markRefused();
        }

        @Override
        public long getSlotNanos() {
            return request.getSlotNanos();
        }
    }

    private final List<Node> nodes = Stream.generate(
                    () -> new Node(new FairQueue(2), new SearchAdmission(0), new ArrayList<>()))
            .limit(NODE_COUNT)
            .toList();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMillis;

    private Search startSearch(String shareKey, int jobMillis) {
        Search search = new Search();
        for (Node node : nodes) {
            FairQueue.Request request =
                    new FairQueue.Request(shareKey, nowMillis * MILLISECOND, _ -> !search.isRefused);
            try {
                SearchAdmission.Permit permit = node.admission.admitRequest(
                        shareKey, new QueuedRequest(search, request), nowMillis * MILLISECOND);
                int[] remainingCount = {JOBS_PER_REQUEST};
                for (int index = 0; index < JOBS_PER_REQUEST; index++) {
                    node.queue.addJob(
                            new Job(request, search, random.nextInt(jobMillis / 2, jobMillis * 3 / 2 + 1), () -> {
                                if (--remainingCount[0] == 0) {
                                    node.admission.releasePermit(permit);
                                }
                            }));
                }
            } catch (StoreException e) {
                assertThat(e.getStatus()).isEqualTo(429);
                search.markRefused();
            }
        }
        return search;
    }

    private void advanceClock(long millis) {
        for (long step = 0; step < millis; step++) {
            nodes.forEach(this::assignSlots);
            nowMillis++;
            for (Node node : nodes) {
                for (Job job : List.copyOf(node.startedJobs)) {
                    if (job.search.isRefused || (job.hasSlot() && --job.remainingMillis == 0)) {
                        finishJob(node, job);
                    }
                }
            }
        }
    }

    private void assignSlots(Node node) {
        while (node.queue.assignSlot(nowMillis * MILLISECOND, false) instanceof Job job) {
            if (job.search.isRefused) {
                finishJob(node, job);
            } else if (!node.startedJobs.contains(job)) {
                node.startedJobs.add(job);
            }
        }
    }

    private void finishJob(Node node, Job job) {
        node.queue.finishJob(job, nowMillis * MILLISECOND);
        node.startedJobs.remove(job);
        job.completionListener.run();
        if (--job.search.remainingJobCount == 0 && !job.search.isRefused) {
            job.search.endMillis = nowMillis;
        }
    }

    private List<Search> offerSearches(int ratePerSecond, int seconds, IntFunction<String> shareKeys) {
        List<Search> searches = new ArrayList<>();
        for (int step = 0; step < seconds * 1000; step++) {
            if (random.nextInt(1000) < ratePerSecond) {
                searches.add(startSearch(shareKeys.apply(searches.size()), JOB_MILLIS));
            }
            advanceClock(1);
        }
        return searches;
    }

    private void awaitSearches(List<Search> searches) {
        while (searches.stream().anyMatch(search -> search.endMillis < 0)) {
            advanceClock(10);
        }
    }

    @ParameterizedTest
    @CsvSource({"2,1", "4,1", "2,24", "4,24", "2,1000"})
    void overloadIsRefusedEarlyAndLeavesTheCapacityToTheAdmittedSearches(int overloadFactor, int shareCount) {
        IntFunction<String> shareKeys = _ -> "index-" + random.nextInt(shareCount);
        offerSearches(overloadFactor * CAPACITY_PER_SECOND, 25, shareKeys);
        List<Search> excess = offerSearches(overloadFactor * CAPACITY_PER_SECOND, 20, shareKeys);
        offerSearches(overloadFactor * CAPACITY_PER_SECOND, 3, shareKeys);
        List<Search> recovery = offerSearches(CAPACITY_PER_SECOND / 2, 5, shareKeys);
        List<Search> normal = offerSearches(CAPACITY_PER_SECOND / 2, 5, shareKeys);
        awaitSearches(Stream.of(excess, recovery, normal).flatMap(List::stream).toList());

        long[] servedMillis = excess.stream()
                .filter(search -> !search.isRefused)
                .mapToLong(Search::getLatencyMillis)
                .sorted()
                .toArray();
        assertThat(servedMillis.length).isGreaterThan(20 * CAPACITY_PER_SECOND * 9 / 10);
        assertThat(servedMillis[servedMillis.length / 2]).isLessThan(1500);
        // Shares that were idle pass the others, which lengthens the slowest searches if there are many.
        assertThat(servedMillis[servedMillis.length - 1]).isLessThan(shareCount == 1 ? 2000 : 5000);
        assertThat(normal).allMatch(search -> !search.isRefused && search.getLatencyMillis() < 500);
    }

    @Test
    void severeOverloadLeavesOnlyTheBacklogOfItsFirstSeconds() {
        List<Search> searches = offerSearches(8 * CAPACITY_PER_SECOND, 5, _ -> "logs");
        awaitSearches(searches);

        assertThat(searches).allMatch(search -> search.getLatencyMillis() < (search.isRefused ? 2000 : 20_000));
        assertThat(searches).filteredOn(search -> search.startMillis < 1000).noneMatch(search -> search.isRefused);
    }

    @Test
    void burstOnAnIdleNodeIsAdmittedWhole() {
        List<Search> searches = offerSearches(200, 2, _ -> "logs");
        awaitSearches(searches);

        assertThat(searches).noneMatch(search -> search.isRefused);
        assertThat(searches.getLast().getLatencyMillis()).isGreaterThan(10_000);
    }

    @Test
    void clientsThatWaitForTheirAnswersAreNotRefused() {
        List<Search> searches = new ArrayList<>();
        while (nowMillis < 30_000) {
            if (searches.stream().filter(search -> search.endMillis < 0).count() < SearchAdmission.MIN_REQUEST_COUNT) {
                searches.add(startSearch("logs", 100));
            }
            advanceClock(10);
        }

        assertThat(searches).noneMatch(search -> search.isRefused).anyMatch(search -> search.getLatencyMillis() > 2000);
    }

    @Test
    void longSearchesDoNotMakeCheapOnesLate() {
        List<Search> longSearches =
                Stream.generate(() -> startSearch("logs", 60_000)).limit(2).toList();
        List<Search> searches = offerSearches(CAPACITY_PER_SECOND / 2, 20, _ -> "logs");

        assertThat(longSearches).allMatch(search -> search.endMillis < 0);
        assertThat(searches).noneMatch(search -> search.isRefused);
    }

    @ParameterizedTest
    @CsvSource({"1", "12"})
    void lightShareIsServedDuringAnOverload(int busyShareCount) {
        List<Search> searches = new ArrayList<>();
        List<Search> excess = new ArrayList<>();
        for (int second = 0; second < 20; second++) {
            excess.addAll(offerSearches(3 * CAPACITY_PER_SECOND, 1, number -> "busy-" + number % busyShareCount));
            searches.add(startSearch("other", 4));
        }
        awaitSearches(searches);

        assertThat(excess).anyMatch(search -> search.isRefused);
        assertThat(searches).allMatch(search -> !search.isRefused && search.getLatencyMillis() < 100);
    }
}
