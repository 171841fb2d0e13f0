package io.seqstore.common;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * A build, with the feature levels at which it can run. A feature level says which messages, settings and disk formats may
 * be written; docs/upgrade.md has the rules for adding one.
 */
public record Release(String version, int minFeatureLevel, int maxFeatureLevel) {
    /** The feature level of every message, setting and disk format that release 0.2.0 cannot handle. */
    public static final int FEATURE_LEVEL_0_3_0 = 2;

    /** The feature level of every message, setting and disk format that release 0.3.0 cannot handle. */
    public static final int FEATURE_LEVEL_0_4_0 = 3;

    /** The feature level of every message, setting and disk format that release 0.4.0 cannot handle. */
    public static final int FEATURE_LEVEL_0_5_0 = 4;

    public static final Release CURRENT = new Release("0.5.0", FEATURE_LEVEL_0_3_0, FEATURE_LEVEL_0_5_0);

    /** It predates feature levels, and runs with no other release. */
    public static final Release V0_1_0 = new Release("0.1.0", 0, 0);

    public boolean supportsLevel(int featureLevel) {
        return minFeatureLevel <= featureLevel && featureLevel <= maxFeatureLevel;
    }

    public static Release readFrom(WireReader reader) {
        return reader.readRecord(
                fields -> new Release(fields.readString().intern(), fields.readVarInt(), fields.readVarInt()));
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(fields ->
                fields.writeString(version).writeVarInt(minFeatureLevel).writeVarInt(maxFeatureLevel));
    }

    @Override
    public String toString() {
        return "release " + version + " (feature "
                + (minFeatureLevel == maxFeatureLevel ? "level " : "levels " + minFeatureLevel + " to ")
                + maxFeatureLevel + ")";
    }
}
