package io.seqstore.storage;

import io.seqstore.storage.idindex.IdRun;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdReferenceTest {
    /** A merge cannot tell that a reference supersedes an older entry, so that entry must not outlive a later tombstone. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void lookupsAgreeWithTheModelWhenOnlyNewerRunsHaveReferences(long seed) throws IOException {
        TestStorage test = new TestStorage(seed);
        for (int round = 0; round < 40; round++) {
            test.writeStableBatches(4);
            test.copy.flush();
            List<IdRun> runs = test.copy.stableHistory.getFiles().runs();
            test.copy.compactor.mergeRuns(
                    runs.subList(Math.max(0, runs.size() - test.random.nextInt(1, 3)), runs.size()),
                    test.random.nextBoolean());
            if (test.random.nextInt(3) == 0) {
                test.compactThroughCheckpoint();
            }
            test.model.verifyHistory(test.copy);
        }
    }
}
