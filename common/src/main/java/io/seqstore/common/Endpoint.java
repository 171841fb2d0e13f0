package io.seqstore.common;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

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

    public static Endpoint readFrom(WireReader reader) {
        return new Endpoint(reader.readString(), reader.readVarInt());
    }

    public void writeTo(WireWriter writer) {
        writer.writeString(host).writeVarInt(port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
