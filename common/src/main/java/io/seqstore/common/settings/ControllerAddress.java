package io.seqstore.common.settings;

import io.seqstore.common.Endpoint;

/** One element of {@code cluster.controllers}: a node name and its transport endpoint. */
public record ControllerAddress(String name, Endpoint endpoint) {
    public static ControllerAddress parse(String text) {
        int separator = text.indexOf('@');
        if (separator <= 0) {
            throw new IllegalArgumentException("expected name@host:port, found [" + text + "]");
        }
        return new ControllerAddress(text.substring(0, separator), Endpoint.parse(text.substring(separator + 1)));
    }

    @Override
    public String toString() {
        return name + "@" + endpoint;
    }
}
