package io.seqstore.node.snapshot.blob;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Blobs with keys of the form {@code directory/name}, which every node can reach. A blob is absent only if the store says
 * so; any other failure is an {@link IOException}. All methods block. Thread-safe.
 */
public interface BlobStore {
    /** Excludes the holders of other locks of the store, on any node, unless its own holder stalls. */
    interface Lock extends Closeable {
        /** Throws unless no other lock has been acquired since this one. */
        void confirmOwnership() throws IOException;
    }

    /** Returns the text from which {@link BlobStores#openStore} opens this store. */
    String getLocation();

    /** Returns the names in alphabetical order. */
    List<String> listNames(String directory) throws IOException;

    /** Returns -1 if the blob is absent. */
    long findSize(String key) throws IOException;

    /** The stream or this method throws {@link NoSuchFileException} if the blob is absent. */
    InputStream openBlob(String key) throws IOException;

    /** Durably creates a blob of any size, under a key that was never used. */
    void createBlob(String key, IOConsumer<OutputStream> contentWriter) throws IOException;

    /**
     * Atomically and durably replaces a small blob. The caller holds a lock, and the call fails if the holder of a later
     * one changes the blob meanwhile.
     *
     * @param updater receives the content, or null if the blob is absent
     */
    void updateBlob(String key, IOFunction<byte @Nullable [], byte[]> updater) throws IOException;

    /** Durably deletes blobs. */
    void deleteBlobs(String directory, List<String> names) throws IOException;

    /** Returns null if the store is locked. */
    @Nullable
    Lock tryLock() throws IOException;
}
