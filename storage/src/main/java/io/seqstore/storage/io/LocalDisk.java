package io.seqstore.storage.io;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FileLookups;
import io.seqstore.common.MappingBudget;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** The operating system's file system. */
public final class LocalDisk implements Disk {
    /** The JDK copies heap buffers through a cached direct buffer per thread; this bounds its size. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final MappingBudget mappingBudget;

    public LocalDisk() {
        this(MappingBudget.PROCESS);
    }

    LocalDisk(MappingBudget mappingBudget) {
        this.mappingBudget = mappingBudget;
    }

    @Override
    public MappingBudget findMappingBudget() {
        return mappingBudget;
    }

    @Override
    public DiskFile openForWrite(Path path) throws IOException {
        return new ChannelFile(
                path,
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
    }

    @Override
    public DiskFile openForRead(Path path) throws IOException {
        return new ChannelFile(path, FileChannel.open(path));
    }

    @Override
    public MappedFile mapFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            Arena arena = Arena.ofShared();
            MemorySegment memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            mappingBudget.addMapping();
            return new MappedFile(memory, () -> {
                arena.close();
                mappingBudget.removeMapping();
            });
        }
    }

    @Override
    public boolean exists(Path path) throws IOException {
        return FileLookups.exists(path);
    }

    @Override
    public List<String> listNames(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }

    @Override
    public void createDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void createLink(Path link, Path existing) throws IOException {
        Files.createLink(link, existing);
    }

    @Override
    public void deleteRecursively(Path path) throws IOException {
        if (FileLookups.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (String name : listNames(path)) {
                deleteRecursively(path.resolve(name));
            }
        }
        Files.deleteIfExists(path);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    @Override
    public long getUsableBytes(Path directory) throws IOException {
        // This is one system call, but returns 0 for an error. A file store reports that, and parses the table of
        // mounts.
        long usableBytes = directory.toFile().getUsableSpace();
        return usableBytes > 0 ? usableBytes : Files.getFileStore(directory).getUsableSpace();
    }

    private record ChannelFile(Path path, FileChannel channel) implements DiskFile {
        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            for (long position = offset; source.hasRemaining(); ) {
                int byteCount = channel.write(sliceTransfer(source), position);
                source.position(source.position() + byteCount);
                position += byteCount;
            }
        }

        @Override
        public void read(long offset, ByteBuffer target) throws IOException {
            for (long position = offset; target.hasRemaining(); ) {
                int byteCount = channel.read(sliceTransfer(target), position);
                if (byteCount < 0) {
                    throw new EOFException(path + " ends before offset=" + (position + target.remaining()));
                }
                target.position(target.position() + byteCount);
                position += byteCount;
            }
        }

        private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
            return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
