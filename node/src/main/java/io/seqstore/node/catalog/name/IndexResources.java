package io.seqstore.node.catalog.name;

import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.DataStreamMembers;
import java.util.List;
import java.util.function.Predicate;

/** Maps what a request addresses to resources: the names of indices and data streams on which a role grants privileges. */
public final class IndexResources {
    private IndexResources() {}

    /**
     * Returns the resources that a request for {@code name} needs, all of them. A backing index needs its data stream, and an alias
     * its indices. The result for a pattern covers every index or data stream that it can match.
     */
    public static List<String> listResources(ClusterMetadata metadata, String name) {
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        if (group != null && !group.isDataStream()) {
            return group.listIndexNames().stream()
                    .map(IndexNames::getResourceName)
                    .toList();
        }
        if (name.startsWith(IndexNames.BACKING_INDEX_PREFIX) && Wildcards.isPattern(name)) {
            return List.of(toStreamPattern(name));
        }
        return List.of(IndexNames.getResourceName(name));
    }

    /** As {@link #listResources}, for a write of documents, which needs only the write index of an alias. */
    public static List<String> listWriteResources(ClusterMetadata metadata, String name) {
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        IndexGroup.Member member = group == null || group.isDataStream() ? null : group.findWriteMember();
        return listResources(metadata, member == null ? name : member.indexName());
    }

    /** The end of the literal prefix can be a part of the date and generation that follow the name of the data stream. */
    private static String toStreamPattern(String backingPattern) {
        int startIndex = IndexNames.BACKING_INDEX_PREFIX.length();
        int endIndex = backingPattern.indexOf('*');
        while (endIndex > startIndex && "-.0123456789".indexOf(backingPattern.charAt(endIndex - 1)) >= 0) {
            endIndex--;
        }
        return backingPattern.substring(startIndex, endIndex) + "*";
    }

    /** Returns whether a request can reach the index by its own name, or through the data stream to which it was added. */
    public static boolean isResolvedIndexAllowed(
            ClusterMetadata metadata, Predicate<String> isAllowed, String indexName) {
        if (isAllowed.test(IndexNames.getResourceName(indexName))) {
            return true;
        }
        String streamName = DataStreamMembers.findStreamOfAddedIndex(metadata, indexName);
        return streamName != null && isAllowed.test(streamName);
    }

    /** Throws a 403 that names only {@code requestedName} unless {@link #isResolvedIndexAllowed}. */
    public static void checkResolvedIndex(
            ClusterMetadata metadata, Predicate<String> isAllowed, String indexName, String requestedName) {
        if (!isResolvedIndexAllowed(metadata, isAllowed, indexName)) {
            throw createForbiddenError(requestedName);
        }
    }

    static StoreException createForbiddenError(String requestedName) {
        return new StoreException(403, "security_exception", "action is unauthorized on index [" + requestedName + "]");
    }
}
