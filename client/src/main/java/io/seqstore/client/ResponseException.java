package io.seqstore.client;

import java.io.IOException;

/** A response whose status is not 2xx. */
public final class ResponseException extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;

    ResponseException(String request, ClientResponse response) {
        super(request + " failed with " + response.describeError());
        status = response.status();
    }

    public int getStatus() {
        return status;
    }
}
