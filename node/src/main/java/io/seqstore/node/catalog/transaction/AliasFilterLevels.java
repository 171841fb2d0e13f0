package io.seqstore.node.catalog.transaction;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.search.query.parse.QueryParser;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Refuses the alias filters that release 0.3.0 cannot parse, while it can still run. */
final class AliasFilterLevels {
    /** Lists what is allowed, so that a new query type is refused by default. */
    private static final Set<String> QUERY_TYPES_OF_LEVEL_2 = Set.of(
            "bool",
            "constant_score",
            "dis_max",
            "exists",
            "fuzzy",
            "ids",
            "mapping_version",
            "match",
            "match_all",
            "match_none",
            "match_phrase",
            "match_phrase_prefix",
            "multi_match",
            "prefix",
            "query_string",
            "range",
            "regexp",
            "simple_query_string",
            "term",
            "terms",
            "wildcard");

    private static final List<String> KINDS = List.of(
            IndexGroup.ENTRIES.getKind(),
            Templates.COMPOSABLE.getKind(),
            Templates.COMPONENTS.getKind(),
            Templates.LEGACY.getKind());

    private AliasFilterLevels() {}

    /** Throws a status 400 error. A filter that an earlier release stored passes, or the write that copies it from a template would fail. */
    static void requireFeatureLevel(ClusterMetadata metadata, MetadataChange.PutEntry put) {
        if (!KINDS.contains(put.kind())) {
            return;
        }
        listFilters(put.kind(), put.json())
                .forEach(filter -> findNewFeature(filter)
                        .filter(_ -> !isStored(metadata, filter))
                        .ifPresent(feature -> FeatureLevels.requireLevel(
                                metadata, Release.FEATURE_LEVEL_0_4_0, feature + " in the filter of an alias")));
    }

    private static boolean isStored(ClusterMetadata metadata, JsonNode filter) {
        return KINDS.stream()
                .flatMap(kind -> metadata.getEntries(kind).stream())
                .flatMap(entry -> listFilters(entry.key().kind(), entry.json()))
                .anyMatch(filter::equals);
    }

    private static Stream<JsonNode> listFilters(String kind, String json) {
        if (kind.equals(IndexGroup.ENTRIES.getKind())) {
            return IndexGroup.ENTRIES.parseValue(json).members().stream()
                    .map(IndexGroup.Member::filterJson)
                    .filter(Objects::nonNull)
                    .distinct()
                    .map(Templates.COMPOSABLE::parseValue);
        }
        JsonNode body = Templates.COMPOSABLE.parseValue(json);
        return (kind.equals(Templates.LEGACY.getKind()) ? body : body.path("template"))
                .path("aliases")
                .valueStream()
                .map(alias -> alias.get("filter"))
                .filter(Objects::nonNull);
    }

    private static Optional<String> findNewFeature(JsonNode filter) {
        QueryParser parser = new QueryParser(FaultPoints.getWallClockMillis());
        try {
            parser.parseQuery(filter);
        } catch (StoreException _) {
            return Optional.empty(); // New input has been validated, so an earlier release stored it.
        }
        return parser.copyNamedQueries().isEmpty()
                ? parser.listParsedTypes().stream()
                        .filter(type -> !QUERY_TYPES_OF_LEVEL_2.contains(type))
                        .findFirst()
                        .map(type -> "query [" + type + "]")
                : Optional.of("[_name]");
    }
}
