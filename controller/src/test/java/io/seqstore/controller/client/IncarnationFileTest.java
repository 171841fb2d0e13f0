package io.seqstore.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class IncarnationFileTest {
    @Test
    void canBeOverwrittenWithoutANewFile() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        Path directory = Path.of("/");
        new IncarnationFile(disk, directory).recordIncarnation(3);
        assertThat(new IncarnationFile(disk, directory).getIncarnation()).isEqualTo(3);

        disk.setFaultHook((operation, path) -> {
            if (operation.equals("create")) {
                throw new IOException("no space for " + path);
            }
        });
        new IncarnationFile(disk, directory).recordIncarnation(4);
        assertThat(new IncarnationFile(disk, directory).getIncarnation()).isEqualTo(4);
    }

    @Test
    void survivesAPowerLossAfterAFailedSyncOfTheDirectory() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        Path directory = Path.of("/");
        new IncarnationFile(disk, directory).recordIncarnation(3);
        AtomicBoolean failed = new AtomicBoolean();
        disk.setFaultHook((operation, path) -> {
            if (operation.equals("sync_directory") && !failed.getAndSet(true)) {
                throw new IOException("cannot sync " + path);
            }
        });
        new IncarnationFile(disk, directory).recordIncarnation(4);

        Random random = new Random(1);
        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(new IncarnationFile(disk.copyAfterPowerLoss(random), directory).getIncarnation())
                    .isEqualTo(4);
        }
    }
}
