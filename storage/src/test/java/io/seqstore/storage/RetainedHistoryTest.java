package io.seqstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import io.seqstore.replication.port.CopyState;
import io.seqstore.replication.port.FileCopyInstaller;
import io.seqstore.replication.port.FileCopyStream;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class RetainedHistoryTest {
    private final TestStorage storage = new TestStorage(1);
    private final History plainHistory = storage.copy.getHistory();
    private final RetainedHistory history = plainHistory.retainContent();
    private final List<String> expectedContent;

    RetainedHistoryTest() throws IOException {
        storage.writeStableBatches(30);
        storage.copy.flush();
        storage.writeStableBatches(3);
        expectedContent = readContent(history);
    }

    @Test
    void readsFilesAndUnwrittenBatchesOfADeletedCopyUntilItIsClosed() throws IOException {
        RetainedHistory otherReader = plainHistory.retainContent();
        storage.storage.deleteCopy(TestStorage.SHARD_ID);
        otherReader.close();
        otherReader.close();

        assertThat(storage.findFiles(".seg")).isEmpty();
        assertThat(readContent(history)).isEqualTo(expectedContent);
        assertThatThrownBy(() -> readContent(plainHistory)).hasMessageContaining("is closed");
        assertThatThrownBy(() -> readContent(otherReader)).hasMessageContaining("is closed");

        history.close();
        assertThatThrownBy(plainHistory::retainContent).hasMessageContaining("has been closed or replaced");
    }

    @Test
    void readsItsOwnContentAfterAFileCopyOfTheSameHistory() throws IOException {
        installOtherContent(storage.copy.getState().historyId());

        assertThat(readContent(history)).isEqualTo(expectedContent);
    }

    @Test
    void endsWithAFileCopyOfAnotherHistory() throws IOException {
        installOtherContent(storage.copy.getState().historyId() + 1);

        assertThatThrownBy(() -> readContent(history))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getType()).isEqualTo(History.REPLACED_ERROR_TYPE));
    }

    @Test
    void historyIdFollowsAForcedPromotionButNoFileCopy() throws IOException {
        LongSupplier historyId = storage.copy.createHistoryIdReader();
        CopyState state = storage.copy.getState();
        storage.copy.appendState(state.term() + 1, state.reconciledTerm(), 7, state.retentionFloor());
        assertThat(historyId.getAsLong()).isEqualTo(7);

        installOtherContent(8);

        assertThat(historyId.getAsLong()).isEqualTo(7);
        assertThat(storage.copy.createHistoryIdReader().getAsLong()).isEqualTo(8);
    }

    @Test
    void endsWhenTheCopyFails() throws IOException {
        var _ = storage.copy.guard.failCopy(new IOException("injected failure"));
        storage.storage.deleteCopy(TestStorage.SHARD_ID);

        assertThatThrownBy(() -> readContent(history)).hasMessageContaining("injected failure");
    }

    private void installOtherContent(long historyId) throws IOException {
        TestStorage source = new TestStorage(2);
        source.writeStableBatches(60);
        try (FileCopyStream snapshot = source.copy.openFileCopy()) {
            FileCopyInstaller installer = storage.copy.beginInstall(snapshot.getDescriptor());
            while (installer.getNextOffset() < snapshot.getTotalBytes()) {
                installer.writeChunk(snapshot.readChunk(installer.getNextOffset(), 4096));
            }
            installer.commit(historyId);
        }
    }

    /** Returns each operation of the model, with the latest sequence number of its id. */
    private List<String> readContent(History reader) {
        return storage.model.entries.keySet().stream()
                .map(reader::readOperation)
                .map(stored -> stored.operation()
                        + new String(stored.source(), UTF_8)
                        + reader.findLatestSeqNo(stored.operation().getId()))
                .toList();
    }
}
