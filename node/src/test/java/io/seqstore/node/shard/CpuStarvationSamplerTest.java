package io.seqstore.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CpuStarvationSamplerTest {
    @Test
    void judgesEachIntervalByItsShareOfRunQueueTime() {
        AtomicLong waitMillis = new AtomicLong(9_000);
        CpuStarvationSampler sampler = new CpuStarvationSampler(waitMillis::get, 0);
        waitMillis.addAndGet(100);
        assertThat(sampler.sampleStarvation(100)).isFalse();
        assertThat(sampler.sampleStarvation(500)).isFalse();

        waitMillis.addAndGet(400);
        assertThat(sampler.sampleStarvation(1_000)).isTrue();
        assertThat(sampler.sampleStarvation(1_400)).isTrue();
        assertThat(sampler.sampleStarvation(1_500)).isFalse();
    }
}
