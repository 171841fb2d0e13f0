package io.seqstore.common.metadata;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The configuration of a node process.
 *
 * @param hostId the failure domain inside a rack
 */
public record NodeDescriptor(
        String name,
        String rack,
        String hostId,
        Endpoint transportEndpoint,
        Endpoint httpEndpoint,
        boolean hasControllerRole,
        boolean hasDataRole,
        Release release) {
    /** Describes a process of this build. */
    public NodeDescriptor(
            String name,
            String rack,
            String hostId,
            Endpoint transportEndpoint,
            Endpoint httpEndpoint,
            boolean hasControllerRole,
            boolean hasDataRole) {
        this(name, rack, hostId, transportEndpoint, httpEndpoint, hasControllerRole, hasDataRole, Release.CURRENT);
    }

    public static NodeDescriptor readFrom(WireReader reader) {
        return reader.readRecord(NodeDescriptor::readFields);
    }

    private static NodeDescriptor readFields(WireReader reader) {
        return new NodeDescriptor(
                reader.readString().intern(),
                reader.readString().intern(),
                reader.readString(),
                reader.readEndpoint(),
                reader.readEndpoint(),
                reader.readBoolean(),
                reader.readBoolean(),
                Release.readFrom(reader));
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeString(name).writeString(rack).writeString(hostId);
        writer.writeEndpoint(transportEndpoint).writeEndpoint(httpEndpoint);
        writer.writeBoolean(hasControllerRole).writeBoolean(hasDataRole);
        release.writeTo(writer);
    }
}
