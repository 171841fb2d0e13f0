package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Release;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.BatchSealer;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.replication.port.FileCopyStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A data directory gets no batch of format 2 before it records feature level 3. */
class ColumnFormatTest {
    private static final int DOCUMENT_COUNT = 1000;

    private static Batch writeColumnBatch(TestStorage test) throws IOException {
        WriteRequest.Builder builder = new WriteRequest.Builder(SourceAppender.ofColumns(0, null));
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            builder.addItem(WriteItem.GENERATED, ("{\"number\":" + number + "}").getBytes(UTF_8));
        }
        Batch batch = BatchBuilder.stampGenerated(builder.build(RequestId.generate(0, test.random, 0, 1)), 1, 0, 1);
        assertThat(batch.hasColumnFormat()).isTrue();
        test.copy.appendBatch(batch);
        test.storage.commitLog();
        return batch;
    }

    @ParameterizedTest
    @ValueSource(ints = {Release.FEATURE_LEVEL_0_3_0, Release.FEATURE_LEVEL_0_4_0})
    void theLogHasTheFormatOfTheRecordedLevel(int featureLevel) throws IOException {
        TestStorage test = new TestStorage(1);
        test.storage.setFeatureLevel(() -> featureLevel);
        Batch batch = writeColumnBatch(test);
        test.restartAfterPowerLoss();
        test.copy.advanceGlobalCheckpoint(DOCUMENT_COUNT - 1);

        Batch stored =
                test.copy.readBatches(0, DOCUMENT_COUNT - 1, Integer.MAX_VALUE).getFirst();
        assertThat(stored.hasColumnFormat()).isEqualTo(featureLevel == Release.FEATURE_LEVEL_0_4_0);
        assertThat(BatchSealer.hasSameOperations(stored, List.of(batch))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "4, 2", "4, 3"})
    void aFileCopyWaitsForTheLevelOfItsSource(int sourceLevel, int targetLevel) throws IOException {
        TestStorage source = new TestStorage(1);
        source.storage.setFeatureLevel(() -> sourceLevel);
        writeColumnBatch(source);
        source.copy.advanceGlobalCheckpoint(DOCUMENT_COUNT - 1);
        TestStorage target = new TestStorage(2);
        try (FileCopyStream snapshot = source.copy.openFileCopy()) {
            target.storage.setFeatureLevel(() -> targetLevel);
            assertThatThrownBy(() -> target.copy.beginInstall(snapshot.getDescriptor()))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("featureLevel=" + sourceLevel);

            target.storage.setFeatureLevel(() -> sourceLevel);
            target.copy.beginInstall(snapshot.getDescriptor()).close();
        }
    }
}
