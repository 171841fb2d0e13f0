package io.seqstore.node.snapshot.restore;

import io.seqstore.common.StoreException;
import io.seqstore.node.catalog.name.IndexNames;

/** The {@code rename_pattern} and {@code rename_replacement} of a restore. */
public record IndexRenaming(String pattern, String replacement) {
    public static final IndexRenaming NONE = new IndexRenaming("^", "");

    /**
     * Returns the name under which {@code indexName} is restored, or throws a status 400 error. A backing index becomes a plain
     * index if the replacement removes its prefix, and otherwise follows the name of its data stream.
     */
    public String renameIndex(String indexName) {
        String streamName = IndexNames.getResourceName(indexName);
        String targetName = replaceMatches(indexName);
        if (streamName.equals(indexName) || !targetName.startsWith(IndexNames.BACKING_INDEX_PREFIX)) {
            if (!targetName.equals(indexName)) {
                IndexNames.validateName(targetName, false);
            }
            return targetName;
        }
        String unprefixedName = indexName.substring(IndexNames.BACKING_INDEX_PREFIX.length());
        String targetStreamName = replaceMatches(streamName);
        if (!targetStreamName.equals(streamName)) {
            IndexNames.validateName(targetStreamName, false);
            return IndexNames.BACKING_INDEX_PREFIX + targetStreamName + unprefixedName.substring(streamName.length());
        }
        if (!targetName.equals(indexName) || !replaceMatches(unprefixedName).equals(unprefixedName)) {
            throw StoreException.ofIllegalArgument("[rename_pattern] must match the name of data stream [" + streamName
                    + "], or the whole name of its backing index [" + indexName + "]");
        }
        return indexName;
    }

    private String replaceMatches(String name) {
        try {
            return name.replaceAll(pattern, replacement);
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw StoreException.ofIllegalArgument(
                    "invalid [rename_pattern] or [rename_replacement]: " + e.getMessage());
        }
    }
}
