package io.seqstore.tests.upgrade;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/** The new code of the release that {@link NextRelease} builds. Only its patched classes call it, in a node's process. */
public final class NextReleaseCode {
    public static final String FIELD_PRESENT_MESSAGE = "a replication message has the new field";
    public static final String FIELD_ABSENT_MESSAGE = "a replication message lacks the new field";
    public static final String MANIFEST_READ_MESSAGE = "a manifest has the new format";
    public static final int MANIFEST_VERSION = 1000;

    private static final Set<String> PRINTED_MESSAGES = ConcurrentHashMap.newKeySet();

    private static volatile IntSupplier directoryLevel = () -> NextRelease.FEATURE_LEVEL - 1;

    private NextReleaseCode() {}

    public static void setDirectoryLevel(IntSupplier level) {
        directoryLevel = level;
    }

    /** The field is advisory, so it is sent at any level. */
    public static void writeMessageField(WireWriter writer) {
        writer.writeLong(System.nanoTime());
    }

    public static <T> T readMessageField(T knownFields, WireReader reader) {
        if (reader.hasRemaining()) {
            reader.readLong();
            printOnce(FIELD_PRESENT_MESSAGE);
        } else {
            printOnce(FIELD_ABSENT_MESSAGE);
        }
        return knownFields;
    }

    /** From the new level, wraps the content in a file that the previous release cannot read. */
    public static byte[] encodeManifest(byte[] content) {
        if (directoryLevel.getAsInt() < NextRelease.FEATURE_LEVEL) {
            return content;
        }
        WireWriter writer = new WireWriter()
                .writeInt(LittleEndian.getInt(content, 0))
                .writeInt(MANIFEST_VERSION)
                .writeByteArray(content);
        return writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.getLength()))
                .toByteArray();
    }

    public static byte[] decodeManifest(byte[] bytes) {
        if (bytes.length < 8 || LittleEndian.getInt(bytes, 4) != MANIFEST_VERSION) {
            return bytes;
        }
        printOnce(MANIFEST_READ_MESSAGE);
        return new WireReader(bytes, 8, bytes.length - 8).readByteArray();
    }

    private static void printOnce(String message) {
        if (PRINTED_MESSAGES.add(message)) {
            System.out.println(message);
        }
    }
}
