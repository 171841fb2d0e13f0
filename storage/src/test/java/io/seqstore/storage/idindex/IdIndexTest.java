package io.seqstore.storage.idindex;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.MemoryDisk;
import io.seqstore.storage.io.OpenFileCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class IdIndexTest {
    @Property(tries = 10, seed = "1")
    void runsAgreeWithMap(@ForAll long seed, @ForAll @IntRange(min = 1, max = 200_000) int keyCount)
            throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        CopyDirectory directory = createDirectory();
        Map<String, DocumentVersion> expected = new HashMap<>();
        List<IdRun> runs = new ArrayList<>();
        long seqNo = 0;
        for (int runCount = random.nextInt(1, 6); runCount > 0; runCount--) {
            IdTable table = new IdTable();
            for (int count = random.nextInt(keyCount); count >= 0; count--) {
                String id = "id-" + random.nextInt(keyCount);
                expected.put(
                        id, new DocumentVersion(seqNo++, 1, random.nextLong(Long.MAX_VALUE), random.nextBoolean()));
                table.putEntry(IdKey.ofDocument(id).bytes(), expected.get(id));
            }
            runs.add(table.writeRun(directory));
        }

        IdRun merged = IdRunMerger.mergeRuns(
                directory, runs, entry -> !entry.decodeValue().deleted());

        expected.values().removeIf(DocumentVersion::deleted);
        assertThat(merged.getInfo().entryCount()).isEqualTo(expected.size());
        for (int key = 0; key < keyCount; key++) {
            assertThat(merged.findValue(IdKey.ofDocument("id-" + key))).isEqualTo(expected.get("id-" + key));
        }
    }

    @Property(tries = 20, seed = "1")
    void tableAgreesWithMapAfterAnyNumberOfUnindexedEntries(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        IdTable table = new IdTable();
        Map<String, DocumentVersion> expected = new HashMap<>();
        long seqNo = 0;
        for (int round = 0; round < 50; round++) {
            int keyCount = 1 + 100 * round;
            for (int count = random.nextInt(1 << random.nextInt(13)); count >= 0; count--) {
                String id = "id-" + random.nextInt(keyCount);
                expected.put(id, new DocumentVersion(seqNo++, 1, 1, random.nextBoolean()));
                table.putEntry(IdKey.ofDocument(id).bytes(), expected.get(id));
            }

            assertThat(table.isEmpty()).isFalse();
            for (int key = 0; key < keyCount; key++) {
                assertThat(table.findValue(IdKey.ofDocument("id-" + key))).isEqualTo(expected.get("id-" + key));
            }
        }
    }

    @Test
    void filterRejectsMostAbsentKeys() throws IOException {
        IdTable table = new IdTable();
        for (int key = 0; key < 100_000; key++) {
            table.putEntry(IdKey.ofDocument("present-" + key).bytes(), new DocumentVersion(key, 1, 1, false));
        }
        IdRun run = table.writeRun(createDirectory());
        int falsePositiveCount = 0;
        for (int index = 0; index < 100_000; index++) {
            long hash = IdKey.ofDocument("absent-" + index).hash();
            if (BucketSlot.mayContainKey(
                    run.readSlot(BucketSlot.getBucketIndex(hash, run.getInfo().bucketCount())), hash)) {
                falsePositiveCount++;
            }
        }
        assertThat(falsePositiveCount).isLessThan(1000);
    }

    private static CopyDirectory createDirectory() {
        MemoryDisk disk = new MemoryDisk();
        return new CopyDirectory(disk, new OpenFileCache(disk), Path.of("/"));
    }
}
