package io.seqstore.replication.port;

import java.io.IOException;

/** A file copy would leave the disk at its flood stage, even without the files that it replaces. */
public final class InsufficientSpaceException extends IOException {
    private static final long serialVersionUID = 1L;

    public InsufficientSpaceException(long missingBytes, long availableBytes) {
        super("missingBytes=" + missingBytes + " of the file copy exceed availableBytes=" + availableBytes
                + " above the flood stage");
    }
}
