package io.seqstore.search.execution;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.value.FieldTypes;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator adds to the body of a search. No client can set it.
 *
 * @param knownTypes what an earlier query phase of this search has found; never modified
 * @param lastHit the last hit of a scroll's previous page
 * @param lastShardIndex documents whose values equal {@code search_after} are skipped in the shards up to this one
 */
public record SearchState(FieldTypes knownTypes, @Nullable Hit lastHit, int lastShardIndex) {
    public static SearchState readFrom(WireReader reader) {
        FieldTypes knownTypes = new FieldTypes();
        knownTypes.mergeFrom(reader);
        return new SearchState(knownTypes, reader.readBoolean() ? Hit.readFrom(reader) : null, reader.readInt());
    }

    public void writeTo(WireWriter writer) {
        knownTypes.writeTo(writer);
        writer.writeBoolean(lastHit != null);
        if (lastHit != null) {
            lastHit.writeTo(writer);
        }
        writer.writeInt(lastShardIndex);
    }
}
