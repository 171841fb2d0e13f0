package io.seqstore.common;

/** A host name or address with a TCP port. */
public record Endpoint(String host, int port) {
    /** Parses {@code host:port}; an IPv6 address is in brackets. */
    public static Endpoint parse(String text) {
        int separator = text.lastIndexOf(':');
        if (separator <= 0) {
            throw new IllegalArgumentException("expected host:port, found [" + text + "]");
        }
        return new Endpoint(
                text.substring(0, separator).replaceAll("^\\[|]$", ""),
                Integer.parseInt(text.substring(separator + 1)));
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
