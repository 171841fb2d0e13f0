package io.seqstore.rest.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** Generates and hashes credentials. A generated secret has 192 random bits, so unlike a password it needs no slow hash. */
public final class Secrets {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final String PASSWORD_ALGORITHM = "PBKDF2WithHmacSHA512";
    private static final int PASSWORD_ITERATION_COUNT = 210_000;

    /** Matches no password, and takes as long to verify as a real hash. */
    static final String UNMATCHABLE_PASSWORD_HASH = PASSWORD_ALGORITHM + ":" + PASSWORD_ITERATION_COUNT + ":salt:none";

    private Secrets() {}

    public static String generateSecret() {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return Base64.getUrlEncoder().encodeToString(bytes);
    }

    public static String hashSecret(String secret) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    static boolean matchesSecret(String secret, String storedHash) {
        return MessageDigest.isEqual(hashSecret(secret).getBytes(UTF_8), storedHash.getBytes(UTF_8));
    }

    /** Returns {@code algorithm:iterationCount:salt:key}. */
    static String hashPassword(String password) {
        return hashPassword(password, PASSWORD_ITERATION_COUNT, generateSecret());
    }

    static boolean matchesPassword(String password, String storedHash) {
        String[] fields = storedHash.split(":");
        return MessageDigest.isEqual(
                hashPassword(password, Integer.parseInt(fields[1]), fields[2]).getBytes(UTF_8),
                storedHash.getBytes(UTF_8));
    }

    private static String hashPassword(String password, int iterationCount, String salt) {
        try {
            byte[] key = SecretKeyFactory.getInstance(PASSWORD_ALGORITHM)
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt.getBytes(UTF_8), iterationCount, 256))
                    .getEncoded();
            return PASSWORD_ALGORITHM + ":" + iterationCount + ":" + salt + ":"
                    + HexFormat.of().formatHex(key);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
