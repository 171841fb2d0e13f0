package io.seqstore.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.ShardId;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Enumerates the torn and the damaged states of the last frame of the log. Its end marker is lost unless stated. */
class LastFrameTest {
    private static final Path DIRECTORY = Path.of("/wal");
    private static final int SECTOR_BYTES = WalFormat.MAX_SECTOR_BYTES;
    private static final int SECTOR_COUNT = 5;
    private static final int FRAME_BYTES = SECTOR_COUNT * SECTOR_BYTES;
    private static final int PADDING_BYTES = 40;
    private static final int CONTENT_END_OFFSET = FRAME_BYTES - WalFile.STAMP_BYTES - PADDING_BYTES;
    private static final int RECORD_BYTES = SECTOR_COUNT * (SECTOR_BYTES - 2 * WalFile.STAMP_BYTES)
            - WalFormat.FRAME_HEADER_BYTES
            - WalFormat.RECORD_HEADER_BYTES
            - PADDING_BYTES;

    private enum Outcome {
        REPLAYED,
        DISCARDED,
        CORRUPT
    }

    static List<LogImage> createImages() throws IOException {
        return List.of(new LogImage(false, 0), new LogImage(false, 2), new LogImage(true, 0), new LogImage(true, 2));
    }

    @ParameterizedTest
    @MethodSource("createImages")
    void flippedBitsAreCorruptionUnlessTheyHoldNoContent(LogImage image) throws IOException {
        for (int offset = 0; offset < FRAME_BYTES; offset++) {
            boolean stamp = (offset + WalFile.STAMP_BYTES) % SECTOR_BYTES < 2 * WalFile.STAMP_BYTES;
            for (int mask : new int[] {0xFF, 1 << (offset % 8)}) {
                byte[] content = image.newContent.clone();
                content[image.frameOffset + offset] ^= (byte) mask;
                assertThat(image.recoverLog(content))
                        .as("offset=%d, mask=%d", offset, mask)
                        .isEqualTo(stamp || offset >= CONTENT_END_OFFSET ? Outcome.REPLAYED : Outcome.CORRUPT);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("createImages")
    void everySubsetOfRandomizedSectorsIsCorruption(LogImage image) throws IOException {
        for (int subset = 1; subset < 1 << SECTOR_COUNT; subset++) {
            byte[] randomContent = image.generateBytes(image.newContent.length);
            assertThat(image.recoverLog(image.replaceSectors(subset, randomContent)))
                    .as("subset=%d", subset)
                    .isEqualTo(Outcome.CORRUPT);
        }
    }

    @ParameterizedTest
    @MethodSource("createImages")
    void everySubsetOfUnwrittenSectorsIsTornUnlessEndMarkerFollows(LogImage image) throws IOException {
        for (int subset = 1; subset < 1 << SECTOR_COUNT; subset++) {
            byte[] content = image.replaceSectors(subset, Arrays.copyOf(image.oldContent, image.newContent.length));
            assertThat(image.recoverLog(content)).as("subset=%d", subset).isEqualTo(Outcome.DISCARDED);

            byte[] markedContent = image.readLastFile();
            System.arraycopy(content, image.frameOffset, markedContent, image.frameOffset, FRAME_BYTES);
            assertThat(image.recoverLog(markedContent)).as("subset=%d", subset).isEqualTo(Outcome.CORRUPT);
        }
    }

    @ParameterizedTest
    @MethodSource("createImages")
    void writeTornAtAnyByteIsNeverCorruption(LogImage image) throws IOException {
        for (int offset = 0; offset <= FRAME_BYTES; offset++) {
            assertThat(image.recoverLog(image.persistRange(0, offset)))
                    .as("prefix to offset=%d", offset)
                    .isEqualTo(offset >= CONTENT_END_OFFSET ? Outcome.REPLAYED : Outcome.DISCARDED);
            assertThat(image.recoverLog(image.persistRange(offset, FRAME_BYTES)))
                    .as("suffix from offset=%d", offset)
                    .isNotEqualTo(Outcome.CORRUPT);
        }
    }

    @ParameterizedTest
    @MethodSource("createImages")
    void recoveryRestoresEndMarkerSoLaterZeroedSectorIsCorruption(LogImage image) throws IOException {
        image.disk.writeAtomically(image.lastFile, image.newContent);
        LogImage.openLog(image.disk, new Replay());

        // Each power loss keeps a different subset of the unsynced writes.
        for (int attempt = 0; attempt < 20; attempt++) {
            MemoryDisk disk = image.disk.copyAfterPowerLoss(image.random);
            disk.openForWrite(image.lastFile).write(image.frameOffset, ByteBuffer.allocate(SECTOR_BYTES));
            Replay replay = new Replay();
            LogImage.openLog(disk, replay);
            assertThat(replay.corruptPositions).hasSize(1);
        }
    }

    @Test
    void frameTornOverAnUnsyncedEndMarkerIsNeverCorruption() throws IOException {
        MemoryDisk disk = new MemoryDisk();
        WriteAheadLog log = LogImage.openLog(disk, new Replay());
        byte[] payload = "x".repeat(100).getBytes(UTF_8);
        WalRecord record = new WalRecord(new ShardId(1, 0), 1, payload, 0, payload.length);
        log.commitThrough(log.appendRecord(record));
        AtomicInteger operationCount = new AtomicInteger();
        disk.setFaultHook((operation, _) -> {
            if (operationCount.incrementAndGet() > 1) { // An IOException would discard the dirty pages.
                throw new AssertionError("power loss before " + operation);
            }
        });
        assertThatThrownBy(() -> log.commitThrough(log.appendRecord(record))).hasMessageContaining("power loss");

        SplittableRandom random = new SplittableRandom(1);
        for (int attempt = 0; attempt < 500; attempt++) {
            Replay replay = new Replay();
            LogImage.openLog(disk.copyAfterPowerLoss(random), replay);
            assertThat(replay.corruptPositions).as("attempt=%d", attempt).isEmpty();
        }
    }

    /** A log, with the content of its last file before and after the write of the last frame. */
    static final class LogImage {
        private final SplittableRandom random = new SplittableRandom(1);
        private final MemoryDisk disk = new MemoryDisk();
        private final List<ByteBuffer> payloads = new ArrayList<>();
        private final Path lastFile;
        private final int frameOffset;
        private final byte[] oldContent;
        private final byte[] newContent;
        private final MemoryDisk diskBeforeLastFrame;

        LogImage(boolean recycled, int precedingFrameCount) throws IOException {
            WriteAheadLog log = openLog(disk, new Replay());
            if (recycled) {
                commitFrames(log, 5);
                log.sealFile();
                commitFrames(log, 1);
                log.trimTo(log.getDurablePosition(), List.of());
                payloads.subList(0, 5).clear();
            }
            log.sealFile();
            lastFile = DIRECTORY.resolve(WalFormat.formatFileName(log.getDurablePosition()));
            commitFrames(log, precedingFrameCount);
            frameOffset = precedingFrameCount * FRAME_BYTES;
            oldContent = readLastFile();
            assertThat(oldContent.length > frameOffset + FRAME_BYTES).isEqualTo(recycled);
            diskBeforeLastFrame = disk.copyAfterPowerLoss(new SplittableRandom(1));
            commitFrames(log, 1);
            newContent = Arrays.copyOf(oldContent, Math.max(oldContent.length, frameOffset + FRAME_BYTES));
            System.arraycopy(readLastFile(), frameOffset, newContent, frameOffset, FRAME_BYTES);
        }

        private static WriteAheadLog openLog(MemoryDisk disk, Replay replay) throws IOException {
            WriteAheadLog log = new WriteAheadLog(disk, DIRECTORY, 32 * SECTOR_BYTES, 7);
            log.recover(replay, 0);
            return log;
        }

        private void commitFrames(WriteAheadLog log, int frameCount) throws IOException {
            for (int index = 0; index < frameCount; index++) {
                byte[] payload = generateBytes(RECORD_BYTES);
                payloads.add(ByteBuffer.wrap(payload));
                log.commitThrough(log.appendRecord(new WalRecord(new ShardId(1, 0), 1, payload, 0, payload.length)));
            }
        }

        private byte[] generateBytes(int length) {
            byte[] bytes = new byte[length];
            random.nextBytes(bytes);
            return bytes;
        }

        private byte[] readLastFile() throws IOException {
            DiskFile file = disk.openForRead(lastFile);
            return file.readBytes(0, (int) file.getSize());
        }

        private byte[] replaceSectors(int subset, byte[] source) {
            byte[] content = newContent.clone();
            for (int sector = 0; sector < SECTOR_COUNT; sector++) {
                if ((subset & (1 << sector)) != 0) {
                    int offset = frameOffset + sector * SECTOR_BYTES;
                    System.arraycopy(source, offset, content, offset, SECTOR_BYTES);
                }
            }
            return content;
        }

        private byte[] persistRange(int start, int end) {
            byte[] content = Arrays.copyOf(oldContent, Math.max(oldContent.length, frameOffset + end));
            System.arraycopy(newContent, frameOffset + start, content, frameOffset + start, end - start);
            return content;
        }

        /** Recovers with {@code content} in the last file, and checks that a second recovery agrees. */
        private Outcome recoverLog(byte[] content) throws IOException {
            MemoryDisk recoveredDisk = diskBeforeLastFrame.copyAfterPowerLoss(random);
            recoveredDisk.writeAtomically(lastFile, content);
            Replay replay = new Replay();
            long endPosition = openLog(recoveredDisk, replay).getDurablePosition();
            Replay secondReplay = new Replay();
            assertThat(openLog(recoveredDisk.copyAfterPowerLoss(random), secondReplay)
                            .getDurablePosition())
                    .isEqualTo(endPosition);
            assertThat(secondReplay).isEqualTo(replay);

            boolean replayed = replay.payloads.size() == payloads.size();
            assertThat(replay.payloads).isEqualTo(replayed ? payloads : payloads.subList(0, payloads.size() - 1));
            if (!replay.corruptPositions.isEmpty()) {
                return Outcome.CORRUPT;
            }
            return replayed ? Outcome.REPLAYED : Outcome.DISCARDED;
        }
    }

    private record Replay(List<ByteBuffer> payloads, List<Long> corruptPositions) implements WalVisitor {
        Replay() {
            this(new ArrayList<>(), new ArrayList<>());
        }

        @Override
        public void onRecord(WalRecord record, long endPosition) {
            payloads.add(ByteBuffer.wrap(record.buffer(), record.offset(), record.length()));
        }

        @Override
        public void onCorruption(@Nullable ShardId shardId, long endPosition, String reason) {
            corruptPositions.add(endPosition);
        }
    }
}
