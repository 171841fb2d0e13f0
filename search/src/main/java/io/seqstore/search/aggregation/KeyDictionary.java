package io.seqstore.search.aggregation;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/** Numbers the distinct bucket keys of one shard densely from 0. */
final class KeyDictionary {
    private static final int KEY_BYTES = 32;

    private final AggregationContext context;
    private final ValueType type;
    private final LongArrayList numbers = new LongArrayList();

    /** An open-addressed table in which a slot is a number and then its key plus one, so a lookup reads one cache line. */
    private long[] numberSlots = new long[2 * 16];

    private final BytesRefHash strings = new BytesRefHash();

    // The keys of a field with several numeric types.
    private final Map<TypedValue, Integer> keysByValue = new TreeMap<>();
    private final List<TypedValue> values = new ArrayList<>();

    KeyDictionary(AggregationContext context, ValueType type) {
        this.context = context;
        this.type = type;
    }

    int getSize() {
        return type.isBinary() ? strings.size() : numbers.size() + values.size();
    }

    /** A dictionary takes either typed values or encoded numbers. */
    int addValue(TypedValue value) {
        return keysByValue.computeIfAbsent(value, _ -> {
            context.reserveBytes(3L * KEY_BYTES);
            values.add(value);
            return values.size() - 1;
        });
    }

    int addNumber(long number) {
        int slot = findSlot(number);
        return numberSlots[slot + 1] != 0 ? (int) numberSlots[slot + 1] - 1 : insertNumber(slot, number);
    }

    /** As {@link #addNumber} for each. The first loop has no branch on the data, so that its cache misses overlap. */
    void addNumbers(long[] batch, int count, int[] keys) {
        long[] slots = numberSlots;
        for (int index = 0; index < count; index++) {
            int slot = getFirstSlot(batch[index]);
            long difference = slots[slot] ^ batch[index];
            keys[index] = ((int) slots[slot + 1] - 1) | (int) ((difference | -difference) >> 63);
        }
        for (int index = 0; index < count; index++) {
            if (keys[index] < 0) {
                keys[index] = addNumber(batch[index]);
            }
        }
    }

    private int getFirstSlot(long number) {
        return (int) BitMixer.mixPhi(number) << 1 & (numberSlots.length - 1);
    }

    private int findSlot(long number) {
        int slot = getFirstSlot(number);
        while (numberSlots[slot + 1] != 0 && numberSlots[slot] != number) {
            slot = (slot + 2) & (numberSlots.length - 1);
        }
        return slot;
    }

    private int insertNumber(int slot, long number) {
        numbers.add(number);
        numberSlots[slot] = number;
        numberSlots[slot + 1] = numbers.size();
        if (8L * numbers.size() > 3L * numberSlots.length) {
            long[] previousSlots = numberSlots;
            // The table doubles, and a number takes another 8 bytes in the list.
            context.reserveBytes((long) Long.BYTES * (previousSlots.length + numbers.size()));
            numberSlots = new long[2 * previousSlots.length];
            for (int previous = 0; previous < previousSlots.length; previous += 2) {
                if (previousSlots[previous + 1] != 0) {
                    int target = findSlot(previousSlots[previous]);
                    numberSlots[target] = previousSlots[previous];
                    numberSlots[target + 1] = previousSlots[previous + 1];
                }
            }
        }
        return numbers.size() - 1;
    }

    int addBytes(BytesRef bytes) {
        int key = strings.add(bytes);
        if (key < 0) {
            return -key - 1;
        }
        context.reserveBytes(KEY_BYTES + (long) bytes.length);
        return key;
    }

    /** Returns a negative number if {@code bytes} has no key. */
    int findBytes(BytesRef bytes) {
        return strings.find(bytes);
    }

    TypedValue getValue(int key) {
        if (!values.isEmpty()) {
            return values.get(key);
        }
        return type.isBinary()
                ? TypedValue.ofBytes(type, strings.get(key, new BytesRef()))
                : TypedValue.ofNumber(type, numbers.get(key));
    }
}
