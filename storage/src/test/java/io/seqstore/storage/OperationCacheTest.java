package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.storage.history.StableHistory;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class OperationCacheTest {
    @Test
    void entryDoesNotRetainTheHistoryOfADeletedCopy() throws IOException {
        TestStorage test = createStorageWithCachedOperation();
        WeakReference<StableHistory> history = new WeakReference<>(test.copy.stableHistory);

        test.storage.deleteCopy(TestStorage.SHARD_ID);
        test.copy = null;
        try {
            System.gc();
        } finally {
            Reference.reachabilityFence(test);
        }

        assertThat(history.refersTo(null)).isTrue();
    }

    @Test
    void recreatedCopyDoesNotReadTheEntriesOfItsPredecessor() throws IOException {
        TestStorage test = createStorageWithCachedOperation();

        test.storage.deleteCopy(TestStorage.SHARD_ID);
        test.copy = test.storage.createCopy(TestStorage.SHARD_ID, CopyModel.createEmptyState());
        test.writeDocuments(10, "b");

        assertThat(test.copy.findCachedOperation(0)).isNull();
    }

    private static TestStorage createStorageWithCachedOperation() throws IOException {
        TestStorage test = new TestStorage(1);
        test.writeDocuments(10, "a");
        assertThat(test.copy.findOperation(0)).isNotNull();
        assertThat(test.copy.findCachedOperation(0)).isNotNull();
        return test;
    }
}
