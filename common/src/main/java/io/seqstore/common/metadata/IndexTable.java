package io.seqstore.common.metadata;

import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The indices of one metadata version, with the lookups and totals that would otherwise need a scan of them. Immutable.
 *
 * @param pendingSuccessors by name, the indices with {@link IndexSettings#ROLLOVER_SOURCE_ID_KEY}
 * @param copyCount the number of primaries and replicas that the settings ask for
 */
record IndexTable(
        TreePMap<Long, IndexMetadata> byId,
        TreePMap<String, IndexMetadata> byName,
        TreePMap<String, IndexMetadata> pendingSuccessors,
        MappingTable mappings,
        long copyCount) {
    static final IndexTable EMPTY =
            new IndexTable(TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), MappingTable.EMPTY, 0);

    IndexTable applyDelta(MetadataDelta delta) {
        IndexTable table = this;
        for (long indexId : delta.deletedIndexIds()) {
            table = table.replaceIndex(table.byId.get(indexId), null);
        }
        for (IndexMetadata index : delta.changedIndices()) {
            table = table.replaceIndex(table.byId.get(index.indexId()), index);
        }
        return table;
    }

    /** Returns the ids of the indices whose records {@code delta} changes, without repetitions. */
    static List<Long> listChangedIds(MetadataDelta delta) {
        List<Long> indexIds = new ArrayList<>(delta.deletedIndexIds());
        delta.changedIndices().forEach(index -> indexIds.add(index.indexId()));
        return indexIds.stream().distinct().toList();
    }

    /** Returns the encoder for the checksum of a record of this table. */
    BiConsumer<IndexMetadata, WireWriter> getEncoder(boolean digestsMappings) {
        return digestsMappings
                ? (index, writer) -> index.writeTo(writer, mappings::writeDigest)
                : IndexMetadata::writeTo;
    }

    private IndexTable replaceIndex(@Nullable IndexMetadata previous, @Nullable IndexMetadata updated) {
        TreePMap<Long, IndexMetadata> newById = byId;
        TreePMap<String, IndexMetadata> newByName = byName;
        TreePMap<String, IndexMetadata> newSuccessors = pendingSuccessors;
        if (previous != null) {
            newById = newById.minus(previous.indexId());
            newByName = newByName.minus(previous.name());
            newSuccessors = newSuccessors.minus(previous.name());
        }
        if (updated != null) {
            newById = newById.plus(updated.indexId(), updated);
            newByName = newByName.plus(updated.name(), updated);
            if (updated.settings().getValues().containsKey(IndexSettings.ROLLOVER_SOURCE_ID_KEY)) {
                newSuccessors = newSuccessors.plus(updated.name(), updated);
            }
        }
        return new IndexTable(
                newById,
                newByName,
                newSuccessors,
                mappings.countReferences(updated, 1).countReferences(previous, -1),
                copyCount + countCopies(updated) - countCopies(previous));
    }

    private static int countCopies(@Nullable IndexMetadata index) {
        return index == null || index.settings().getArchive() != null
                ? 0
                : index.getShardCount() * index.settings().getCopyCount();
    }
}
