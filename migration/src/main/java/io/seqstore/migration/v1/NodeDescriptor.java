package io.seqstore.migration.v1;

import io.seqstore.common.Endpoint;
import io.seqstore.common.wire.WireReader;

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
        boolean hasDataRole) {
    public static NodeDescriptor readFrom(WireReader reader) {
        return new NodeDescriptor(
                reader.readString().intern(),
                reader.readString().intern(),
                reader.readString(),
                reader.readEndpoint(),
                reader.readEndpoint(),
                reader.readBoolean(),
                reader.readBoolean());
    }
}
