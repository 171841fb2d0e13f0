package io.seqstore.storage.wal;

import io.seqstore.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * An empty file whose name is a position through which a log was durable. Later content of a log proves that earlier
 * content existed, and this marker proves it of the newest. It advances by a rename, which needs no free space. Not thread-safe.
 */
public final class PositionMarker {
    private final Disk disk;
    private final Path directory;
    private final String prefix;
    private long position;

    /** {@code prefix} begins the file's name, and must not match the marker of an earlier log, which release 0.2.0 can leave. */
    public PositionMarker(Disk disk, Path directory, String prefix) throws IOException {
        this.disk = disk;
        this.directory = directory;
        this.prefix = prefix;
        Pattern fileName = Pattern.compile(Pattern.quote(prefix) + "[0-7][0-9a-f]{15}");
        position = disk.listNames(directory).stream()
                .filter(fileName.asMatchPredicate())
                .mapToLong(name -> HexFormat.fromHexDigitsToLong(name, prefix.length(), name.length()))
                .max()
                .orElse(0);
    }

    /** Returns 0 if there is no marker, as in a directory of release 0.2.0. */
    public long getPosition() {
        return position;
    }

    /** Durably raises the marker. The log must be durable through {@code newPosition}. */
    void advanceTo(long newPosition) throws IOException {
        if (newPosition > position) {
            advanceLazily(newPosition);
            disk.syncDirectory(directory);
        }
    }

    /** As {@link #advanceTo}, but the marker becomes durable only with the file system's next commit. */
    public void advanceLazily(long newPosition) throws IOException {
        if (newPosition <= position) {
            return;
        }
        if (disk.exists(getPath(position))) {
            disk.rename(getPath(position), getPath(newPosition));
        } else {
            disk.openForWrite(getPath(newPosition)).close();
        }
        position = newPosition;
    }

    private Path getPath(long markedPosition) {
        return directory.resolve(prefix + HexFormat.of().toHexDigits(markedPosition));
    }
}
