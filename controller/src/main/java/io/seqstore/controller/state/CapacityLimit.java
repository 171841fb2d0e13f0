package io.seqstore.controller.state;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The limits that a growing cluster reaches, at which a write cannot create its index until an operator acts. */
public enum CapacityLimit {
    /** Counts primaries and replicas. */
    SHARDS("delete indices, or add data nodes"),
    METADATA_BYTES("delete indices or templates, or give the nodes more heap"),
    ALIASES_AND_DATA_STREAMS("delete aliases or data streams");

    static final int MAX_COPIES_PER_DATA_NODE = 5_000;
    static final int MAX_ENTRIES_PER_KIND = 50_000;

    private static final String ERROR_TYPE = "validation_exception";
    private static final int WARNING_PERCENT = 80;

    private final String remedy;

    CapacityLimit(String remedy) {
        this.remedy = remedy;
    }

    static StoreException createError(String reason) {
        return new StoreException(400, ERROR_TYPE, reason);
    }

    /** Returns whether a transaction failed with {@code failure} because it would exceed a limit. */
    public static boolean isExceededIn(StoreException failure) {
        return failure.getType().equals(ERROR_TYPE);
    }

    /** Describes each limit of which {@link #WARNING_PERCENT} or more is used. */
    public static List<String> listWarnings(ClusterMetadata metadata) {
        return Arrays.stream(values())
                .filter(limit -> 100 * limit.getUsage(metadata) >= WARNING_PERCENT * limit.getMaximum(metadata))
                .map(limit -> limit.getLabel() + "=" + limit.getUsage(metadata) + " of at most "
                        + limit.getMaximum(metadata) + "; " + limit.remedy)
                .toList();
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    String getRemedy() {
        return remedy;
    }

    public long getUsage(ClusterMetadata metadata) {
        return switch (this) {
            case SHARDS -> countAssignableCopies(metadata, 0, 0);
            case METADATA_BYTES -> MetadataSizeLimit.computeSizeBytes(metadata);
            case ALIASES_AND_DATA_STREAMS -> metadata.getEntries("index_group").size();
        };
    }

    /** Includes the added shards and copies, whose counts can be negative. A node holds at most one copy of a shard. */
    static long countAssignableCopies(ClusterMetadata metadata, long addedShardCount, long addedCopyCount) {
        return Math.min(
                metadata.getCopyCount() + addedCopyCount,
                (metadata.getShards().size() + addedShardCount) * countDataNodes(metadata));
    }

    private static long countDataNodes(ClusterMetadata metadata) {
        return Math.max(
                1,
                metadata.getNodes().stream()
                        .filter(node -> node.descriptor().hasDataRole())
                        .count());
    }

    /** That of {@link #METADATA_BYTES} follows this process's heap, and applies while it is the controller leader. */
    public long getMaximum(ClusterMetadata metadata) {
        return switch (this) {
            case SHARDS -> MAX_COPIES_PER_DATA_NODE * countDataNodes(metadata);
            case METADATA_BYTES -> MetadataSizeLimit.DEFAULT.maxBytes();
            case ALIASES_AND_DATA_STREAMS -> MAX_ENTRIES_PER_KIND;
        };
    }
}
