package io.seqstore.search.query;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Errors about a field that count only if no shard can use the field, because one index can lack it, or have it with
 * another dynamic type. Not thread-safe.
 */
public final class FieldErrors {
    /** The starts of the uses that are never recorded as valid. Ignoring their errors would change the meaning of a request. */
    private static final List<String> DEFINITE_USES =
            List.of("value in the sort by ", "[missing] of ", "unanswerable ");

    private final Set<String> validUses = new HashSet<>();
    private final Map<String, StoreException> errorsByUse = new TreeMap<>();

    /** @param use names the field and what the request does with it */
    public void recordValidUse(String use) {
        validUses.add(use);
        errorsByUse.remove(use);
    }

    public void recordError(String use, StoreException error) {
        if (!validUses.contains(use)) {
            errorsByUse.putIfAbsent(use, error);
        }
    }

    public void writeTo(WireWriter writer) {
        writer.writeCollection(validUses, (use, output) -> output.writeString(use))
                .writeVarInt(errorsByUse.size());
        errorsByUse.forEach((use, error) -> writer.writeString(use).writeException(error));
    }

    public void mergeFrom(WireReader reader) {
        reader.readList(WireReader::readString).forEach(this::recordValidUse);
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            recordError(reader.readString(), reader.readException());
        }
    }

    /** Throws the first error that no further shard could have made valid, which counts even if some shards failed. */
    public void throwFirstDefiniteError() {
        errorsByUse.forEach((use, error) -> {
            if (DEFINITE_USES.stream().anyMatch(use::startsWith)) {
                throw error;
            }
        });
    }

    public void throwFirstError() {
        if (!errorsByUse.isEmpty()) {
            throw errorsByUse.values().iterator().next();
        }
    }
}
