package io.seqstore.node.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.search.mapping.MappingDefinitions;
import java.util.List;
import java.util.Set;

/** Refuses the mappings and templates, of a client or a snapshot, that a release at the cluster's level could not parse. */
final class MappingLevels {
    private static final Set<String> TEMPLATE_KINDS =
            Set.of(Templates.COMPOSABLE.getKind(), Templates.COMPONENTS.getKind(), Templates.LEGACY.getKind());

    private MappingLevels() {}

    /** Throws a status 400 error. */
    static void requireFeatureLevel(ClusterMetadata metadata, List<MetadataChange> changes) {
        if (FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)) {
            return;
        }
        for (MetadataChange change : changes) {
            switch (change) {
                case MetadataChange.CreateIndex create -> checkMapping(metadata, parseJson(create.mappingJson()));
                case MetadataChange.PutMapping put -> checkMapping(metadata, parseJson(put.mappingJson()));
                case MetadataChange.PutEntry put
                when TEMPLATE_KINDS.contains(put.kind()) -> {
                    JsonNode body = parseJson(put.json());
                    JsonNode template = put.kind().equals(Templates.LEGACY.getKind()) ? body : body.path("template");
                    checkMapping(metadata, template.path("mappings"));
                    if (template.has("lifecycle")) {
                        FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, "[lifecycle] in a template");
                    }
                }
                default -> {}
            }
        }
    }

    private static void checkMapping(ClusterMetadata metadata, JsonNode mapping) {
        MappingDefinitions.findFeatureOfLevel3(mapping)
                .ifPresent(feature ->
                        FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, feature + " in a mapping"));
    }

    private static JsonNode parseJson(String json) {
        return Templates.COMPOSABLE.parseValue(json);
    }
}
