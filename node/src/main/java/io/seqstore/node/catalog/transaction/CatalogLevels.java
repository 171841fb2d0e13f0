package io.seqstore.node.catalog.transaction;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.OriginationDate;
import io.seqstore.node.catalog.template.BuiltInComponents;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.ingest.Pipeline;
import io.seqstore.node.ingest.PipelineLevels;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.MappingDefinitions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Refuses the catalog changes, of a client or a snapshot, that a release at the cluster's level could not use. The controller
 * leader can run that release, so its checks do not suffice.
 */
public final class CatalogLevels {
    private static final Set<String> TEMPLATE_KINDS =
            Set.of(Templates.COMPOSABLE.getKind(), Templates.COMPONENTS.getKind(), Templates.LEGACY.getKind());

    private CatalogLevels() {}

    /** Throws a status 400 error. */
    public static void requireFeatureLevel(ClusterMetadata metadata, List<MetadataChange> changes) {
        if (!FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0)
                && changes.stream()
                        .anyMatch(change -> change instanceof MetadataChange.CreateIndex create
                                && create.mappingJson().contains(Mapping.TYPED_SIBLINGS)
                                && parseJson(create.mappingJson()).has(Mapping.TYPED_SIBLINGS))) {
            FeatureLevels.requireLevel(
                    metadata, Release.FEATURE_LEVEL_0_5_0, "a mapping with typed names beside a flattened field");
        }
        for (MetadataChange change : changes) {
            if (change instanceof MetadataChange.PutEntry put && put.kind().equals(Pipeline.ENTRIES.getKind())) {
                PipelineLevels.forEachNewFeature(
                        parseJson(put.json()),
                        feature -> FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_5_0, feature));
            }
        }
        if (FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)) {
            return;
        }
        for (MetadataChange change : changes) {
            if (change instanceof MetadataChange.PutEntry put) {
                AliasFilterLevels.requireFeatureLevel(metadata, put);
            }
            switch (change) {
                case MetadataChange.CreateIndex create -> {
                    checkSettings(metadata, create.settings());
                    checkMapping(metadata, parseJson(create.mappingJson()));
                }
                case MetadataChange.UpdateSettings update -> checkSettings(metadata, update.values());
                case MetadataChange.PutEntry put
                when put.kind().equals(LifecyclePolicy.ENTRIES.getKind()) -> {
                    LifecyclePolicy policy =
                            LifecyclePolicy.parseStored(parseJson(put.json()).path("policy"));
                    if (policy.readOnlyAge() != null) {
                        requireLevel(metadata, "action [readonly]");
                    } else if (!policy.allocations().isEmpty()) {
                        requireLevel(metadata, "[number_of_replicas] of action [allocate]");
                    } else if (policy.archive() != null) {
                        requireLevel(metadata, "action [searchable_snapshot]");
                    } else if (policy.deleteOptions().snapshotPolicyName() != null) {
                        requireLevel(metadata, "action [wait_for_snapshot]");
                    } else if (policy.problem() == null
                            && parseJson(put.json()).at("/policy/phases").has("frozen")) {
                        requireLevel(metadata, "phase [frozen]");
                    }
                }
                case MetadataChange.PutMapping put -> checkMapping(metadata, parseJson(put.mappingJson()));
                case MetadataChange.PutEntry put
                when put.kind().equals(Pipeline.ENTRIES.getKind()) -> requireLevel(metadata, "an ingest pipeline");
                case MetadataChange.PutEntry put
                when TEMPLATE_KINDS.contains(put.kind()) -> {
                    JsonNode body = parseJson(put.json());
                    checkTemplate(
                            metadata, put.kind().equals(Templates.LEGACY.getKind()) ? body : body.path("template"));
                    checkComponents(metadata, body, changes);
                }
                default -> {}
            }
        }
    }

    private static void checkSettings(ClusterMetadata metadata, Map<String, String> settings) {
        IndexSettings.ofStoredValues(new TreeMap<>(settings)).requireFeatureLevel(metadata);
        if (OriginationDate.isUsedIn(settings)) {
            requireLevel(metadata, "an origination date");
        }
    }

    private static void checkTemplate(ClusterMetadata metadata, JsonNode template) {
        SortedMap<String, String> settings = new TreeMap<>();
        IndexDefinition.flattenSettings(template.path("settings"))
                .forEach((key, value) -> value.ifPresent(text -> settings.put(IndexSettings.normalizeKey(key), text)));
        checkSettings(metadata, settings);
        checkMapping(metadata, template.path("mappings"));
        if (template.has("lifecycle")) {
            requireLevel(metadata, "[lifecycle] in a template");
        }
    }

    private static void checkComponents(ClusterMetadata metadata, JsonNode body, List<MetadataChange> changes) {
        List<String> optionalNames = Templates.readStrings(body, "ignore_missing_component_templates");
        for (String name : Templates.readStrings(body, "composed_of")) {
            if (BuiltInComponents.isBuiltIn(name)
                    && !optionalNames.contains(name)
                    && Templates.COMPONENTS.findValue(metadata, name) == null
                    && changes.stream()
                            .noneMatch(change -> change instanceof MetadataChange.PutEntry put
                                    && put.kind().equals(Templates.COMPONENTS.getKind())
                                    && put.name().equals(name))) {
                requireLevel(metadata, "the built-in component template [" + name + "]");
            }
        }
    }

    private static void checkMapping(ClusterMetadata metadata, JsonNode mapping) {
        MappingDefinitions.findFeatureOfLevel3(mapping)
                .ifPresent(feature -> requireLevel(metadata, feature + " in a mapping"));
    }

    private static void requireLevel(ClusterMetadata metadata, String feature) {
        FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, feature);
    }

    private static JsonNode parseJson(String json) {
        return Templates.COMPOSABLE.parseValue(json);
    }
}
