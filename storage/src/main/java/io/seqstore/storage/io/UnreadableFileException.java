package io.seqstore.storage.io;

import java.io.IOException;

/** A read of an open file failed. A bad sector causes that permanently, and a detached volume temporarily. */
public final class UnreadableFileException extends IOException {
    private static final long serialVersionUID = 1;

    public UnreadableFileException(String message, Throwable cause) {
        super(message, cause);
    }
}
