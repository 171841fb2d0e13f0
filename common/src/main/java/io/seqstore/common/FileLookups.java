package io.seqstore.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Look-ups that report absence only for {@code ENOENT}, and throw any other error. {@link Files#exists} and its
 * relatives also return false after an I/O error, so the build forbids them.
 */
public final class FileLookups {
    private FileLookups() {}

    public static boolean exists(Path path) throws IOException {
        return findAttributes(path) != null;
    }

    public static boolean isDirectory(Path path, LinkOption... options) throws IOException {
        BasicFileAttributes attributes = findAttributes(path, options);
        return attributes != null && attributes.isDirectory();
    }

    /** Returns null if {@code path} does not exist. */
    public static @Nullable BasicFileAttributes findAttributes(Path path, LinkOption... options) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class, options);
        } catch (NoSuchFileException _) {
            return null;
        }
    }
}
