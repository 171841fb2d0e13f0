package io.seqstore.node.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.query.JsonFields;
import java.util.stream.Stream;

/** Refuses a client's mapping that a release at the cluster's feature level could not parse. */
public final class MappingLevels {
    private MappingLevels() {}

    /** Throws a status 400 error. */
    public static void requireFeatureLevel(ClusterMetadata metadata, JsonNode mapping) {
        int level = FeatureLevels.getClusterLevel(metadata);
        if (level >= Release.FEATURE_LEVEL_0_3_0) {
            return;
        }
        Stream.of("format", "dynamic_date_formats")
                .flatMap(key -> listValues(mapping, key))
                .filter(MappingLevels::needsPrefixOfAlternative)
                .findFirst()
                .ifPresent(format -> {
                    throw StoreException.ofIllegalArgument(
                            "the prefix 8 of a later alternative in format [" + format + "] needs feature level "
                                    + Release.FEATURE_LEVEL_0_3_0 + ", but the cluster is at level " + level);
                });
    }

    /** Also descends into a field that is named {@code key}. */
    private static Stream<String> listValues(JsonNode json, String key) {
        return json.findValues(key).stream()
                .flatMap(value -> JsonFields.toElements(value).stream())
                .flatMap(value -> value.isTextual() ? Stream.of(value.asText()) : listValues(value, key));
    }

    /** Release 0.2.0 removes the prefix only from the start of a format, and reads any other as part of a date pattern. */
    private static boolean needsPrefixOfAlternative(String format) {
        try {
            Stream.of(format.replaceFirst("^8", "").split("\\|\\|"))
                    .map(String::trim)
                    .filter(alternative -> alternative.startsWith("8"))
                    .forEach(alternative -> DateFormat.forPattern("8" + alternative));
            return false;
        } catch (StoreException _) {
            return true;
        }
    }
}
