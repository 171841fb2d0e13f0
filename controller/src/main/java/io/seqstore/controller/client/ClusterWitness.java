package io.seqstore.controller.client;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.protocol.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster that this data directory belongs to, and the newest committed state that the node has seen of it. */
public record ClusterWitness(String clusterUuid, long metadataVersion, long raftIndex) {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterWitness.class);
    private static final ClusterWitness NONE = new ClusterWitness("", 0, -1);

    public static Path getPath(Path dataDirectory) {
        return dataDirectory.resolve("cluster.witness");
    }

    public static ClusterWitness readFile(Path path) throws IOException {
        if (!Files.exists(path)) {
            return NONE;
        }
        try {
            WireReader reader = StateFile.readFile(path);
            return new ClusterWitness(reader.readString(), reader.readLong(), reader.readLong());
        } catch (CorruptDataException e) {
            LOG.warn("ignoring the corrupt file [{}]: {}", path, e.getReason());
            return NONE;
        }
    }

    void writeFile(Path path) throws IOException {
        StateFile.writeFile(
                path,
                writer -> writer.writeString(clusterUuid)
                        .writeLong(metadataVersion)
                        .writeLong(raftIndex));
    }
}
