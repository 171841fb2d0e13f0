package io.seqstore.node.fields;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.DynamicRules;
import io.seqstore.search.mapping.DynamicRules.ValueType;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FieldEntriesTest {
    private final Random random = new Random(1);
    private final List<String> sharedPaths =
            Stream.generate(this::createPath).limit(990).toList();
    private ClusterMetadata metadata = ClusterMetadata.EMPTY;

    @Test
    void storesIndicesThatMostlyShareTheirFieldsInUnderAKilobyteEach() {
        for (long indexId = 1; indexId <= 200; indexId++) {
            createIndex(indexId);
            // An index meets its fields in several steps, and in its own order.
            for (double probability : new double[] {0.02, 0.5, 0.9}) {
                DynamicFields fields = createFields(
                        indexId,
                        Stream.concat(
                                sharedPaths.stream().filter(_ -> random.nextDouble() < probability),
                                Stream.generate(this::createPath).limit(3)));
                assertThat(applyTransaction(FieldEntries.planUpdate(metadata, indexId, fields)))
                        .isTrue();
                assertThat(getCatalog(indexId).getDynamicFields().getFields()).isEqualTo(fields.getFields());
            }
        }
        applyTransaction(FieldEntries.planCleanup(metadata));

        assertThat(Stream.of(FieldEntries.INDEX_ENTRIES, FieldEntries.FIELD_SETS)
                        .flatMap(type -> metadata.getEntries(type.getKind()).stream())
                        .mapToInt(entry -> entry.json().length())
                        .sum())
                .isLessThan(200 * 1024);
    }

    @Test
    void deletesAFieldSetOnlyWhenNoIndexUsesIt() {
        createIndex(1);
        createIndex(2);
        applyTransaction(FieldEntries.planUpdate(metadata, 1, createFields(1, sharedPaths.stream())));
        applyDelta(List.of(), List.of(1L), List.of(), List.of());
        List<MetadataChange> cleanup = FieldEntries.planCleanup(metadata);
        List<MetadataChange> adoption = FieldEntries.planUpdate(metadata, 2, createFields(2, sharedPaths.stream()));
        ClusterMetadata planned = metadata;

        assertThat(applyTransaction(cleanup)).isTrue();
        assertThat(metadata.getEntries(FieldEntries.FIELD_SETS.getKind())).isEmpty();
        assertThat(metadata.getEntries(FieldEntries.INDEX_ENTRIES.getKind())).isEmpty();
        assertThat(applyTransaction(adoption)).isFalse();

        metadata = planned;
        assertThat(applyTransaction(adoption)).isTrue();
        assertThat(applyTransaction(cleanup)).isFalse();
        assertThat(applyTransaction(FieldEntries.planCleanup(metadata))).isTrue();
        assertThat(getCatalog(2).getDynamicFields().getFields()).hasSameSizeAs(sharedPaths);
    }

    /** Otherwise a rebuilt copy would index earlier documents under the updated definition, and the others would not. */
    @Test
    void keepsTheRestoredFieldsWhenTheMappingIsUpdated() {
        FieldMapping field = MappedFields.createField("message", "text");
        String restored = Mapping.EMPTY
                .toRestorableJson(new DynamicFields(List.of(new DynamicField(List.of(field)))))
                .toString();
        String updated = """
                {"properties":{"message":{"type":"text","fields":{"raw":{"type":"keyword"}}}}}""";
        putIndex(1, restored);

        List<MetadataChange> changes = MappedFieldsReader.planMappingUpdate(
                metadata, metadata.getIndex(1), Mapping.parse(updated).toJson());
        assertThat(applyTransaction(changes.subList(1, changes.size()))).isTrue();
        putIndex(1, restored, updated);

        assertThat(getCatalog(1).getDynamicFields().listVariants()).containsExactly(field);
    }

    @Test
    void restoresFiftyThousandTextFieldsWithinOneTransaction() {
        DynamicRules rules = Mapping.EMPTY.getDynamicRules();
        DynamicFields fields = new DynamicFields(IntStream.range(0, 50_000)
                .mapToObj(number -> new DynamicField(List.of(rules.createField(
                        "group.field_" + number, number % 100 == 0 ? ValueType.LONG : ValueType.STRING))))
                .toList());

        String restored = Mapping.EMPTY.toRestorableJson(fields).toString();
        putIndex(1, restored);

        assertThat(restored.length()).isLessThan(2 << 20);
        assertThat(getCatalog(1).getDynamicFields().getFields()).isEqualTo(fields.getFields());
    }

    private String createPath() {
        return "group_" + random.nextInt(40) + ".field_" + Long.toString(random.nextLong(1L << 50), 36);
    }

    private MappedFields getCatalog(long indexId) {
        return MappedFieldsReader.getCatalog(metadata, metadata.getIndex(indexId));
    }

    private DynamicFields createFields(long indexId, Stream<String> addedPaths) {
        DynamicFieldsBuilder fields = new DynamicFieldsBuilder(getCatalog(indexId));
        addedPaths.forEach(path -> fields.proposeField(MappedFields.createField(path, "keyword"), 0));
        return fields.build();
    }

    private void createIndex(long indexId) {
        putIndex(indexId, "{}");
    }

    private void putIndex(long indexId, String... mappings) {
        IndexMetadata index = new IndexMetadata(
                indexId,
                "logs-" + indexId,
                0,
                IndexSettings.parse(Map.of()),
                Stream.of(mappings).map(json -> new MappingVersion(json, 1000)).toList());
        applyDelta(List.of(index), List.of(), List.of(), List.of());
    }

    /** Returns false, and changes nothing, if a version condition fails. */
    private boolean applyTransaction(List<MetadataChange> changes) {
        List<MetadataEntry> entries = new ArrayList<>();
        List<EntryKey> deletedKeys = new ArrayList<>();
        boolean isValid = true;
        for (MetadataChange change : changes) {
            isValid &= switch (change) {
                case MetadataChange.PutEntry(String kind, String name, String json, long version) ->
                    entries.add(new MetadataEntry(new EntryKey(kind, name), metadata.getVersion() + 1, json))
                            && hasVersion(kind, name, version);
                case MetadataChange.DeleteEntry(String kind, String name, long version) ->
                    deletedKeys.add(new EntryKey(kind, name)) && hasVersion(kind, name, version);
                case MetadataChange.RequireEntry(String kind, String name, long version) ->
                    hasVersion(kind, name, version);
                default -> throw new IllegalArgumentException("unexpected change " + change);
            };
        }
        if (isValid) {
            applyDelta(List.of(), List.of(), entries, deletedKeys);
        }
        return isValid;
    }

    private boolean hasVersion(String kind, String name, long version) {
        MetadataEntry entry = metadata.findEntry(kind, name);
        return version == MetadataEntry.ANY_VERSION
                || version == (entry == null ? MetadataEntry.ABSENT : entry.version());
    }

    private void applyDelta(
            List<IndexMetadata> indices,
            List<Long> deletedIndexIds,
            List<MetadataEntry> entries,
            List<EntryKey> deletedKeys) {
        metadata = metadata.applyDelta(new MetadataDelta(
                metadata.getVersion(),
                metadata.getVersion() + 1,
                "cluster",
                List.of(),
                List.of(),
                indices,
                deletedIndexIds,
                List.of(),
                entries,
                deletedKeys));
    }
}
