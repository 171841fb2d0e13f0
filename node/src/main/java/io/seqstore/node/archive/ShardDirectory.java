package io.seqstore.node.archive;

import com.github.luben.zstd.Zstd;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * What opens an archived shard. It ends the search blob. Only {@code searchIndex} and {@code search} depend on the format of the search
 * index, and the data blob has an id of its own, so a later release can read the documents and add another search blob beside them.
 *
 * <pre>
 * directory = header blobId:uuid dataBlobId:uuid data:chunks search:chunks rawLength:var length:var zstd checksum      magic SQAD
 * chunks    = length:var crc32c:int32*                                                              one per 64 KiB
 * zstd      = length:var history length:var searchIndex
 * </pre>
 *
 * @param history see {@link ArchivedHistory}
 * @param search the blob up to this directory
 * @param searchIndex see {@link ArchivedIndex}
 */
@SuppressWarnings("ArrayRecordComponent")
record ShardDirectory(
        UUID blobId, UUID dataBlobId, ChunkedBlob data, byte[] history, ChunkedBlob search, byte[] searchIndex) {
    /** Takes one request. */
    static ShardDirectory readDirectory(BlobStore store, String snapshotName, IndexArchive.Shard shard)
            throws IOException {
        String key = ArchiveKeys.getSearchKey(snapshotName, shard.blobId());
        WireReader reader = FileFormat.ARCHIVE_DIRECTORY.decodeContent(
                store.readRange(key, shard.directoryOffset(), shard.directoryLength()), Path.of(key));
        UUID blobId = new UUID(reader.readLong(), reader.readLong());
        if (!blobId.equals(shard.blobId())) {
            throw new CorruptDataException(key + " has the directory of blobId=" + blobId);
        }
        UUID dataBlobId = new UUID(reader.readLong(), reader.readLong());
        ChunkedBlob data = ChunkedBlob.readFrom(reader, ArchiveKeys.getDataKey(snapshotName, dataBlobId));
        ChunkedBlob search = ChunkedBlob.readFrom(reader, key);
        int rawLength = reader.readVarInt();
        WireReader descriptions = new WireReader(Zstd.decompress(reader.readByteArray(), rawLength));
        return new ShardDirectory(
                blobId, dataBlobId, data, descriptions.readByteArray(), search, descriptions.readByteArray());
    }

    byte[] encodeDirectory(int featureLevel) {
        byte[] descriptions = new WireWriter()
                .writeByteArray(history)
                .writeByteArray(searchIndex)
                .toByteArray();
        return FileFormat.ARCHIVE_DIRECTORY.encodeContent(featureLevel, writer -> {
            for (UUID id : List.of(blobId, dataBlobId)) {
                writer.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
            }
            data.writeTo(writer);
            search.writeTo(writer);
            writer.writeVarInt(descriptions.length).writeByteArray(Zstd.compress(descriptions));
        });
    }

    /** Estimates the heap of a shard that is open. */
    long estimateHeapBytes() {
        return (64 << 10)
                + 8L * data.getChunkCount()
                + 12L * search.getChunkCount()
                + history.length
                + 2L * searchIndex.length;
    }
}
