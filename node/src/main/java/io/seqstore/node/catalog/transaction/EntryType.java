package io.seqstore.node.catalog.transaction;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.common.Json;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and writes the metadata entries of one kind as values of {@code T}. Values are shared: never modify one. */
public final class EntryType<T> {
    private final String kind;
    private final ObjectReader reader;
    /** Keyed by identity: an entry object lives as long as some metadata version holds it. */
    private final LoadingCache<MetadataEntry, T> parsedValues;

    public EntryType(String kind, Class<T> valueClass) {
        this(kind, valueClass, valueClass == JsonNode.class);
    }

    /**
     * @param hasSoftValues true if a value can take many times the heap of its text, which is all that the limit on the metadata
     *     counts. It is then parsed again after a shortage of heap.
     */
    public EntryType(String kind, Class<T> valueClass, boolean hasSoftValues) {
        this.kind = kind;
        reader = Json.OUTPUT_MAPPER.readerFor(valueClass).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
        Caffeine<Object, Object> cache = Caffeine.newBuilder().weakKeys();
        parsedValues = (hasSoftValues ? cache.softValues() : cache).build(entry -> parseValue(entry.json()));
    }

    public T parseValue(String json) {
        try {
            return reader.readValue(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String getKind() {
        return kind;
    }

    public EntryKey getKey(String name) {
        return new EntryKey(kind, name);
    }

    public @Nullable T findValue(ClusterMetadata metadata, String name) {
        MetadataEntry entry = metadata.findEntry(kind, name);
        return entry == null ? null : parsedValues.get(entry);
    }

    /** Returns a new map of all values, in name order. */
    public Map<String, T> getValues(ClusterMetadata metadata) {
        Map<String, T> values = new LinkedHashMap<>();
        metadata.getEntries(kind).forEach(entry -> values.put(entry.name(), parsedValues.get(entry)));
        return values;
    }

    public long getVersion(ClusterMetadata metadata, String name) {
        MetadataEntry entry = metadata.findEntry(kind, name);
        return entry == null ? MetadataEntry.ABSENT : entry.version();
    }

    /** Returns a condition that the entry has not changed since {@code metadata}. */
    MetadataChange createCondition(ClusterMetadata metadata, String name) {
        return new MetadataChange.RequireEntry(kind, name, getVersion(metadata, name));
    }

    /** Returns a change that stores {@code value}, or deletes the entry if that is null, unless it changed since {@code metadata}. */
    public MetadataChange createChange(ClusterMetadata metadata, String name, @Nullable T value) {
        long expectedVersion = getVersion(metadata, name);
        return value == null
                ? new MetadataChange.DeleteEntry(kind, name, expectedVersion)
                : new MetadataChange.PutEntry(
                        kind, name, Json.MAPPER.valueToTree(value).toString(), expectedVersion);
    }
}
