package io.seqstore.node.catalog;

import static java.util.Objects.requireNonNull;

import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexGroup.Member;
import io.seqstore.node.catalog.name.IndexGroup.Origin;
import io.seqstore.node.catalog.name.IndexNames;

/**
 * Decides the write index of an alias that a restored index joins. A live write index keeps the role. Among restored
 * indices, the highest generation that was the write index of its snapshot has it, in any order of restores. The result is
 * stored in {@code is_write_index}, so nodes of release 0.3.0 follow it too. Pure.
 */
public final class RestoredMembers {
    /** What is known of the present write index of the alias. */
    public enum WriteIndexState {
        /** There is none, or the same restore creates it. */
        UNWRITTEN,
        /** It rolls over through the alias. */
        ROLLS_OVER,
        OTHER
    }

    private RestoredMembers() {}

    /** Returns the member {@code indexName} of {@code snapshotGroup}, with its origin. */
    public static Member createMember(IndexGroup snapshotGroup, String indexName) {
        return requireNonNull(snapshotGroup.findMember(indexName))
                .withOrigin(snapshotGroup.hasWriteIndex(indexName) ? Origin.RESTORED_WRITE_INDEX : Origin.RESTORED);
    }

    /** Returns {@code alias} with the member {@code indexName} of {@code snapshotAlias}. */
    public static IndexGroup addAliasMember(
            IndexGroup alias, WriteIndexState state, IndexGroup snapshotAlias, String indexName) {
        Member restored = createMember(snapshotAlias, indexName);
        Member current = alias.findWriteMember();
        if (current == null && restored.origin() == Origin.RESTORED_WRITE_INDEX && awaitsWriteIndex(alias)) {
            return alias.withMember(restored.withWriteIndex(true));
        }
        if (current == null
                || state == WriteIndexState.UNWRITTEN
                // The transaction is refused if a user has chosen another write index, as in Elasticsearch.
                || (current.origin() == null && current.isWriteIndex() != null)) {
            return alias.withMember(restored);
        }
        Origin origin = getOrigin(current, snapshotAlias);
        if (restored.origin() == Origin.RESTORED_WRITE_INDEX
                && (origin == Origin.RESTORED
                        || (origin == Origin.RESTORED_WRITE_INDEX
                                && IndexNames.GENERATION_ORDER.compare(indexName, current.indexName()) > 0))) {
            return alias.withMember(removeWriteRole(current)).withMember(restored.withWriteIndex(true));
        }
        if (current.origin() == Origin.RESTORED && state != WriteIndexState.ROLLS_OVER) {
            // An alias for reads, which is restored one index at a time.
            return alias.withMember(restored);
        }
        return alias.withMember(current.withWriteIndex(true).withOrigin(origin)).withMember(removeWriteRole(restored));
    }

    /** Returns whether {@code alias} consists of restored indices that have rolled over. */
    private static boolean awaitsWriteIndex(IndexGroup alias) {
        return alias.members().stream().allMatch(member -> member.origin() != null)
                && alias.members().stream().anyMatch(member -> Boolean.FALSE.equals(member.isWriteIndex()));
    }

    /** An index that the snapshot has without the write role is like one restored from there. */
    private static Origin getOrigin(Member current, IndexGroup snapshotAlias) {
        if (current.origin() != null) {
            return current.origin();
        }
        return snapshotAlias.findMember(current.indexName()) == null || snapshotAlias.hasWriteIndex(current.indexName())
                ? Origin.LIVE
                : Origin.RESTORED;
    }

    private static Member removeWriteRole(Member member) {
        return member.isWriteIndex() == null ? member : member.withWriteIndex(false);
    }
}
