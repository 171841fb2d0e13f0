package io.seqstore.replication.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.TestBatches;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BatchTailTest {
    @Property(seed = "1", tries = 200)
    void behavesLikeAMapOfSlots(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        BatchTail tail = new BatchTail();
        NavigableMap<Long, String> expected = new TreeMap<>();
        for (int step = 0; step < 50; step++) {
            long from = random.nextInt(60);
            int length = random.nextInt(1, 12);
            if (random.nextBoolean()) {
                Batch batch = TestBatches.createBatch(
                        from, random.ints(length).mapToObj(String::valueOf).toList());
                tail.addBatch(batch);
                expected.putAll(readSources(List.of(batch)));
            } else {
                Map<Long, String> removed = expected.subMap(from, from + length);
                assertThat(readSources(tail.removeRange(from, from + length - 1)))
                        .isEqualTo(removed);
                removed.clear();
            }
            assertThat(readSources(tail.getBatches())).isEqualTo(expected);
        }
    }

    private static Map<Long, String> readSources(List<Batch> batches) {
        Map<Long, String> sources = new TreeMap<>();
        for (Batch batch : batches) {
            for (long seqNo = batch.getFirstSeqNo(); seqNo <= batch.getLastSeqNo(); seqNo++) {
                byte[] source = new SourceReader()
                        .seek(batch, batch.findOperationIndex(seqNo))
                        .toByteArray();
                assertThat(sources.put(seqNo, new String(source, UTF_8))).isNull();
            }
        }
        return sources;
    }
}
