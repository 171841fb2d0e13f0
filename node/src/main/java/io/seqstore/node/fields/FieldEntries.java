package io.seqstore.node.fields;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.DynamicFields;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata entries that hold dynamic fields. Indices mostly have the same fields, so the entry of an index selects
 * some of an immutable, shared <em>field set</em>, and lists only the others itself.
 */
final class FieldEntries {
    /**
     * Named by the index id.
     *
     * @param upgrading whether the fields are still those that release 0.1.0 kept in each shard
     * @param releaseMappingCount while upgrading, the number of mapping versions that operations of that release can name
     * @param omitted a bit for each field of {@code fieldSet} that the index lacks; null until the first decision
     */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record IndexEntry(
            boolean upgrading,
            int releaseMappingCount,
            @Nullable String fieldSet,
            @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] omitted,
            byte @Nullable [] added) {}

    /** Named by a hash of its content. */
    record FieldSet(byte[] fields) {}

    static final EntryType<IndexEntry> INDEX_ENTRIES = new EntryType<>("index_fields", IndexEntry.class);
    static final EntryType<FieldSet> FIELD_SETS = new EntryType<>("field_set", FieldSet.class);

    /** Every new reference to a field set rewrites this entry, which makes a concurrent cleanup fail. */
    private static final String GUARD_KIND = "field_set_guard";

    private static final String GUARD_NAME = "references";

    /** An index lists this many fields itself, or a tenth of them, before it creates a field set. */
    private static final int MIN_ADDED_LIMIT = 32;

    private static final int MAX_COMPARED_SET_COUNT = 16;

    /** Keyed by identity: a value lives at most as long as some metadata version holds its entry. */
    private static final LoadingCache<FieldSet, DynamicFields> DECODED_SETS = Caffeine.newBuilder()
            .weakKeys()
            .build(set -> {
                byte[] bytes = set.fields; // The value must not refer to its weak key.
                return new DynamicFields(() -> decodeFields(bytes).getFields());
            });

    /** The controllers accept these entries at any size of the metadata, because they belong to acknowledged writes. */
    private static final long MAX_TOTAL_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 64, 64L << 20);

    private FieldEntries() {}

    /** Returns whether the fields of all indices take so much metadata that no further path may get a type. */
    static boolean isFull(ClusterMetadata metadata) {
        return metadata.getJsonLength(INDEX_ENTRIES.getKind()) + metadata.getJsonLength(FIELD_SETS.getKind())
                >= MAX_TOTAL_BYTES;
    }

    static @Nullable IndexEntry findEntry(ClusterMetadata metadata, long indexId) {
        return INDEX_ENTRIES.findValue(metadata, Long.toString(indexId));
    }

    /** The result refers only to the compressed entries, not to {@code metadata}. */
    static DynamicFields readFields(ClusterMetadata metadata, IndexEntry entry) {
        FieldSet fieldSet =
                entry.fieldSet == null ? null : Objects.requireNonNull(FIELD_SETS.findValue(metadata, entry.fieldSet));
        return new DynamicFields(() -> selectFields(entry, fieldSet));
    }

    private static List<DynamicField> selectFields(IndexEntry entry, @Nullable FieldSet fieldSet) {
        List<DynamicField> fields = new ArrayList<>();
        if (fieldSet != null) {
            List<DynamicField> shared = DECODED_SETS.get(fieldSet).getFields();
            BitSet omitted = BitSet.valueOf(Objects.requireNonNull(entry.omitted));
            IntStream.range(0, shared.size())
                    .filter(index -> !omitted.get(index))
                    .forEach(index -> fields.add(shared.get(index)));
        }
        if (entry.added != null) {
            fields.addAll(decodeFields(entry.added).getFields());
        }
        return fields;
    }

    /** Returns a transaction that stores {@code fields}, unless the entry of the index changed since {@code metadata}. */
    static List<MetadataChange> planUpdate(ClusterMetadata metadata, long indexId, DynamicFields fields) {
        IndexEntry current = findEntry(metadata, indexId);
        String currentSet = current == null ? null : current.fieldSet;
        int addedLimit = Math.max(MIN_ADDED_LIMIT, fields.getFields().size() / 10);
        Stream<String> recentSets = metadata.getEntries(FIELD_SETS.getKind()).stream()
                .sorted(Comparator.comparingLong(MetadataEntry::version).reversed())
                .limit(MAX_COMPARED_SET_COUNT)
                .map(MetadataEntry::name);
        String setName = fields.getFields().size() <= addedLimit
                ? null
                : Stream.concat(Stream.ofNullable(currentSet), recentSets)
                        .filter(name -> listAddedFields(fields, readFieldSet(metadata, name))
                                        .size()
                                <= addedLimit)
                        .findFirst()
                        .orElse(null);
        List<MetadataChange> changes = new ArrayList<>();
        DynamicFields shared = setName == null ? DynamicFields.EMPTY : readFieldSet(metadata, setName);
        if (setName != null) {
            changes.add(createSetCondition(metadata, setName));
        } else if (fields.getFields().size() > addedLimit) {
            FieldSet set = new FieldSet(encodeFields(fields));
            shared = fields;
            setName = UUID.nameUUIDFromBytes(set.fields).toString();
            // Rewriting a set would fail the condition of another index in the same transaction.
            changes.add(
                    FIELD_SETS.findValue(metadata, setName) == null
                            ? FIELD_SETS.createChange(metadata, setName, set)
                            : createSetCondition(metadata, setName));
        }
        if (!Objects.equals(setName, currentSet)) {
            changes.add(new MetadataChange.PutEntry(GUARD_KIND, GUARD_NAME, "{}", MetadataEntry.ANY_VERSION));
        }
        changes.add(INDEX_ENTRIES.createChange(metadata, Long.toString(indexId), createEntry(fields, setName, shared)));
        return changes;
    }

    /**
     * Returns changes that rewrite the entry of the index, and so conflict with every concurrent decision. A first entry
     * stores {@code currentFields}, because those of a restored index are otherwise derived from its latest mapping.
     */
    static List<MetadataChange> planRewrite(ClusterMetadata metadata, long indexId, DynamicFields currentFields) {
        IndexEntry entry = findEntry(metadata, indexId);
        return entry == null
                ? planUpdate(metadata, indexId, currentFields)
                : List.of(INDEX_ENTRIES.createChange(metadata, Long.toString(indexId), entry));
    }

    /** Returns a transaction that deletes the entries of deleted indices and the unused field sets, or an empty list. */
    static List<MetadataChange> planCleanup(ClusterMetadata metadata) {
        List<MetadataChange> changes = new ArrayList<>();
        Set<String> unusedSets = metadata.getEntries(FIELD_SETS.getKind()).stream()
                .map(MetadataEntry::name)
                .collect(Collectors.toSet());
        INDEX_ENTRIES.getValues(metadata).forEach((name, entry) -> {
            if (metadata.findIndex(Long.parseLong(name)) == null) {
                changes.add(INDEX_ENTRIES.createChange(metadata, name, null));
            } else {
                unusedSets.remove(entry.fieldSet);
            }
        });
        MetadataEntry guard = metadata.findEntry(GUARD_KIND, GUARD_NAME);
        if (guard != null && !unusedSets.isEmpty()) {
            changes.add(new MetadataChange.RequireEntry(GUARD_KIND, GUARD_NAME, guard.version()));
            unusedSets.forEach(name -> changes.add(FIELD_SETS.createChange(metadata, name, null)));
        }
        return changes;
    }

    private static MetadataChange createSetCondition(ClusterMetadata metadata, String setName) {
        return new MetadataChange.RequireEntry(FIELD_SETS.getKind(), setName, FIELD_SETS.getVersion(metadata, setName));
    }

    private static IndexEntry createEntry(DynamicFields fields, @Nullable String setName, DynamicFields shared) {
        BitSet omitted = new BitSet();
        for (int index = 0; index < shared.getFields().size(); index++) {
            omitted.set(index, !hasField(fields, shared.getFields().get(index)));
        }
        List<DynamicField> added = listAddedFields(fields, shared);
        return new IndexEntry(
                false,
                0,
                setName,
                omitted.toByteArray(),
                added.isEmpty() ? null : encodeFields(new DynamicFields(added)));
    }

    private static List<DynamicField> listAddedFields(DynamicFields fields, DynamicFields shared) {
        return fields.getFields().stream()
                .filter(field -> !hasField(shared, field))
                .toList();
    }

    private static boolean hasField(DynamicFields fields, DynamicField field) {
        return Objects.equals(field, fields.findField(field.getPath()));
    }

    private static DynamicFields readFieldSet(ClusterMetadata metadata, String name) {
        return DECODED_SETS.get(Objects.requireNonNull(FIELD_SETS.findValue(metadata, name)));
    }

    private static byte[] encodeFields(DynamicFields fields) {
        WireWriter writer = new WireWriter();
        fields.writeTo(writer);
        return readAllBytes(new DeflaterInputStream(new ByteArrayInputStream(writer.toByteArray())));
    }

    private static DynamicFields decodeFields(byte[] bytes) {
        return DynamicFields.readFrom(
                new WireReader(readAllBytes(new InflaterInputStream(new ByteArrayInputStream(bytes)))));
    }

    private static byte[] readAllBytes(InputStream stream) {
        try (stream) {
            return stream.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
