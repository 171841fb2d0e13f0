package io.seqstore.controller.client;

import io.seqstore.common.CorruptDataException;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Binds a data directory to a node name. Under another name, the node would delete all its copies as unassigned. */
public final class NodeNameFile {
    private NodeNameFile() {}

    /** Records {@code nodeName} if the file is missing or corrupt, and otherwise throws if it holds another name. */
    public static void verifyName(Disk disk, Path dataDirectory, String nodeName) throws IOException {
        Path path = dataDirectory.resolve("node.name");
        try {
            String recordedName =
                    FileFormat.CLUSTER_STATE.readFileAtStart(disk, path).readString();
            if (!recordedName.equals(nodeName)) {
                throw new IOException("node.name [" + nodeName + "] does not match path.data [" + dataDirectory
                        + "], which belongs to node [" + recordedName + "]");
            }
        } catch (NoSuchFileException | CorruptDataException e) {
            FileFormat.CLUSTER_STATE.writeFile(disk, path, writer -> writer.writeString(nodeName));
        }
    }
}
