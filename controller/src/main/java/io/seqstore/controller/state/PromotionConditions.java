package io.seqstore.controller.state;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;

/**
 * What an operator has asked of a forced promotion, and what its target was seen to hold. The leader checks them again when it commits.
 *
 * @param empty the shard is to start without documents
 * @param incarnation of the target's process that was asked for its copy
 * @param copyId of the copy that this process had opened, or 0
 * @param markedFailed the metadata already marked that copy failed, as it does for a readable candidate whose files are not the admitted ones
 * @param lostNodes the nodes whose copies may be overwritten although they hold more
 */
public record PromotionConditions(
        boolean empty, long incarnation, long copyId, boolean markedFailed, List<String> lostNodes) {
    public PromotionConditions {
        lostNodes = List.copyOf(lostNodes);
    }

    /** The fields are part of the enclosing record. */
    static PromotionConditions readFrom(WireReader reader) {
        return new PromotionConditions(
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readList(WireReader::readString));
    }

    void writeTo(WireWriter writer) {
        writer.writeBoolean(empty)
                .writeVarLong(incarnation)
                .writeVarLong(copyId)
                .writeBoolean(markedFailed);
        writer.writeCollection(lostNodes, (nodeName, fields) -> fields.writeString(nodeName));
    }
}
