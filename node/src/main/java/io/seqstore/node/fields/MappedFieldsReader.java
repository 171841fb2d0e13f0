package io.seqstore.node.fields;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.fields.FieldEntries.IndexEntry;
import io.seqstore.search.mapping.AnalysisSettings;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.MappingUpdates;
import io.seqstore.search.mapping.SourceTimestamps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the fields of an index from the cluster metadata. Thread-safe. */
public final class MappedFieldsReader {
    /** The error of an index whose operations name a mapping version that a recovery of the metadata has undone. */
    public static final String LOST_MAPPING_ERROR_TYPE = "lost_mapping_exception";

    private static final int MAX_CACHED_MAPPING_CHARACTERS = 8 << 20;

    private record CachedCatalog(@Nullable IndexEntry entry, int fieldLimit, MappedFields catalog) {}

    /** Keyed by JSON, so that the indices of one template share one parsed mapping. */
    private static final LoadingCache<String, Mapping> MAPPINGS = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_MAPPING_CHARACTERS)
            .weigher((String json, Mapping _) -> json.length())
            .softValues()
            .executor(Runnable::run)
            .build(Mapping::parse);

    /** Keyed by identity: an index record lives as long as some metadata version holds it. */
    private static final Cache<IndexMetadata, CachedCatalog> CATALOGS = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .executor(Runnable::run)
            .build();

    /** Keyed by identity, as {@link #CATALOGS}. */
    private static final LoadingCache<IndexMetadata, SourceTimestamps> SOURCE_TIMESTAMPS = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .executor(Runnable::run)
            .build(index -> new SourceTimestamps(index.mappings().stream()
                    .map(MappingVersion::mappingJson)
                    .filter(json -> json.contains("copy_to"))
                    .map(MAPPINGS::get)
                    .toList()));

    private MappedFieldsReader() {}

    public static SourceTimestamps getSourceTimestamps(IndexMetadata index) {
        return SOURCE_TIMESTAMPS.get(index);
    }

    public static Mapping getMapping(IndexMetadata index, int mappingVersion) {
        return MAPPINGS.get(index.mappings().get(mappingVersion).mappingJson());
    }

    /** Returns the same object for later versions of the metadata, until they change the index or its fields. */
    @SuppressWarnings("ReferenceEquality") // Each version of an entry is parsed once.
    public static MappedFields getCatalog(ClusterMetadata metadata, IndexMetadata index) {
        IndexEntry entry = FieldEntries.findEntry(metadata, index.indexId());
        CachedCatalog cached = CATALOGS.getIfPresent(index);
        int fieldLimit = FieldEntries.isFull(metadata) || hasFinalFields(index)
                ? 0
                : index.mappings().getLast().fieldLimit();
        if (cached == null || cached.entry != entry || cached.fieldLimit != fieldLimit) {
            DynamicFields fields = entry == null || entry.omitted() == null
                    ? readRestoredFields(getMapping(index, index.getMappingVersion()), getMapping(index, 0))
                    : FieldEntries.readFields(metadata, entry);
            cached = new CachedCatalog(entry, fieldLimit, createCatalog(index, fields, fieldLimit));
            CATALOGS.put(index, cached);
        }
        return cached.catalog;
    }

    /** Returns a transaction that applies a PUT _mapping body, unless a dynamic field is decided meanwhile. */
    public static List<MetadataChange> planMappingUpdate(ClusterMetadata metadata, IndexMetadata index, JsonNode body) {
        if (hasFinalFields(index)) {
            throw StoreException.ofIllegalArgument("index [" + index.name()
                    + "] is archived with paths past its field limit, so its mapping is final. "
                    + requireNonNull(index.settings().getArchive()).describeRestore());
        }
        JsonNode update = new AnalysisSettings(index.settings().getValues()).bindMapping(body);
        MappedFields catalog = getCatalog(metadata, index);
        DynamicFields fields = catalog.getDynamicFields();
        DynamicFieldsBuilder builder = new DynamicFieldsBuilder(catalog);
        List<FieldMapping> addedFields =
                isUpgrading(metadata, index.indexId()) ? List.of() : MappingUpdates.addListedFields(builder, update);
        Mapping updated = MappingUpdates.applyUpdate(
                getMapping(index, index.getMappingVersion()), fields.listVariants(), addedFields, update);
        List<MetadataChange> changes = new ArrayList<>();
        changes.add(new MetadataChange.PutMapping(
                index.indexId(),
                index.getMappingVersion(),
                applyFeatureLevel(metadata, updated).toJson().toString()));
        changes.addAll(
                addedFields.isEmpty()
                        ? FieldEntries.planRewrite(metadata, index.indexId(), fields)
                        : FieldEntries.planUpdate(metadata, index.indexId(), builder.build()));
        return changes;
    }

    /** Returns the JSON that a new index stores for the validated {@code mappingJson}. */
    public static String applyFeatureLevel(ClusterMetadata metadata, String mappingJson) {
        Mapping mapping = applyFeatureLevel(metadata, MAPPINGS.get(mappingJson));
        return mapping.hasTypedSiblings() ? mapping.toJson().toString() : mappingJson;
    }

    /** Release 0.4.0 indexes the siblings of a flattened field as its keys, and all copies must agree. */
    private static Mapping applyFeatureLevel(ClusterMetadata metadata, Mapping mapping) {
        return FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0) ? mapping.withTypedSiblings() : mapping;
    }

    /** As {@link #planMappingUpdate}, but adds a version even if the mapping is unchanged, to take the number of a lost one. */
    public static List<MetadataChange> planLostVersion(ClusterMetadata metadata, IndexMetadata index, JsonNode update) {
        return planMappingUpdate(metadata, index, update).stream()
                .map(change -> change instanceof MetadataChange.PutMapping put
                                && put.mappingJson().equals(index.getMappingJson())
                        ? new MetadataChange.PutMapping(
                                index.indexId(), index.getMappingVersion(), put.mappingJson() + " ")
                        : change)
                .toList();
    }

    /** Returns the metadata version that last changed the dynamic fields of the index, or 0. */
    public static long getFieldsVersion(ClusterMetadata metadata, long indexId) {
        return FieldEntries.INDEX_ENTRIES.getVersion(metadata, Long.toString(indexId));
    }

    /** Returns a text that two indices with equal mappings share only if they have the same dynamic fields. */
    public static String getEncodedFields(ClusterMetadata metadata, long indexId) {
        MetadataEntry entry = metadata.findEntry(FieldEntries.INDEX_ENTRIES.getKind(), Long.toString(indexId));
        return entry == null ? "" : entry.json();
    }

    /** Returns the ids of the indices whose dynamic fields {@code delta} changes. */
    public static List<Long> listIndicesWithChangedFields(MetadataDelta delta) {
        return delta.changedEntries().stream()
                .filter(entry -> entry.key().kind().equals(FieldEntries.INDEX_ENTRIES.getKind()))
                .map(entry -> Long.parseLong(entry.name()))
                .toList();
    }

    /** Returns whether the index still has to take its dynamic fields from shards that release 0.1.0 wrote. */
    public static boolean isUpgrading(ClusterMetadata metadata, long indexId) {
        IndexEntry entry = FieldEntries.findEntry(metadata, indexId);
        return entry != null && entry.upgrading();
    }

    /**
     * Returns a transaction that stores the dynamic fields of a snapshot's mapping, or none if the index has stored them.
     *
     * @param mappingJsons the mapping versions in the snapshot. The one that redefines the fewest of those fields applies. It is the first,
     *     unless the index was restored at feature level 1.
     */
    public static List<MetadataChange> planRestore(
            ClusterMetadata metadata, IndexMetadata index, String restorableJson, List<String> mappingJsons) {
        if (FieldEntries.findEntry(metadata, index.indexId()) != null
                && !getCatalog(metadata, index).getDynamicFields().getFields().isEmpty()) {
            return List.of();
        }
        Mapping restoredMapping = Mapping.parse(restorableJson);
        DynamicFields fields = DynamicFields.EMPTY;
        for (String json : mappingJsons) {
            if (fields.getFields().size() < restoredMapping.getRestoredFields().size()) {
                DynamicFields candidate = readRestoredFields(Mapping.parse(json), restoredMapping);
                fields = candidate.getFields().size() > fields.getFields().size() ? candidate : fields;
            }
        }
        return FieldEntries.planUpdate(metadata, index.indexId(), fields);
    }

    /** Returns a transaction that gives a mounted index exactly the dynamic fields that its segments have. */
    public static List<MetadataChange> planMount(ClusterMetadata metadata, long indexId, DynamicFields fields) {
        return FieldEntries.planUpdate(metadata, indexId, fields);
    }

    /** An archive cannot index its untyped values again, so no further path may get a type. */
    private static boolean hasFinalFields(IndexMetadata index) {
        IndexArchive archive = index.settings().getArchive();
        return archive != null && archive.hasUntypedValues();
    }

    private static DynamicFields readRestoredFields(Mapping explicitMapping, Mapping restoredMapping) {
        DynamicFieldsBuilder fields =
                new DynamicFieldsBuilder(new MappedFields(explicitMapping, DynamicFields.EMPTY, 0));
        restoredMapping.getRestoredFields().forEach(fields::addRecordedField);
        return fields.build();
    }

    private static MappedFields createCatalog(IndexMetadata index, DynamicFields fields, int fieldLimit) {
        // The catalog must not refer to index, which is its weak key.
        List<MappingVersion> versions = index.mappings();
        return new MappedFields(
                getMapping(index, index.getMappingVersion()),
                () -> versions.stream()
                        .map(version -> MAPPINGS.get(version.mappingJson()))
                        .toList(),
                fields,
                fieldLimit);
    }
}
