package io.seqstore.transport;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.Release;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names both ends of a connection. Every release must be able to decode it, so it can only gain trailing fields.
 *
 * @param clusterUuid empty until the sender has joined a cluster
 * @param featureLevel the cluster's level as far as the sender knows it, and at least its release's minimum
 */
public record Handshake(
        String clusterName,
        String clusterUuid,
        Release release,
        int featureLevel,
        NodeAddress sender,
        String receiverName,
        Lane lane) {
    /** Ends the refusal of a node of another cluster, in every release. */
    private static final String FOREIGN_CLUSTER_REASON = "the clusters differ";

    private static final Pattern REFUSAL_UUIDS =
            Pattern.compile("/([^/\\]]+)] refuses .*/([^/\\]]+)]: " + FOREIGN_CLUSTER_REASON);

    static final int MAX_BYTES = 4096;

    private static final int MAGIC = 0x54514553;
    private static final int LAYOUT_VERSION = 1;

    static Handshake readFrom(WireReader reader) {
        int magic = reader.readInt();
        int layoutVersion = reader.readVarInt();
        if (magic != MAGIC || layoutVersion != LAYOUT_VERSION) {
            throw new CorruptDataException("handshake has magic=%08x and layoutVersion=%d, expected %08x and %d"
                    .formatted(magic, layoutVersion, MAGIC, LAYOUT_VERSION));
        }
        String legacyClusterName = reader.readString();
        String clusterUuid = reader.readString();
        NodeAddress sender = new NodeAddress(reader.readString().intern(), reader.readEndpoint());
        Lane lane = reader.readEnum(Lane.values());
        if (!reader.hasRemaining()) {
            return new Handshake(legacyClusterName, clusterUuid, Release.V0_1_0, 0, sender, "", lane);
        }
        return new Handshake(
                reader.readString(),
                clusterUuid,
                Release.readFrom(reader),
                reader.readVarInt(),
                sender,
                reader.readString(),
                lane);
    }

    /** Release 0.1.0 reads up to the lane. It refuses the first string as a foreign cluster name, and quotes it. */
    Frame toFrame() {
        WireWriter writer = new WireWriter()
                .writeInt(MAGIC)
                .writeVarInt(LAYOUT_VERSION)
                .writeString(clusterName + " on release " + release.version() + ", which cannot run with release 0.1.0")
                .writeString(clusterUuid)
                .writeString(sender.name())
                .writeEndpoint(sender.endpoint())
                .writeEnum(lane)
                .writeString(clusterName);
        release.writeTo(writer);
        return new Frame(
                Frame.Kind.HANDSHAKE, 0, 0, writer.writeVarInt(featureLevel).writeString(receiverName));
    }

    boolean hasOtherClusterUuid(String uuid) {
        return !clusterUuid.isEmpty() && !uuid.isEmpty() && !clusterUuid.equals(uuid);
    }

    /** Returns whether {@code message} has the refusal of a node of another formed cluster, rather than only another {@code cluster.name}. */
    public static boolean isClusterUuidRefusal(String message) {
        Matcher matcher = REFUSAL_UUIDS.matcher(message);
        return matcher.find() && !matcher.group(1).equals(matcher.group(2));
    }

    /** Returns whether {@code message} has a refusal by a node that shares no feature level with this one, in every release. */
    public static boolean isReleaseRefusal(String message) {
        return message.contains(" cannot run with ");
    }

    /** Returns why the node that this handshake describes must refuse {@code peer}, or null if it may accept it. */
    public @Nullable String findRefusalReason(Handshake peer) {
        int requiredLevel = Math.max(featureLevel, peer.featureLevel);
        String reason;
        if (!clusterName.equals(peer.clusterName) || peer.hasOtherClusterUuid(clusterUuid)) {
            reason = FOREIGN_CLUSTER_REASON;
        } else if (!release.supportsLevel(requiredLevel) || !peer.release.supportsLevel(requiredLevel)) {
            reason = release + " cannot run with " + peer.release + " at feature level " + requiredLevel;
        } else if (!peer.clusterUuid.isEmpty() && peer.featureLevel < release.minFeatureLevel()) {
            // Otherwise a controller of this release could be elected by nodes that still expect to roll back.
            reason = release + " cannot run with " + peer.release + " at feature level " + peer.featureLevel
                    + "; finalize the previous upgrade first, or upgrade all nodes at once";
        } else if (!sender.name().equals(peer.receiverName)) {
            reason = "it expected node [" + peer.receiverName + "] at this address";
        } else {
            return null;
        }
        return this + " refuses " + peer + ": " + reason;
    }

    @Override
    public String toString() {
        return "node [" + sender.name() + "] of cluster [" + clusterName + "/" + clusterUuid + "]";
    }
}
