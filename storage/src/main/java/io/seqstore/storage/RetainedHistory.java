package io.seqstore.storage;

/** See {@link History#retainContent}. After {@link #close}, which may be repeated, it reads only an open copy. */
public interface RetainedHistory extends History, AutoCloseable {
    @Override
    void close();
}
