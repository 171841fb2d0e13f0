package io.seqstore.search.index.segment;

import io.seqstore.common.DiskBudget;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.SegmentData;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The hashed fields of one segment that searches have restored. They are kept until the segment is freed, or the node
 * needs their space while no reader has pinned them. Thread-safe. */
final class RestoredFields implements AutoCloseable, DiskBudget.CachedFiles {
    /** Restoring a keyword takes about as long as this many scans of its sources, and makes later ones six times faster. */
    private static final int SCANS_PER_RESTORATION = 3;

    private static final int SCANS_PER_TEXT_RESTORATION = 12;

    private static final long ESTIMATED_BYTES_PER_DOCUMENT = 64;

    private final DiskBudget diskBudget;
    private final Map<String, Long> scannedCountsByName = new ConcurrentHashMap<>();
    private final Map<String, RestoredField> fieldsByName = new ConcurrentHashMap<>();
    private final ReentrantLock restorationLock = new ReentrantLock();

    /** Each pin is a read lock. No thread waits for the write lock, so pins can nest. */
    private final StampedLock pinLock = new StampedLock();

    RestoredFields(DiskBudget diskBudget) {
        this.diskBudget = diskBudget;
    }

    /** A restored field may be used only until {@link #unpinFields}. */
    void pinFields() {
        var _ = pinLock.readLock();
    }

    void unpinFields() {
        var _ = pinLock.tryUnlockRead();
    }

    @Nullable
    RestoredField findField(FieldEntry field) {
        return fieldsByName.get(field.name());
    }

    void forEachFile(Consumer<SegmentData> action) {
        fieldsByName.values().forEach(keyword -> action.accept(keyword.data()));
    }

    void recordScan(FieldEntry field, int documentCount) {
        scannedCountsByName.merge(field.name(), (long) documentCount, Long::sum);
    }

    /** Returns whether the field is restored, or the disk has space and its scans have cost as much as that would. */
    boolean isWorthRestoring(FieldEntry field, int segmentDocumentCount) {
        long scanCount = field.layout() == FieldLayout.TEXT ? SCANS_PER_TEXT_RESTORATION : SCANS_PER_RESTORATION;
        return findField(field) != null
                || (scannedCountsByName.getOrDefault(field.name(), 0L) >= scanCount * segmentDocumentCount
                        && diskBudget.hasOptionalSpace(ESTIMATED_BYTES_PER_DOCUMENT * segmentDocumentCount));
    }

    /** Any later view can use the result: a source is gone only if no open view has its document. */
    RestoredField restoreField(SegmentLeaf leaf, FieldEntry field) throws IOException {
        RestoredField restored = findField(field);
        if (restored != null) {
            return restored;
        }
        restorationLock.lock();
        try {
            if (!fieldsByName.containsKey(field.name())) {
                // Other searches must not see values that were built from an unreadable page.
                AtomicReference<RestoredField> result = new AtomicReference<>();
                MappedReads.runGuarded(
                        List.of(leaf),
                        () -> result.set(RestoredField.restoreField(
                                new SourceColumn(leaf, field), null, IndexDirectory.FileUse.CACHE)));
                fieldsByName.put(field.name(), Objects.requireNonNull(result.get()));
                diskBudget.addCachedFiles(this);
            }
            return Objects.requireNonNull(findField(field));
        } finally {
            restorationLock.unlock();
        }
    }

    @Override
    public void evictIfUnused() {
        long stamp = pinLock.tryWriteLock();
        if (stamp != 0) {
            List<RestoredField> evictedFields = removeFields();
            pinLock.unlockWrite(stamp);
            evictedFields.forEach(RestoredField::close);
        }
    }

    @Override
    public void close() {
        removeFields().forEach(RestoredField::close);
    }

    /** An eviction and the closing can overlap, and only one of them gets each field. */
    private List<RestoredField> removeFields() {
        if (fieldsByName.isEmpty()) {
            return List.of();
        }
        diskBudget.removeCachedFiles(this);
        scannedCountsByName.clear();
        return fieldsByName.keySet().stream()
                .map(fieldsByName::remove)
                .filter(Objects::nonNull)
                .toList();
    }
}
