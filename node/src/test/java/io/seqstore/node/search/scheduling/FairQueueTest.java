package io.seqstore.node.search.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Runs the queue with two slots, in simulated steps of one millisecond. */
class FairQueueTest {
    private static final int SLOT_COUNT = 2;
    private static final long MILLISECOND = 1_000_000;

    private static final class Search {
        final long startMillis;
        int remainingJobCount;
        long endMillis = -1;

        Search(long startMillis, int jobCount) {
            this.startMillis = startMillis;
            this.remainingJobCount = jobCount;
        }
    }

    private static final class Job extends FairQueue.Job {
        final Search search;
        int remainingMillis;

        Job(FairQueue.Request request, Search search, int durationMillis) {
            super(request);
            this.search = search;
            this.remainingMillis = durationMillis;
        }
    }

    private final FairQueue queue = new FairQueue(SLOT_COUNT);
    private final List<Job> startedJobs = new ArrayList<>();
    private long nowMillis;
    private boolean isMemoryScarce;

    private Search startSearch(long indexId, int jobCount, int jobMillis) {
        Search search = new Search(nowMillis, jobCount);
        FairQueue.Request request = new FairQueue.Request("index-" + indexId, nowMillis * MILLISECOND, _ -> true);
        for (int index = 0; index < jobCount; index++) {
            queue.addJob(new Job(request, search, jobMillis));
        }
        return search;
    }

    private void advanceClock(long millis) {
        for (long step = 0; step < millis; step++) {
            while (queue.assignSlot(nowMillis * MILLISECOND, isMemoryScarce) instanceof Job job) {
                if (!startedJobs.contains(job)) {
                    startedJobs.add(job);
                }
            }
            List<Job> runningJobs = startedJobs.stream().filter(Job::hasSlot).toList();
            assertThat(runningJobs.size())
                    .isEqualTo(
                            queue.getWaitingRequestCount() > 0 ? SLOT_COUNT : Math.min(SLOT_COUNT, startedJobs.size()));
            nowMillis++;
            for (Job job : runningJobs) {
                if (--job.remainingMillis == 0) {
                    queue.finishJob(job, nowMillis * MILLISECOND);
                    startedJobs.remove(job);
                    job.search.endMillis = --job.search.remainingJobCount == 0 ? nowMillis : -1;
                }
            }
        }
    }

    private long awaitLatency(Search search) {
        while (search.endMillis < 0) {
            advanceClock(1);
        }
        return search.endMillis - search.startMillis;
    }

    @Test
    void suspendedJobsLeaveTheirSlotsToOthers() {
        Search suspended = startSearch(1, SLOT_COUNT, 10);
        advanceClock(1);
        List<Job> suspendedJobs = List.copyOf(startedJobs);
        suspendedJobs.forEach(job -> queue.suspendJob(job, nowMillis * MILLISECOND));
        startedJobs.clear();

        assertThat(awaitLatency(startSearch(1, SLOT_COUNT, 11))).isEqualTo(11);

        suspendedJobs.forEach(queue::resumeJob);
        assertThat(awaitLatency(suspended)).isEqualTo(21);
    }

    @Test
    void occasionalSearchOnAnotherIndexRunsAsIfAlone() {
        for (int index = 0; index < 100; index++) {
            startSearch(1, 6, 5_000);
        }
        for (int round = 0; round < 20; round++) {
            advanceClock(100);
            assertThat(awaitLatency(startSearch(2, 6, 11))).isEqualTo(33);
        }
        assertThat(startedJobs).hasSizeLessThanOrEqualTo(FairQueue.MAX_STARTED_JOBS_PER_SLOT / 2 * SLOT_COUNT);
    }

    @Test
    void manyBusyIndicesStartFewJobsAndDoNotDelayAnIdleOne() {
        int indexCount = 20;
        for (int search = 0; search < 30 * indexCount; search++) {
            startSearch(search % indexCount, 2, 5_000);
        }
        advanceClock(30_000);
        assertThat(startedJobs).hasSizeLessThanOrEqualTo(FairQueue.MAX_STARTED_JOBS_PER_SLOT * SLOT_COUNT + indexCount);
        assertThat(awaitLatency(startSearch(indexCount, 1, 11))).isEqualTo(11);
    }

