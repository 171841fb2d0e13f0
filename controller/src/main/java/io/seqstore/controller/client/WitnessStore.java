package io.seqstore.controller.client;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.RuntimeRecord;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.io.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link ClusterWitness} in two places. The file in {@code path.data} lags and can be restored from an
 * image, so it only shows that the node has seen at least that version. The {@link RuntimeRecord} is written before the node
 * acts on a version, so it also shows that the node has seen no later one. Thread-safe.
 */
public final class WitnessStore {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessStore.class);
    private static final String FILE_NAME = "cluster.witness";

    private final Path path;
    private final Disk disk;
    private final RuntimeRecord runtimeRecord;
    private volatile ClusterWitness witness;
    private volatile ClusterWitness runtimeWitness;
    private ClusterWitness persistedWitness;

    public WitnessStore(String nodeName, Path dataDirectory, Path runtimeDirectory) throws IOException {
        this(
                new LocalDisk(),
                dataDirectory,
                new RuntimeFile(runtimeDirectory, nodeName, dataDirectory.resolve(FILE_NAME)));
    }

    public WitnessStore(Disk disk, Path dataDirectory, RuntimeRecord runtimeRecord) throws IOException {
        this.disk = disk;
        this.runtimeRecord = runtimeRecord;
        path = dataDirectory.resolve(FILE_NAME);
        WireReader record = runtimeRecord.readRecord();
        runtimeWitness = record == null ? ClusterWitness.NONE : ClusterWitness.readFrom(record);
        persistedWitness = readFile();
        boolean sameCluster = runtimeWitness.clusterUuid().equals(persistedWitness.clusterUuid());
        witness = sameCluster && runtimeWitness.metadataVersion() >= persistedWitness.metadataVersion()
                ? runtimeWitness
                : persistedWitness;
    }

    /** Returns the cluster that the data directory belongs to, or an empty string. */
    String getClusterUuid() {
        return witness.clusterUuid();
    }

    /** Returns a version that the node has seen. */
    public ClusterWitness getWitness() {
        // An erased node may be meant for a new cluster, whose elections the old Raft index must not block.
        ClusterWitness previous = runtimeWitness;
        return witness.equals(ClusterWitness.NONE)
                ? new ClusterWitness(previous.clusterUuid(), previous.metadataVersion(), previous.checksum(), -1)
                : witness;
    }

    /** Returns the newest version that the node has ever seen, or {@link ClusterWitness#NONE} if that is unknown. */
    public ClusterWitness getExactWitness() {
        ClusterWitness exact = runtimeWitness;
        return witness.equals(ClusterWitness.NONE) || witness.equals(exact) ? exact : ClusterWitness.NONE;
    }

    /** Must precede any action on that version. Only one thread may call it. */
    void recordWitness(ClusterWitness newest) {
        runtimeRecord.writeRecord(newest.writeTo(new WireWriter()));
        runtimeWitness = newest;
        witness = newest;
    }

    /** A failure is only logged, because a node with a full disk must still learn that an index was deleted. */
    public synchronized void persistWitness() {
        ClusterWitness current = witness;
        if (current.metadataVersion() > persistedWitness.metadataVersion()) {
            try {
                disk.createDirectories(requireNonNull(path.toAbsolutePath().getParent()));
                FileFormat.CLUSTER_STATE.writeFile(disk, path, current::writeTo);
                persistedWitness = current;
            } catch (IOException e) {
                LOG.warn("cannot write [{}]: {}", path, e.toString());
            }
        }
    }

    private ClusterWitness readFile() throws IOException {
        try {
            return disk.exists(path)
                    ? ClusterWitness.readFrom(FileFormat.CLUSTER_STATE.readFileAtStart(disk, path))
                    : ClusterWitness.NONE;
        } catch (CorruptDataException e) {
            LOG.warn("ignoring the corrupt file [{}]: {}", path, e.getReason());
            return ClusterWitness.NONE;
        }
    }
}
