package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdRunMergeTest {
    private static final int RUN_COUNT = 4;

    private TestStorage test;

    @BeforeEach
    void writeRuns() throws IOException {
        test = new TestStorage(1);
        for (int index = 0; index < RUN_COUNT; index++) {
            test.writeDocuments(10, "id-" + index);
            test.copy.flush();
        }
    }

    @Test
    void commitsTheMergeOfAFlushedCopyAtOnce() {
        test.storage.runMerges();

        assertThat(test.findFiles(".ids")).hasSize(1);
    }

    @Test
    void leavesTheCommitToTheNextFlushOfAWrittenCopy() throws IOException {
        test.writeDocuments(10, "id-" + RUN_COUNT);
        long flushCount = test.storage.getStatistics().flushCount();

        test.storage.runMerges();

        assertThat(test.storage.getStatistics().flushCount()).isEqualTo(flushCount);
        assertThat(test.copy.getStatistics().idRunCount()).isEqualTo(1);
        assertFindsEveryId();
        test.copy.flush();
        assertThat(test.findFiles(".ids"))
                .as("the merged run and that of the flush")
                .hasSize(2);
    }

    @Test
    void recoversTheInputsOfAnUncommittedMerge() throws IOException {
        test.writeDocuments(10, "id-" + RUN_COUNT);
        test.storage.runMerges();

        test.restartAfterPowerLoss();

        assertFindsEveryId();
    }

    private void assertFindsEveryId() {
        for (int index = 0; index <= RUN_COUNT; index++) {
            assertThat(test.copy.findVersion("id-" + index))
                    .isNotNull()
                    .satisfies(version -> assertThat(version.version()).isEqualTo(1));
        }
    }
}
