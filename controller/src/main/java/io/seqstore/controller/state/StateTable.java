package io.seqstore.controller.state;

import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A typed, mutable view of one kind of {@link StateRecord}. Every key that a plan accesses is encoded at its end, and is
 * part of the log entry if the bytes have changed. Values may therefore be mutable. A value gains a field at its end.
 */
final class StateTable<K extends Comparable<K>, V> {
    private final String kind;
    private final Function<String, K> keyParser;
    private final Function<WireReader, V> decoder;
    private final BiConsumer<V, WireWriter> encoder;
    private final Map<K, V> values = new TreeMap<>();
    private final Set<K> accessedKeys = new TreeSet<>();

    /** {@code keyParser} is the inverse of the keys' {@code toString}. */
    StateTable(
            String kind,
            Function<String, K> keyParser,
            Function<WireReader, V> decoder,
            BiConsumer<V, WireWriter> encoder) {
        this.kind = kind;
        this.keyParser = keyParser;
        this.decoder = decoder;
        this.encoder = encoder;
    }

    @Nullable
    V get(K key) {
        accessedKeys.add(key);
        return values.get(key);
    }

    V computeIfAbsent(K key, Function<K, V> factory) {
        accessedKeys.add(key);
        return values.computeIfAbsent(key, factory);
    }

    void computeIfPresent(K key, BiFunction<K, V, V> update) {
        accessedKeys.add(key);
        values.computeIfPresent(key, update);
    }

    void put(K key, V value) {
        accessedKeys.add(key);
        values.put(key, value);
    }

    void remove(K key) {
        accessedKeys.add(key);
        values.remove(key);
    }

    /** The caller must not modify the values, since this access is not recorded. */
    Map<K, V> getReadOnlyView() {
        return Collections.unmodifiableMap(values);
    }

    /** Follows a committed record. {@code value} is null if it was deleted. */
    void loadRecord(String name, byte @Nullable [] value) {
        values.compute(keyParser.apply(name), (_, _) -> value == null ? null : decoder.apply(new WireReader(value)));
    }

    /** Adds each key that was accessed since the last call to one of the two lists. */
    void collectAccessedRecords(List<StateRecord> present, List<EntryKey> absent) {
        for (K key : accessedKeys) {
            var recordKey = new EntryKey(kind, key.toString());
            V value = values.get(key);
            if (value == null) {
                absent.add(recordKey);
            } else {
                WireWriter writer = new WireWriter();
                encoder.accept(value, writer);
                present.add(new StateRecord(recordKey, ByteBuffer.wrap(writer.toByteArray())));
            }
        }
        accessedKeys.clear();
    }
}
