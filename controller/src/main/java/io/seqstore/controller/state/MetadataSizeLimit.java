package io.seqstore.controller.state;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses a transaction after which the metadata could not be snapshotted, published or loaded again. */
record MetadataSizeLimit(long maxBytes) {
    /** A Raft snapshot needs about eight copies of the metadata, and one frame must carry it to a node. */
    static final MetadataSizeLimit DEFAULT =
            new MetadataSizeLimit(Math.min(Runtime.getRuntime().maxMemory() / 24, 256L << 20));

    /** A repeated mapping takes no memory, but at feature level 2 every node checksums it. */
    private static final int REPEATED_MAPPING_DIVISOR = 16;

    /** Changes up to this size, such as of a setting or password, may exceed the limit by a quarter. */
    private static final int MAX_SMALL_GROWTH_BYTES = 1_024;

    /** What clients define. The other kinds serve deletions, or are the dynamic fields of acknowledged writes. */
    private static final Set<String> LIMITED_KINDS = Set.of(
            "index_group",
            "index_template",
            "component_template",
            "legacy_template",
            "lifecycle_policy",
            "snapshot_repository");

    /** A change that adds little to an existing entry can be a revocation. */
    private static final String CREDENTIAL_KIND_PREFIX = "security_";

    private static final int MAX_CREDENTIAL_GROWTH_CHARACTERS = 256;

    /** Throws a status 400 error unless {@code changes} may turn {@code before} into {@code after}. A deletion always may. */
    void checkTransaction(ClusterMetadata before, ClusterMetadata after, List<MetadataChange> changes) {
        long sizeBytes = computeSizeBytes(after);
        if (sizeBytes <= maxBytes || changes.stream().noneMatch(change -> isLimited(before, change))) {
            return;
        }
        long growthBytes = sizeBytes - computeSizeBytes(before);
        int deletedIndexCount = before.getIndices().size() - after.getIndices().size();
        boolean isSmall = deletedIndexCount == 0 && growthBytes <= MAX_SMALL_GROWTH_BYTES;
        // A deletion leaves entries that can be larger than its index.
        if (growthBytes > (long) Math.max(0, deletedIndexCount) * MAX_SMALL_GROWTH_BYTES
                && sizeBytes > maxBytes + (isSmall ? maxBytes / 4 : 0)) {
            throw CapacityLimit.createError(
                    "the change would raise the cluster metadata to " + sizeBytes + " bytes, above the limit of "
                            + maxBytes
                            + "; " + CapacityLimit.METADATA_BYTES.getRemedy());
        }
    }

    private static boolean isLimited(ClusterMetadata before, MetadataChange change) {
        return switch (change) {
            case MetadataChange.PutEntry put ->
                LIMITED_KINDS.contains(put.kind())
                        || (put.kind().startsWith(CREDENTIAL_KIND_PREFIX)
                                && isEnlarged(before.findEntry(put.kind(), put.name()), put));
            case MetadataChange.CreateIndex _, MetadataChange.PutMapping _, MetadataChange.UpdateSettings _ -> true;
            default -> false;
        };
    }

    private static boolean isEnlarged(@Nullable MetadataEntry existing, MetadataChange.PutEntry put) {
        return existing == null || put.json().length() > existing.json().length() + MAX_CREDENTIAL_GROWTH_CHARACTERS;
    }

    static long computeSizeBytes(ClusterMetadata metadata) {
        return metadata.getEncodedBytes() + metadata.getRepeatedMappingBytes() / REPEATED_MAPPING_DIVISOR;
    }
}
