package io.seqstore.node.snapshot.blob;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Blobs with keys of the form {@code directory/name}, which every node can reach. A blob is absent only if the store says
 * so, by a {@link NoSuchFileException}, and a read-only store throws {@link AccessDeniedException} for a new blob. Either answer can be false, and
 * a listing can omit names, so no caller deletes data because of one such answer. Thread-safe.
 *
 * <p>Every method blocks, on a hung mount without a limit, so call it on a platform thread that serves only this store. A
 * store does not know whether it is the registered one: {@code Repository} checks that.
 */
public interface BlobStore {
    /** Excludes the holders of other locks of the store, on any node. */
    interface Lock extends Closeable {
        /** Returns whether another node can take the lock from a holder that stalls. */
        boolean canExpire();

        /** Throws unless no other lock has been acquired since this one. */
        void confirmOwnership() throws IOException;
    }

    /** Returns the text from which {@link BlobStores#openStore} opens this store. */
    String getLocation();

    /** Returns whether blobs can be listed in {@code directory}, which they cannot in a mount point without its share. */
    boolean hasDirectory(String directory) throws IOException;

    /** No other method creates a directory, because that would write to the local disk of a node without the mount. */
    void createDirectory(String directory) throws IOException;

    /** Returns the names in alphabetical order. Throws unless {@link #hasDirectory} holds. */
    List<String> listNames(String directory) throws IOException;

    /** As {@link #listNames}, for the names with {@code suffix}, each with the result of {@link #findSize}. */
    SortedMap<String, Long> listSizes(String directory, String suffix) throws IOException;

    /** Returns the names in either of two listings, so that one short listing hides nothing. An absent directory is empty. */
    default SortedSet<String> listNamesTwice(String directory) throws IOException {
        SortedSet<String> names = new TreeSet<>();
        for (int count = 0; count < 2; count++) {
            try {
                names.addAll(listNames(directory));
            } catch (NoSuchFileException _) {
                // Only a file system has directories.
            }
        }
        return names;
    }

    /** Returns -1 if the blob is absent. */
    long findSize(String key) throws IOException;

    /** Returns the whole of a small blob. */
    byte[] readBlob(String key) throws IOException;

    /** Returns {@code length} bytes from {@code offset}, or fewer if the blob ends before that. {@code length} is positive. */
    byte[] readRange(String key, long offset, int length) throws IOException;

    /** Durably creates a blob of any size, under a key that was never used. */
    void createBlob(String key, IOConsumer<OutputStream> contentWriter) throws IOException;

    /** Creates an empty blob unless it exists. Returns false if access is denied twice, as to a read-only store. */
    default boolean tryCreateEmptyBlob(String key) throws IOException {
        for (int count = 0; count < 2; count++) {
            try {
                if (findSize(key) < 0) {
                    createBlob(key, _ -> {});
                }
                return true;
            } catch (FileAlreadyExistsException _) {
                return true;
            } catch (AccessDeniedException _) {
                // Credentials and permissions can be changing.
            }
        }
        return false;
    }

    /**
     * Returns true if locks can expire, and {@link #updateBlob} fails after a concurrent change instead. Some servers do not count a deletion
     * as a change, and {@link #deleteBlobs} has no condition.
     */
    boolean hasConditionalWrites();

    /**
     * Atomically and durably replaces a small blob. The caller holds a lock, unless the store {@link #hasConditionalWrites}.
     *
     * @param updater receives the content, or null if the blob is absent
     */
    void updateBlob(String key, IOFunction<byte @Nullable [], byte[]> updater) throws IOException;

    /** Durably deletes those of the blobs that exist. */
    void deleteBlobs(String directory, List<String> names) throws IOException;

    /** Deletes {@code directory}, which must be empty, if it exists. */
    void deleteDirectory(String directory) throws IOException;

    /** Returns null if the store is locked. */
    @Nullable
    Lock tryLock() throws IOException;

    /** Returns whether this process holds a lock that cannot expire. */
    boolean isLockedByThisProcess() throws IOException;

    /** Prepares the lock {@code key}, so that a node with read-only access can share it later. */
    void createSharedLock(String key) throws IOException;

    /** Acquires the lock {@code key} with other readers or alone, in any cluster. Returns null if a conflicting lock is held. */
    @Nullable
    Closeable tryLockKey(String key, boolean isShared) throws IOException;
}
