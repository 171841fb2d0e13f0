package io.seqstore.search.aggregation;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueType;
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
    private final LongIntHashMap keysByNumber = new LongIntHashMap();
    private final LongArrayList numbers = new LongArrayList();

    /** A direct-mapped cache, which holds all values of a field such as a status code. */
    private final int[] recentKeys = new int[1024];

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
        int recentSlot = (int) (number & (recentKeys.length - 1));
        int key = recentKeys[recentSlot];
        if (key >= numbers.size() || numbers.buffer[key] != number) {
            key = findOrInsertNumber(number);
            recentKeys[recentSlot] = key;
        }
        return key;
    }

    private int findOrInsertNumber(long number) {
        int slot = keysByNumber.indexOf(number);
        if (slot >= 0) {
            return keysByNumber.indexGet(slot);
        }
        context.reserveBytes(KEY_BYTES);
        keysByNumber.indexInsert(slot, number, numbers.size());
        numbers.add(number);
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

    TypedValue getValue(int key) {
        if (!values.isEmpty()) {
            return values.get(key);
        }
        return type.isBinary()
                ? TypedValue.ofBytes(type, strings.get(key, new BytesRef()))
                : TypedValue.ofNumber(type, numbers.get(key));
    }
}
