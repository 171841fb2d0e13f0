package io.seqstore.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalDirectoryTest {
    private static final Path DIRECTORY = Path.of("/wal");

    /** A map whose size was read before another thread removed or added an entry. */
    @SuppressWarnings("serial")
    private static final class StaleSizeMap extends ConcurrentSkipListMap<ShardId, Long> {
        private final int staleSize;

        StaleSizeMap(int staleSize) {
            this.staleSize = staleSize;
        }

        @Override
        public int size() {
            return staleSize;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void controlFileListsEveryCopyWhileOthersAreCreatedOrDeleted(int staleSize) throws IOException {
        Map<ShardId, Long> expectedPositions = Map.of(new ShardId(1, 0), 10L, new ShardId(1, 1), 20L);
        StaleSizeMap positions = new StaleSizeMap(staleSize);
        positions.putAll(expectedPositions);
        MemoryDisk disk = new MemoryDisk();
        disk.createDirectories(DIRECTORY);

        WalDirectory.writeControlFile(
                disk, DIRECTORY, new WalFormat(1, WalFormat.MAX_SECTOR_BYTES), 0, List.of(), positions);

        assertThat(new WalDirectory(disk, DIRECTORY, null).getFlushedPositions())
                .isEqualTo(expectedPositions);
    }
}
