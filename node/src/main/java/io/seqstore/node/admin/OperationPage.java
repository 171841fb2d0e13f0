package io.seqstore.node.admin;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Part of one copy's history. The next page starts at {@code nextSeqNo}. */
public record OperationPage(long globalCheckpoint, long nextSeqNo, List<Entry> operations) {
    /** One operation. The source of a delete is empty. */
    public record Entry(
            long seqNo,
            long term,
            OperationType type,
            String id,
            @Nullable String routing,
            long version,
            byte[] source) {
        static Entry readFrom(WireReader reader) {
            return new Entry(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readEnum(OperationType.values()),
                    reader.readString(),
                    reader.readOptionalString(),
                    reader.readVarLong(),
                    reader.readByteArray());
        }

        static Entry of(Batch batch, int index, SourceReader sources) {
            OperationType type = batch.getType(index);
            byte[] source = type == OperationType.DELETE
                    ? new byte[0]
                    : sources.seek(batch, index).toByteArray();
            return new Entry(
                    batch.getSeqNo(index),
                    batch.getTerm(),
                    type,
                    batch.getId(index),
                    batch.getRouting(index),
                    batch.getVersion(index),
                    source);
        }

        void writeTo(WireWriter writer) {
            writer.writeVarLong(seqNo).writeVarLong(term).writeEnum(type).writeString(id);
            writer.writeOptionalString(routing).writeVarLong(version).writeByteArray(source);
        }
    }

    static OperationPage readFrom(WireReader reader) {
        return new OperationPage(reader.readSignedVarLong(), reader.readVarLong(), reader.readList(Entry::readFrom));
    }

    WireWriter writeTo(WireWriter writer) {
        return writer.writeSignedVarLong(globalCheckpoint)
                .writeVarLong(nextSeqNo)
                .writeCollection(operations, Entry::writeTo);
    }
}
