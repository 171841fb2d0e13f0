package io.seqstore.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageSamplerTest {
    @Test
    void excludesTheHistoryOfANewPrimaryFromItsWriteRate(@TempDir Path directory) throws IOException {
        ShardId shardId = new ShardId(1, 0);
        UsageSampler sampler = new UsageSampler(directory);
        assertThat(sampler.sampleUsage(Map.of(shardId, 20_000_000L), Set.of()).writeRates())
                .isEmpty();
        assertThat(sampler.sampleUsage(Map.of(shardId, 20_000_100L), Set.of()).writeRates())
                .containsOnlyKeys(shardId);
    }
}
