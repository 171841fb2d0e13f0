package io.seqstore.storage.io;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An in-memory disk for tests and simulation. Paths are absolute. Closing a file has no effect, so a process crash is
 * simulated by abandoning the objects that use the disk.
 */
public final class MemoryDisk implements Disk {
    /** Called before each mutation. An exception prevents the mutation. */
    @FunctionalInterface
    public interface FaultHook {
        /** The {@code operation} is write, sync, create, rename, delete or sync_directory. */
        void beforeOperation(String operation, Path path) throws IOException;
    }

    private record DirectoryChange(Path directory, Consumer<Map<Path, MemoryInode>> action) {}

    private final Map<Path, MemoryInode> entries = new TreeMap<>();
    private final Map<Path, MemoryInode> durableEntries = new TreeMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private volatile FaultHook faultHook = (operation, path) -> {};
    private volatile boolean readsFailing;
    private final Map<MemoryInode, Long> badOffsets = new ConcurrentHashMap<>();
    private volatile long usableBytes = Long.MAX_VALUE;

    public void setReadsFailing(boolean readsFailing) {
        this.readsFailing = readsFailing;
    }

    /** Fails the reads of the file at {@code path} that include {@code offset}, until it is replaced. */
    public void setBadSector(Path path, long offset) throws IOException {
        badOffsets.put(getInode(path), offset);
    }

    public void setUsableBytes(long usableBytes) {
        this.usableBytes = usableBytes;
    }

    @Override
    public long getUsableBytes(Path directory) {
        return usableBytes;
    }

    public void setFaultHook(FaultHook faultHook) {
        this.faultHook = faultHook;
    }

    /**
     * Returns the disk as it could be after a power loss now. A random prefix of the unsynced directory changes
     * survives, and each unsynced write survives whole, in part or not at all. This disk is unchanged, so the result
     * also serves as an old disk image.
     */
    public synchronized MemoryDisk copyAfterPowerLoss(RandomGenerator random) {
        Map<Path, MemoryInode> survivors = new TreeMap<>(durableEntries);
        unsyncedChanges
                .subList(0, random.nextInt(unsyncedChanges.size() + 1))
                .forEach(change -> change.action.accept(survivors));
        MemoryDisk copy = new MemoryDisk();
        survivors.forEach((path, inode) -> {
            if (copy.exists(requireNonNull(path.getParent()))) {
                copy.entries.put(path, inode.copyAfterPowerLoss(random));
            }
        });
        copy.durableEntries.putAll(copy.entries);
        return copy;
    }

    /** Returns the paths of all non-empty files. */
    public synchronized List<Path> listFiles() {
        return entries.keySet().stream()
                .filter(path -> requireNonNull(entries.get(path)).getSize() > 0)
                .toList();
    }

    /** Inverts one byte, as a media error would. */
    public void corruptByte(Path path, long offset) throws IOException {
        getInode(path).corruptByte(Math.toIntExact(offset));
    }

    @Override
    public synchronized DiskFile openForWrite(Path path) throws IOException {
        createEntry(path);
        return openForRead(path);
    }

    @Override
    public DiskFile openForRead(Path path) throws IOException {
        return new OpenFile(path, getInode(path));
    }

    @Override
    public MappedFile mapFile(Path path) throws IOException {
        return new MappedFile(getInode(path).getMemory(), () -> {});
    }

    @Override
    public synchronized boolean exists(Path path) {
        return path.getParent() == null || entries.containsKey(path);
    }

    @Override
    public synchronized List<String> listNames(Path directory) {
        return entries.keySet().stream()
                .filter(path -> directory.equals(path.getParent()))
                .map(path -> path.getFileName().toString())
                .toList();
    }

    @Override
    public void createDirectory(Path directory) throws IOException {
        createEntry(directory);
    }

    @Override
    public synchronized void rename(Path source, Path target) throws IOException {
        MemoryInode inode = getInode(source);
        changeDirectory("rename", target, map -> {
            map.remove(source);
            map.put(target, inode);
        });
    }

    @Override
    public synchronized void createLink(Path link, Path existing) throws IOException {
        MemoryInode inode = getInode(existing);
        changeDirectory("create", link, map -> map.put(link, inode));
    }

    @Override
    public synchronized void deleteRecursively(Path path) throws IOException {
        if (exists(path)) {
            for (String name : listNames(path)) {
                deleteRecursively(path.resolve(name));
            }
            changeDirectory("delete", path, map -> map.keySet().removeIf(entry -> entry.startsWith(path)));
        }
    }

    @Override
    public synchronized void syncDirectory(Path directory) throws IOException {
        faultHook.beforeOperation("sync_directory", directory);
        for (Iterator<DirectoryChange> changes = unsyncedChanges.iterator(); changes.hasNext(); ) {
            DirectoryChange change = changes.next();
            if (change.directory.equals(directory)) {
                change.action.accept(durableEntries);
                changes.remove();
            }
        }
    }

    private synchronized void createEntry(Path path) throws IOException {
        if (!exists(requireNonNull(path.getParent()))) {
            throw new NoSuchFileException(path.toString());
        }
        if (!exists(path)) {
            MemoryInode inode = new MemoryInode();
            changeDirectory("create", path, map -> map.put(path, inode));
        }
    }

    private void changeDirectory(String operation, Path path, Consumer<Map<Path, MemoryInode>> action)
            throws IOException {
        faultHook.beforeOperation(operation, path);
        action.accept(entries);
        unsyncedChanges.add(new DirectoryChange(requireNonNull(path.getParent()), action));
    }

    private synchronized MemoryInode getInode(Path path) throws NoSuchFileException {
        MemoryInode inode = entries.get(path);
        if (inode == null) {
            throw new NoSuchFileException(path.toString());
        }
        return inode;
    }

    private final class OpenFile implements DiskFile {
        private final Path path;
        private final MemoryInode inode;

        OpenFile(Path path, MemoryInode inode) {
            this.path = path;
            this.inode = inode;
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            faultHook.beforeOperation("write", path);
            inode.write(Math.toIntExact(offset), source);
        }

        @Override
        public void read(long offset, ByteBuffer target) throws IOException {
            long badOffset = badOffsets.isEmpty() ? -1 : badOffsets.getOrDefault(inode, -1L);
            if (readsFailing || (offset <= badOffset && badOffset < offset + target.remaining())) {
                throw new IOException("injected read error in " + path);
            }
            if (offset + target.remaining() > inode.getSize()) {
                throw new EOFException(path + " ends before offset=" + (offset + target.remaining()));
            }
            inode.read((int) offset, target);
        }

        @Override
        public long getSize() {
            return inode.getSize();
        }

        @Override
        public void truncate(long size) {
            inode.truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() throws IOException {
            try {
                faultHook.beforeOperation("sync", path);
            } catch (IOException e) {
                inode.markClean();
                throw e;
            }
            inode.sync();
        }

        @Override
        public void close() {}
    }
}
