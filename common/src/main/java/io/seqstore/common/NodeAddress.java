package io.seqstore.common;

/** A node name with its transport endpoint. An endpoint alone identifies no node, because addresses are reassigned. */
public record NodeAddress(String name, Endpoint endpoint) {
    public static NodeAddress parse(String text) {
        int separator = text.indexOf('@');
        if (separator <= 0) {
            throw new IllegalArgumentException("expected name@host:port, found [" + text + "]");
        }
        return new NodeAddress(text.substring(0, separator), Endpoint.parse(text.substring(separator + 1)));
    }

    @Override
    public String toString() {
        return name + "@" + endpoint;
    }
}
