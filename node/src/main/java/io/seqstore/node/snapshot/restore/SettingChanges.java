package io.seqstore.node.snapshot.restore;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.template.UnsupportedSettings;
import io.seqstore.node.snapshot.Snapshot;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.AnalysisSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@code index_settings} and {@code ignore_index_settings} of a restore or mount.
 *
 * @param settings replace those in the snapshot
 * @param ignoredKeys are removed from those in the snapshot
 */
public record SettingChanges(Map<String, String> settings, List<String> ignoredKeys) {
    /** Returns null if the request changes nothing. */
    public static @Nullable SettingChanges parse(JsonFields fields) {
        Map<String, String> settings = new TreeMap<>();
        List<String> ignoredKeys = new ArrayList<>();
        ObjectNode changes = IndexDefinition.getObject(fields, "index_settings").deepCopy();
        fields.getStrings("ignore_index_settings").stream()
                .filter(key -> !changes.has(key))
                .forEach(changes::putNull);
        IndexDefinition.readSettings(changes)
                .forEach((key, value) ->
                        value.ifPresentOrElse(text -> settings.put(key, text), () -> ignoredKeys.add(key)));
        UnsupportedSettings.rejectIndexSettings(settings);
        return changes.isEmpty() ? null : new SettingChanges(settings, ignoredKeys);
    }

    /** Throws a status 400 error if the result is invalid, or does not fit the documents of {@code source}. */
    void applyTo(Snapshot.Index source, Map<String, String> indexSettings) {
        AnalysisSettings.rejectChanges(source.settings(), settings, ignoredKeys);
        ignoredKeys.forEach(indexSettings::remove);
        indexSettings.putAll(settings);
        if (IndexSettings.parse(indexSettings).getShardCount() != source.parseShardCount()) {
            throw StoreException.ofIllegalArgument("a restore or mount cannot change [index.number_of_shards]");
        }
    }
}
