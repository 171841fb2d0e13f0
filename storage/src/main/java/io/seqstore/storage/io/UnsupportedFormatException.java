package io.seqstore.storage.io;

import java.io.IOException;

/** An intact file has a format version that this release does not read. It must never be treated as corrupt. */
public final class UnsupportedFormatException extends IOException {
    private static final long serialVersionUID = 1;

    public UnsupportedFormatException(String message) {
        super(message);
    }
}
