package io.seqstore.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts the files that a process maps. The JVM aborts if it cannot map memory for itself, so the count must stay below
 * {@code vm.max_map_count}: stored files are unmapped, segments are merged eagerly, then writes slow down and stop, and last no search file is mapped. Thread-safe.
 */
public final class MappingBudget {
    private static final int LINUX_DEFAULT_LIMIT = 65_530;
    private static final double SCARCITY_END_RATIO = 0.4;
    private static final double SCARCITY_START_RATIO = 0.5;

    /** Each of up to 5,000 copies can still write a segment and a merge after its last write. */
    private static final double WRITE_STOP_RATIO = 0.75;

    /** Above the backlog up to which small indices may still write. */
    private static final double STOP_PRESSURE = 2;

    /** The remainder is for the heap, the threads and the stored operations. */
    private static final double REFUSAL_RATIO = 0.92;

    /** Evictable mappings may always take this part, so that many search segments do not make each read map its file. */
    private static final double EVICTABLE_RESERVE_RATIO = 0.1;

    /** A mapping that its owner creates again when it needs it. */
    public interface Evictable {
        /** Returns whether the mapping was read again since its creation or the previous call. */
        boolean pollUse();

        /** Unmaps the file, and calls {@link #removeEvictable}. */
        void evictMapping();
    }

    public static final MappingBudget PROCESS = new MappingBudget(readKernelLimit());

    private final int limit;

    /** The next candidate first. */
    private final SequencedSet<Evictable> evictableMappings = new LinkedHashSet<>();

    private volatile int mappingCount;
    private volatile boolean scarce;

    public MappingBudget(int limit) {
        this.limit = limit;
    }

    /** For a file without which the node would lose a copy. */
    public synchronized void addMapping() {
        setMappingCount(mappingCount + 1);
    }

    /** For a file that can be opened again later. */
    public boolean tryAddMapping() {
        evictExcess();
        synchronized (this) {
            boolean fits = mappingCount < REFUSAL_RATIO * limit;
            if (fits) {
                addMapping();
            }
            return fits;
        }
    }

    /** {@code mapping} is counted already. */
    public synchronized void addEvictable(Evictable mapping) {
        evictableMappings.add(mapping);
    }

    public synchronized void removeEvictable(Evictable mapping) {
        evictableMappings.remove(mapping);
    }

    /** Evicts mappings before they make merges eager. The caller holds no monitor of an {@link Evictable}. */
    public void evictExcess() {
        for (Evictable mapping = pollCandidate(); mapping != null; mapping = pollCandidate()) {
            mapping.evictMapping();
        }
    }

    /** The clock algorithm: a mapping that was used moves to the end, for at most one round. */
    private synchronized @Nullable Evictable pollCandidate() {
        if (mappingCount < SCARCITY_END_RATIO * limit || evictableMappings.size() <= EVICTABLE_RESERVE_RATIO * limit) {
            return null;
        }
        for (int count = evictableMappings.size();
                count > 0 && evictableMappings.getFirst().pollUse();
                count--) {
            evictableMappings.addLast(evictableMappings.getFirst());
        }
        return evictableMappings.removeFirst();
    }

    public synchronized void removeMapping() {
        setMappingCount(mappingCount - 1);
    }

    /** Returns whether fewer segments are worth more merging. */
    public boolean isScarce() {
        return scarce;
    }

    /** Returns a ratio like that of the indexing backlog: writes slow down above 0.5, and stop from 1 on. */
    public double getPressure() {
        double ratio = (double) mappingCount / limit;
        return ratio >= WRITE_STOP_RATIO
                ? STOP_PRESSURE
                : Math.max(0, (ratio - SCARCITY_START_RATIO) / (WRITE_STOP_RATIO - SCARCITY_START_RATIO));
    }

    public String describeUsage() {
        return "mapped_files=" + mappingCount + " with vm.max_map_count=" + limit;
    }

    private void setMappingCount(int count) {
        mappingCount = count;
        scarce = count >= (scarce ? SCARCITY_END_RATIO : SCARCITY_START_RATIO) * limit;
    }

    private static int readKernelLimit() {
        // A sysctl file yields only its first read, so it needs a buffered reader.
        try (var reader = Files.newBufferedReader(Path.of("/proc/sys/vm/max_map_count"))) {
            return Integer.parseInt(reader.readLine());
        } catch (IOException | NumberFormatException _) {
            return LINUX_DEFAULT_LIMIT;
        }
    }
}
