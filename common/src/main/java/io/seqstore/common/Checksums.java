package io.seqstore.common;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** CRC32C, the checksum of all wire and disk formats. */
public final class Checksums {
    private Checksums() {}

    public static String computeSha256(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    public static int computeCrc32c(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Throws {@link CorruptDataException}, naming {@code description}, if the checksum differs. */
    public static void verifyCrc32c(byte[] bytes, int offset, int length, int expected, String description) {
        int actual = computeCrc32c(bytes, offset, length);
        if (actual != expected) {
            throw new CorruptDataException(
                    "checksum mismatch in %s: expected=%08x, actual=%08x".formatted(description, expected, actual));
        }
    }
}
