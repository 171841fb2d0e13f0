package io.seqstore.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the scalar values of one JSON path, in document order, and decodes no other column. The path joins keys with dots and
 * ignores arrays, so {@code a.b} matches both {@code {"a":[{"b":1}]}} and {@code {"a.b":[1]}}. A value is its JSON text as it
 * was sent: a string has its quotes and escapes. The values of a source that is not JSON are unspecified. Values are valid until
 * the next seek. It keeps the last block, whose other sources are cheap in any order. Not thread-safe.
 */
public final class FieldCursor {
    private final byte[] path;
    private final BlockReader block = new BlockReader();
    private final JsonValueScanner scanner = new JsonValueScanner();
    private @Nullable EncodedRange currentRange;

    /**
     * Per skeleton, two ints for each value at the path: the bounds of an inlined value in the range's text, or a slot and -1.
     */
    private int[][] locationsBySkeleton = new int[0][];

    private byte[] buffer = new byte[0];
    private int[] valueBounds = new int[2];
    private int valueCount;

    public FieldCursor(String path) {
        this.path = path.getBytes(UTF_8);
    }

    /** Moves to a source of {@code range}, and returns the number of values that it has at the path. */
    @SuppressWarnings("ReferenceEquality") // The cache key is the range instance.
    public int seek(EncodedRange range, RangeInput input, int sourceIndex) {
        int maxLength = block.seek(range, input, sourceIndex);
        if (range != currentRange) {
            locationsBySkeleton = new int[range.getSkeletonCount()][];
            currentRange = range;
        }
        valueCount = 0;
        try {
            buffer = Words.fitBuffer(buffer, maxLength);
            Skeleton skeleton = range.getSkeleton(block.getSkeletonId());
            if (skeleton.slotColumns().length == 1 && skeleton.slotColumns()[0] == SourceSplitter.ROW_ID) {
                scanBuffer(block.writeValue(skeleton, 0, range.getText(), buffer, 0));
            } else {
                writeValues(skeleton, range.getText());
            }
        } catch (RuntimeException e) {
            throw block.reportCorruption(e);
        }
        return valueCount;
    }

    /** Moves to a source that is in no range, and returns the number of values that it has at the path. */
    public int seek(byte[] source, int offset, int length) {
        buffer = Words.fitBuffer(buffer, length);
        System.arraycopy(source, offset, buffer, 0, length);
        valueCount = 0;
        scanBuffer(length);
        return valueCount;
    }

    /** Returns the array that holds the current values, followed by at least 32 bytes. Callers must not modify it. */
    public byte[] getBuffer() {
        return buffer;
    }

    public int getValueOffset(int valueIndex) {
        return valueBounds[2 * valueIndex];
    }

    public int getValueLength(int valueIndex) {
        return valueBounds[2 * valueIndex + 1] - valueBounds[2 * valueIndex];
    }

    private void scanBuffer(int length) {
        scanner.reset(buffer, 0, length);
        while (scanner.nextValue()) {
            if (scanner.matchesPath(path)) {
                addValue(scanner.getValueStart(), scanner.getValueEnd());
            }
        }
    }

    private void writeValues(Skeleton skeleton, byte[] text) {
        int[] locations = locationsBySkeleton[block.getSkeletonId()];
        if (locations == null) {
            locations = locateValues(skeleton, text);
            locationsBySkeleton[block.getSkeletonId()] = locations;
        }
        for (int index = 0, offset = 0; index < locations.length; index += 2) {
            int end = locations[index + 1] < 0
                    ? block.writeValue(skeleton, locations[index], text, buffer, offset)
                    : Words.copyBytes(text, locations[index], buffer, offset, locations[index + 1] - locations[index]);
            addValue(offset, end);
            offset = end;
        }
    }

    private int[] locateValues(Skeleton skeleton, byte[] text) {
        IntStream.Builder locations = IntStream.builder();
        scanner.reset(text, skeleton.start(), skeleton.end());
        while (scanner.nextValue()) {
            if (scanner.matchesPath(path)) {
                int slot = Arrays.binarySearch(skeleton.slotOffsets(), scanner.getValueStart());
                locations.add(slot >= 0 ? slot : scanner.getValueStart()).add(slot >= 0 ? -1 : scanner.getValueEnd());
            }
        }
        return locations.build().toArray();
    }

    private void addValue(int start, int end) {
        if (2 * valueCount == valueBounds.length) {
            valueBounds = Arrays.copyOf(valueBounds, 2 * valueBounds.length);
        }
        valueBounds[2 * valueCount] = start;
        valueBounds[2 * valueCount++ + 1] = end;
    }
}
