package io.seqstore.node.archive;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexArchive;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** The names of archive snapshots, and the keys of their blobs. */
public final class ArchiveKeys {
    public static final String ROOT_DIRECTORY = "archives";

    private static final Pattern SNAPSHOT_NAME = Pattern.compile("archive\\.[a-z0-9_.+-]*\\.[0-9a-f]{32}");
    private static final int MAX_INDEX_NAME_LENGTH = 150;

    private ArchiveKeys() {}

    public static String createSnapshotName(String indexName, UUID id) {
        String name = indexName.replaceAll("[^a-z0-9_.+-]", "_").replaceAll("^\\.+", "");
        return "archive." + name.substring(0, Math.min(name.length(), MAX_INDEX_NAME_LENGTH)) + "."
                + id.toString().replace("-", "");
    }

    public static boolean isArchiveName(String snapshotName) {
        return SNAPSHOT_NAME.matcher(snapshotName).matches();
    }

    /** Holds everything of the snapshot but its description. */
    public static String getDirectory(String snapshotName) {
        if (!isArchiveName(snapshotName)) {
            throw StoreException.ofIllegalArgument("[" + snapshotName + "] is not the name of an archive");
        }
        return ROOT_DIRECTORY + "/" + snapshotName;
    }

    static String getDataKey(String snapshotName, UUID blobId) {
        return getDirectory(snapshotName) + "/" + blobId + ".data";
    }

    static String getSearchKey(String snapshotName, UUID blobId) {
        return getDirectory(snapshotName) + "/" + blobId + ".search";
    }

    /** Returns the names, within the directory, of the blobs that an upload has written. */
    public static List<String> listBlobNames(IndexArchive.Shard shard) {
        return listBlobNames(shard.blobId());
    }

    static List<String> listBlobNames(UUID blobId) {
        return List.of(blobId + ".data", blobId + ".search");
    }

    public static boolean isBlobName(String name) {
        return name.endsWith(".data") || name.endsWith(".search");
    }
}
