package io.seqstore.node.indexing.plan;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.OptionalLong;

/**
 * A replica's request for the list of its primary's segments. The primary holds it until it has something new.
 *
 * @param sealedSeqNo the end of the replica's segments
 * @param requiredSeqNo the primary seals the operations up to it now, if they are not sealed yet
 * @param knownVersion the version of the replica's previous listing
 */
public record ListingRequest(long sealedSeqNo, long requiredSeqNo, OptionalLong knownVersion) {
    public boolean isAnsweredBy(long primarySealedSeqNo, long primaryVersion) {
        return primarySealedSeqNo >= Math.max(sealedSeqNo, requiredSeqNo)
                && (primarySealedSeqNo > sealedSeqNo || !knownVersion.equals(OptionalLong.of(primaryVersion)));
    }

    public static ListingRequest readFrom(WireReader reader) {
        return new ListingRequest(
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readBoolean() ? OptionalLong.of(reader.readLong()) : OptionalLong.empty());
    }

    public WireWriter writeTo(WireWriter writer) {
        writer.writeSignedVarLong(sealedSeqNo).writeSignedVarLong(requiredSeqNo).writeBoolean(knownVersion.isPresent());
        knownVersion.ifPresent(writer::writeLong);
        return writer;
    }
}
