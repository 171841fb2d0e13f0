package io.seqstore.search.index.segment;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.DiskBudget;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.FileLookups;
import io.seqstore.common.MappingBudget;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.SegmentWriter;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The files of one search index. Thread-safe. Once {@link #close} returns, no task that is still running creates,
 * renames or deletes a file, so the directory can be deleted or opened again at once.
 */
public final class IndexDirectory {
    /** The step in which a growing file is checked against the disk budget. */
    private static final int SPACE_CHECK_BYTES = 256 << 10;

    /** Decides how much of the disk a file may take, and the error beyond that. */
    enum FileUse {
        /** A segment, or a temporary file of its merge. */
        SEGMENT,
        /** A file that a search derives from a segment. */
        CACHE
    }

    /** A mapped file, which {@code unmapper} releases. */
    record MappedData(SegmentData data, Runnable unmapper) {}

    private final Path path;
    private final Path fallbackDirectory;
    private final DiskBudget diskBudget;
    private final MappingBudget mappingBudget;
    private final @Nullable SourceStore sources;
    private volatile @Nullable CorruptDataException corruption;
    private boolean created;
    private volatile boolean closed;
    private volatile Executor unmapExecutor = Runnable::run;

    /** For a caller that neither searches nor merges hashed keywords. */
    public IndexDirectory(Path path) {
        this(path, path, null, DiskBudget.createUnlimited(), MappingBudget.PROCESS);
    }

    /** @param fallbackDirectory exists on the same disk, and takes the files that searches derive after {@link #close} */
    public IndexDirectory(
            Path path,
            Path fallbackDirectory,
            @Nullable SourceStore sources,
            DiskBudget diskBudget,
            MappingBudget mappingBudget) {
        this.sources = sources;
        this.path = path;
        this.fallbackDirectory = fallbackDirectory;
        this.diskBudget = diskBudget;
        this.mappingBudget = mappingBudget;
    }

    public DiskBudget getDiskBudget() {
        return diskBudget;
    }

    public MappingBudget getMappingBudget() {
        return mappingBudget;
    }

    /** Writes a new segment, without syncing it, and opens it. */
    public SegmentLeaf writeSegment(
            int documentCount, long firstSeqNo, long lastSeqNo, IOConsumer<SegmentWriter> fields) throws IOException {
        String fileName =
                firstSeqNo + "-" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".search";
        return addSegment(new SegmentInfo(fileName, documentCount, firstSeqNo, lastSeqNo), stream -> {
            SegmentWriter writer = new SegmentWriter(
                    stream,
                    sources == null || documentCount < SourceNumberFinder.MIN_DOCUMENT_COUNT
                            ? null
                            : new SourceNumberFinder(sources));
            fields.accept(writer);
            writer.finishSegment();
        });
    }

    /** Stores the bytes of a segment, without syncing them, and opens it. A failure to write leaves no file. */
    public SegmentLeaf addSegment(SegmentInfo info, IOConsumer<OutputStream> contents) throws IOException {
        try (OutputStream stream = createFile(info.fileName())) {
            contents.accept(new BudgetedStream(stream, FileUse.SEGMENT));
        } catch (IOException | RuntimeException e) {
            deleteFile(info.fileName());
            throw e;
        }
        return openSegment(info, null);
    }

    /** Writes and maps a file that the result's {@code unmapper} deletes. A failure leaves no file. */
    MappedData writeTemporaryFile(String fileName, FileUse use, IOConsumer<OutputStream> contents) throws IOException {
        try (FileChannel channel = createTemporaryFile(fileName, use)) {
            contents.accept(new BudgetedStream(Channels.newOutputStream(channel), use));
            MappedData mapped = mapFile(channel, fileName, use);
            return new MappedData(mapped.data, () -> {
                mapped.unmapper.run();
                discardFile(fileName);
            });
        } catch (IOException | RuntimeException e) {
            discardFile(fileName);
            throw e;
        }
    }

    /** A view that outlives this directory, as a scroll after a move, gets a file that only its mapping keeps in existence. */
    private synchronized FileChannel createTemporaryFile(String fileName, FileUse use) throws IOException {
        if (closed && use == FileUse.CACHE) {
            return FileChannel.open(fallbackDirectory.resolve(fileName), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        }
        return FileChannel.open(resolveNewFile(fileName), CREATE_NEW, READ, WRITE);
    }

    /** Leaves the file to the next opening, which deletes it, if this directory is closed or the deletion fails. */
    synchronized void discardFile(String fileName) {
        if (!closed) {
            IOUtils.deleteFilesIgnoringExceptions(path.resolve(fileName));
        }
    }

    public SegmentLeaf openSegment(SegmentInfo info, @Nullable FixedBitSet liveDocuments) throws IOException {
        try (FileChannel channel = FileChannel.open(path.resolve(info.fileName()))) {
            MappedData mapped = mapFile(channel, info.fileName(), FileUse.SEGMENT);
            return new SegmentLeaf(new Segment(this, info, mapped.data, mapped.unmapper), liveDocuments);
        } catch (NoSuchFileException _) {
            throw reportCorruption(info.fileName(), "it is missing");
        }
    }

    private MappedData mapFile(FileChannel channel, String fileName, FileUse use) throws IOException {
        if (!mappingBudget.tryAddMapping()) {
            String reason = "the node maps too many files: " + mappingBudget.describeUsage();
            if (use == FileUse.CACHE) {
                throw StoreException.ofOverload(reason);
            }
            throw new IOException(reason);
        }
        Arena arena = Arena.ofShared();
        Runnable unmapper = () -> unmapExecutor.execute(() -> {
            FaultPoints.hit("index.before_unmap");
            arena.close();
            mappingBudget.removeMapping();
        });
        try {
            MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            return new MappedData(new SegmentData(bytes, defect -> reportCorruption(fileName, defect)), unmapper);
        } catch (IOException | RuntimeException | InternalError e) {
            unmapper.run();
            throw e;
        }
    }

    private boolean hasFile(String fileName) throws IOException {
        return FileLookups.exists(path.resolve(fileName));
    }

    SourceStore getSources() {
        return SourceStore.OF_CURRENT_VIEW.orElse(Objects.requireNonNull(sources, "sources"));
    }

    /** See {@link SourceStore#parseIndexedValues}. The store of a view has the batches, and that of the copy the mappings. */
    Set<BytesRef> readIndexedValues(long seqNo, String indexedName) {
        return getSources().readBatch(seqNo, batch -> {
            int operationIndex = batch == null ? -1 : batch.findOperationIndex(seqNo);
            return batch == null || operationIndex < 0
                    ? Set.of()
                    : Objects.requireNonNull(sources).parseIndexedValues(batch, operationIndex, indexedName);
        });
    }

    /** Returns null if the file does not exist. */
    public byte @Nullable [] readFile(String fileName) throws IOException {
        if (!hasFile(fileName)) {
            return null;
        }
        try (InputStream stream = Files.newInputStream(path.resolve(fileName))) {
            try {
                return stream.readAllBytes();
            } catch (IOException e) {
                throw reportCorruption(fileName, "it is unreadable: " + e);
            }
        }
    }

    /** Replaces the file atomically and durably. */
    public void replaceFile(String fileName, byte[] contents) throws IOException {
        String temporaryName = fileName + ".tmp";
        try (OutputStream stream = createFile(temporaryName)) {
            stream.write(contents);
        }
        syncFile(temporaryName);
        synchronized (this) {
            ensureOpen();
            Files.move(path.resolve(temporaryName), path.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
        }
        IOUtils.fsync(path, true);
    }

    /** A deleted segment stays readable through its mapping. */
    public synchronized void deleteFile(String fileName) throws IOException {
        ensureOpen();
        Files.deleteIfExists(path.resolve(fileName));
    }

    public List<String> listFiles() throws IOException {
        try (Stream<Path> files = FileLookups.exists(path) ? Files.list(path) : Stream.empty()) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    /** Records that the index must be rebuilt, and returns the exception to throw. */
    public CorruptDataException reportCorruption(String fileName, String defect) {
        CorruptDataException exception =
                new CorruptDataException("search index file " + path.resolve(fileName) + " is corrupt: " + defect);
        corruption = exception;
        return exception;
    }

    public @Nullable CorruptDataException getCorruption() {
        return corruption;
    }

    public void ensureOpen() {
        if (closed) {
            throw StoreException.ofUnavailableShard("search index " + path + " is closed");
        }
    }

    /** Runs every later unmapping on {@code executor}. It uses no path, so it may overlap with a successor in the same directory. */
    public void setUnmapExecutor(Executor executor) {
        unmapExecutor = executor;
    }

    public synchronized void close() {
        closed = true;
    }

    public void syncFile(String fileName) throws IOException {
        IOUtils.fsync(path.resolve(fileName), false);
    }

    private synchronized OutputStream createFile(String fileName) throws IOException {
        return Files.newOutputStream(resolveNewFile(fileName));
    }

    /** The caller holds the monitor until it has created the file. */
    private Path resolveNewFile(String fileName) throws IOException {
        ensureOpen();
        if (!created) {
            Files.createDirectories(path);
            created = true;
        }
        return path.resolve(fileName);
    }

    private final class BudgetedStream extends FilterOutputStream {
        private final FileUse use;
        private long allowedBytes;

        BudgetedStream(OutputStream target, FileUse use) {
            super(target);
            this.use = use;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (length > allowedBytes) {
                allowedBytes = Math.max(length, SPACE_CHECK_BYTES);
                switch (use) {
                    case SEGMENT -> diskBudget.requireSegmentSpace(allowedBytes);
                    case CACHE -> diskBudget.requireCacheSpace(allowedBytes);
                }
            }
            allowedBytes -= length;
            out.write(bytes, offset, length);
        }
    }
}
