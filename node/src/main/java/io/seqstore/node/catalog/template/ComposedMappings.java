package io.seqstore.node.catalog.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.search.mapping.AnalysisSettings;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Composes the mapping of a template once for all its indices. Templates are shared trees, so they are compared by identity. Thread-safe. */
public final class ComposedMappings {
    private record Composition(List<WeakReference<JsonNode>> parts, Map<String, String> analysisSettings, String json) {
        boolean hasParts(List<JsonNode> otherParts) {
            return parts.size() == otherParts.size()
                    && IntStream.range(0, parts.size())
                            .allMatch(index -> parts.get(index).refersTo(otherParts.get(index)));
        }
    }

    private static final int MAX_CACHED_CHARACTERS = 4 << 20;

    /** Keyed by the last part. */
    private static final Cache<JsonNode, Composition> COMPOSITIONS = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(MAX_CACHED_CHARACTERS)
            .weigher((JsonNode _, Composition composition) -> composition.json.length()
                    + composition.analysisSettings.toString().length())
            .executor(Runnable::run)
            .build();

    private ComposedMappings() {}

    /** Returns the JSON of {@link IndexDefinition#composeMapping}. */
    public static String getJson(IndexDefinition definition) {
        List<JsonNode> parts =
                definition.mappings().stream().filter(part -> !part.isEmpty()).toList();
        Map<String, String> analysisSettings = new TreeMap<>(definition.settings());
        analysisSettings.keySet().removeIf(key -> !key.startsWith(AnalysisSettings.PREFIX));
        Composition cached = parts.isEmpty() ? null : COMPOSITIONS.getIfPresent(parts.getLast());
        if (cached != null && cached.hasParts(parts) && cached.analysisSettings.equals(analysisSettings)) {
            return cached.json;
        }
        String json = definition.composeMapping().toJson().toString();
        if (!parts.isEmpty()) {
            COMPOSITIONS.put(
                    parts.getLast(),
                    new Composition(parts.stream().map(WeakReference::new).toList(), analysisSettings, json));
        }
        return json;
    }
}
