package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class IndexingPoolTest {
    @Test
    void directoryLockOutlivesARestartWithinTheProcess() {
        Object earlierLock;
        try (IndexingPool pool = new IndexingPool(1)) {
            earlierLock = pool.getDirectoryLock(Path.of("index"));
        }
        try (IndexingPool pool = new IndexingPool(1)) {
            assertThat(pool.getDirectoryLock(Path.of("index"))).isSameAs(earlierLock);
        }
    }
}
