package io.seqstore.controller.state;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;

/**
 * For each recent metadata version, a checksum of the whole state in which it first appeared. It shows whether a version
 * that a node has seen is an ancestor of the present one. Immutable.
 */
public final class VersionHistory {
    public static final int MAX_VERSION_COUNT = 16_384;
    public static final VersionHistory EMPTY = new VersionHistory(0, new int[] {0});

    private final long lastVersion;
    private final int[] checksums;

    private VersionHistory(long lastVersion, int[] checksums) {
        this.lastVersion = lastVersion;
        this.checksums = checksums;
    }

    /** Versions are skipped only when an operator accepts a loss, which ends all comparisons with earlier ones. */
    public VersionHistory appendVersion(long version, int checksum) {
        int keptCount = version == lastVersion + 1 ? Math.min(checksums.length, MAX_VERSION_COUNT - 1) : 0;
        int[] updated = Arrays.copyOfRange(checksums, checksums.length - keptCount, checksums.length + 1);
        updated[keptCount] = checksum;
        return new VersionHistory(version, updated);
    }

    public int getLastChecksum() {
        return checksums[checksums.length - 1];
    }

    /** Returns whether {@code version} is later than the last one, or is retained with another checksum. */
    public boolean lacksVersion(long version, int checksum) {
        long index = version - lastVersion + checksums.length - 1;
        return index >= checksums.length || (index >= 0 && checksums[(int) index] != checksum);
    }

    public static VersionHistory readFrom(WireReader reader) {
        long lastVersion = reader.readVarLong();
        int[] checksums = new int[reader.readVarInt()];
        Arrays.setAll(checksums, _ -> reader.readInt());
        return new VersionHistory(lastVersion, checksums);
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(lastVersion).writeVarInt(checksums.length);
        Arrays.stream(checksums).forEach(writer::writeInt);
    }
}
