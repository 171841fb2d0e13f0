package io.seqstore.storage.io;

import java.io.IOException;

/** A file that is opened on first use. Thread-safe. */
public interface ReadableFile extends AutoCloseable {
    byte[] readBytes(long offset, int length) throws IOException;

    /** Maps the file at once, so that the result stays readable after this object is closed and the file is deleted. */
    LazyMapping openMapping() throws IOException;

    @Override
    void close();
}
