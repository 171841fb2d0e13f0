package io.seqstore.migration.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.DiskFile;
import io.seqstore.storage.io.FileFormat;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a restart of release 0.1.0 would have recovered from {@code path.data/controller}. */
public final class RatisDirectory {
    private static final String GROUP_NAME = "00000000-0000-0000-0000-000000000001";
    private static final Pattern SNAPSHOT_NAME = Pattern.compile("snapshot\\.(\\d+)_(\\d+)");
    private static final Pattern CORRUPT_SNAPSHOT_NAME = Pattern.compile("corrupt-snapshot-(\\d+)");
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
    private static final Pattern TERM_FILE = Pattern.compile("(?:#.*\n)*term=\\d{1,18}\nvotedFor=.*\n");

    /** A full disk made Ratis empty its term and configuration files, so 0.1.0 kept a link to the last valid version. */
    private static final List<String> VERSION_SUFFIXES = List.of("", ".last-valid");

    public record Snapshot(long term, long index, WireReader content) {}

    private final Disk disk;
    private final Path logDirectory;
    private final Path snapshotDirectory;
    private final List<RatisEntry> entries = new ArrayList<>();
    private final List<String> defects = new ArrayList<>();
    private @Nullable Snapshot snapshot;
    private @Nullable List<NodeAddress> initialVoters;
    private @Nullable List<NodeAddress> committedVoters;
    private long term;
    private @Nullable String votedFor;

    private RatisDirectory(Disk disk, Path directory) {
        this.disk = disk;
        logDirectory = directory.resolve(GROUP_NAME, "current");
        snapshotDirectory = directory.resolve(GROUP_NAME, "sm");
    }

    /** An I/O error fails the call. Corrupt content is omitted, and listed by {@link #getDefects}. */
    public static RatisDirectory read(Disk disk, Path directory) throws IOException {
        RatisDirectory result = new RatisDirectory(disk, directory);
        long highestSnapshotIndex = result.readSnapshot();
        result.readLog();
        if (highestSnapshotIndex > result.getLastIndex()) {
            result.defects.add("the snapshot with index=" + highestSnapshotIndex + " is corrupt");
        }
        result.readTerm();
        result.readCommittedVoters();
        return result;
    }

    public @Nullable Snapshot getSnapshot() {
        return snapshot;
    }

    /** Returns the consecutive entries after the snapshot, or from index 0. The last ones may be uncommitted. */
    public List<RatisEntry> getEntries() {
        return entries;
    }

    /** Returns the voters at the snapshot, or null if they are unknown. */
    public @Nullable List<NodeAddress> findInitialVoters() {
        // A change starts with a joint configuration, so the next one in the log also names the voters before it.
        return Stream.concat(Stream.ofNullable(initialVoters), entries.stream().map(RatisEntry::voters))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(committedVoters);
    }

    public long getTerm() {
        return term;
    }

    public @Nullable String getVotedFor() {
        return votedFor;
    }

    /** Describes each corruption that may have removed an entry. */
    public List<String> getDefects() {
        return defects;
    }

    public long getLastIndex() {
        return entries.isEmpty() ? getSnapshotIndex() : entries.getLast().index();
    }

    public long getLastTerm() {
        return entries.isEmpty()
                ? (snapshot == null ? 0 : snapshot.term)
                : entries.getLast().term();
    }

    private long getSnapshotIndex() {
        return snapshot == null ? -1 : snapshot.index;
    }

    /** Reads the newest valid snapshot, and returns the highest index that any snapshot has had. */
    private long readSnapshot() throws IOException {
        long highestIndex = -1;
        for (MatchResult name : listFiles(snapshotDirectory, CORRUPT_SNAPSHOT_NAME, 1)) {
            highestIndex = Long.parseLong(name.group(1));
        }
        for (MatchResult name : listFiles(snapshotDirectory, SNAPSHOT_NAME, 2).reversed()) {
            long index = Long.parseLong(name.group(2));
            highestIndex = Math.max(highestIndex, index);
            try {
                WireReader content = FileFormat.CLUSTER_STATE.readFile(disk, snapshotDirectory.resolve(name.group()));
                snapshot = new Snapshot(Long.parseLong(name.group(1)), index, content);
                break;
            } catch (CorruptDataException _) {
                // The previous snapshot and the log can reach the same index.
            }
        }
        return highestIndex;
    }

    private void readLog() throws IOException {
        for (MatchResult name : listFiles(logDirectory, SEGMENT_NAME, 1)) {
            boolean closed = name.group(2) != null;
            if (closed && Long.parseLong(name.group(2)) < getSnapshotIndex()) {
                continue;
            }
            RatisSegment segment = RatisSegment.parse(readFile(logDirectory.resolve(name.group())));
            for (RatisEntry entry : segment.entries()) {
                if (entry.voters() != null && entry.index() <= getSnapshotIndex()) {
                    initialVoters = entry.voters();
                }
                if (snapshot != null && entry.index() == snapshot.index && entry.term() != snapshot.term) {
                    return; // The leader sent the snapshot to replace this uncommitted part of the log.
                } else if (entry.index() > getLastIndex() + 1) {
                    defects.add("the log lacks the entry with index=" + (getLastIndex() + 1));
                    return;
                } else if (entry.index() > getLastIndex()) {
                    entries.add(entry);
                }
            }
            if (closed ? getLastIndex() < Long.parseLong(name.group(2)) : segment.corrupt()) {
                defects.add("the file " + name.group() + " is corrupt after index=" + getLastIndex());
                return;
            }
        }
    }

    private void readTerm() throws IOException {
        for (String suffix : VERSION_SUFFIXES) {
            String text = new String(readOptionalFile(logDirectory.resolve("raft-meta" + suffix)), ISO_8859_1);
            if (TERM_FILE.matcher(text).matches()) {
                Properties properties = new Properties();
                properties.load(new StringReader(text));
                term = Long.parseLong(properties.getProperty("term"));
                votedFor = properties.getProperty("votedFor").isEmpty() ? null : properties.getProperty("votedFor");
                break;
            }
        }
        if (term < getLastTerm()) {
            term = getLastTerm();
            votedFor = null;
        }
    }

    private void readCommittedVoters() throws IOException {
        for (String suffix : VERSION_SUFFIXES) {
            byte[] bytes = readOptionalFile(logDirectory.resolve("raft-meta.conf" + suffix));
            try {
                List<NodeAddress> voters =
                        RatisEntry.parse(ByteString.copyFrom(bytes)).voters();
                if (voters != null) {
                    committedVoters = voters;
                    return;
                }
            } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
                // The next version is tried. The log and the settings also name the voters.
            }
        }
    }

    /** Returns the matching names, ordered by the number in {@code orderGroup}. */
    private List<MatchResult> listFiles(Path directory, Pattern pattern, int orderGroup) throws IOException {
        List<String> names = disk.exists(directory) ? disk.listNames(directory) : List.of();
        return names.stream()
                .map(pattern::matcher)
                .filter(Matcher::matches)
                .map(Matcher::toMatchResult)
                .sorted(Comparator.comparingLong(name -> Long.parseLong(name.group(orderGroup))))
                .toList();
    }

    private byte[] readOptionalFile(Path path) throws IOException {
        try {
            return readFile(path);
        } catch (NoSuchFileException e) {
            return new byte[0];
        }
    }

    private byte[] readFile(Path path) throws IOException {
        try (DiskFile file = disk.openForRead(path)) {
            return file.readBytes(0, Math.toIntExact(file.getSize()));
        }
    }
}