    @Test
    void busyIndicesGetEqualSharesWhateverTheirRequestCounts() {
        for (int index = 0; index < 50; index++) {
            startSearch(1, 100, 300);
        }
        advanceClock(10_000);
        assertThat(awaitLatency(startSearch(2, 1000, 10))).isBetween(9_700L, 10_000L);
    }

    @Test
    void cheapSearchPrecedesHeavyOnesOnItsIndex() {
        for (int index = 0; index < 4; index++) {
            startSearch(1, 6, 5_000);
        }
        advanceClock(1_000);
        assertThat(awaitLatency(startSearch(1, 6, 11))).isEqualTo(33);
    }

    @Test
    void heavySearchFinishesDuringAnOverloadOfCheapOnes() {
        Search heavy = startSearch(1, 2, 100);
        for (int round = 0; round < 1_000; round++) {
            startSearch(1, 3, 4);
            advanceClock(5);
        }
        assertThat(heavy.endMillis).isPositive();
    }

    @Test
    void briefOverloadDelaysNoOrdinarySearchMuchLongerThanItsBacklog() {
        List<Search> searches = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            searches.add(startSearch(1, 4, round < 10 ? 40 : 20));
            advanceClock(50);
        }
        // In order of arrival, the slowest would take 350 ms.
        assertThat(searches).map(this::awaitLatency).allMatch(millis -> millis < 600);
    }

    @Test
    void searchesRunOneAfterAnotherWhileMemoryIsScarce() {
        isMemoryScarce = true;
        Search first = startSearch(1, 2, 1_000);
        advanceClock(1);
        Search second = startSearch(1, 2, 1_000);
        assertThat(awaitLatency(first)).isEqualTo(1_000);
        assertThat(awaitLatency(second)).isEqualTo(1_999);
    }

    @Test
    void jobOfAnExpiredRequestStartsAlthoughItsShareMayStartNoOther() {
        isMemoryScarce = true;
        startSearch(1, 2, 1_000);
        FairQueue.Request request =
                new FairQueue.Request("index-1", MILLISECOND, nowNanos -> nowNanos < 100 * MILLISECOND);
        FairQueue.Job job = new FairQueue.Job(request);
        queue.addJob(job);
        advanceClock(100);
        assertThat(job.hasSlot()).isFalse();
        assertThat(queue.assignSlot(100 * MILLISECOND, isMemoryScarce)).isSameAs(job);
    }

    @Test
    void jobsOfAnExpiredRequestRunInTurnBesideTheSlots() {
        isMemoryScarce = true;
        startSearch(1, 3, 1_000);
        advanceClock(100);
        long nowNanos = nowMillis * MILLISECOND;
        FairQueue.Request request = new FairQueue.Request("index-1", nowNanos, _ -> false);
        List<FairQueue.Job> jobs = List.of(new FairQueue.Job(request), new FairQueue.Job(request));
        jobs.forEach(queue::addJob);
        for (FairQueue.Job job : jobs) {
            assertThat(queue.assignSlot(nowNanos, isMemoryScarce)).isSameAs(job);
            assertThat(queue.assignSlot(nowNanos, isMemoryScarce)).isNull();
            queue.finishJob(job, nowNanos);
        }
    }

    @Test
    void randomSearchesAllFinishWithoutAnIdleSlot() {
        SplittableRandom random = new SplittableRandom(1);
        List<Search> searches = new ArrayList<>();
        for (int round = 0; round < 500; round++) {
            isMemoryScarce = random.nextInt(5) == 0;
            searches.add(startSearch(random.nextInt(5), random.nextInt(1, 6), 1 << random.nextInt(8)));
            advanceClock(random.nextInt(80));
        }
        searches.forEach(this::awaitLatency);
        assertThat(queue.isEmpty()).isTrue();
    }
}
