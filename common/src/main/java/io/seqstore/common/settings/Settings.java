package io.seqstore.common.settings;

import io.seqstore.common.StoreException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Immutable setting values by dotted key. */
public record Settings(Map<String, String> values) {
    public static final Settings EMPTY = new Settings(Map.of());

    public Settings {
        values = Map.copyOf(values);
    }

    public <T> T get(Setting<T> setting) {
        return setting.parseValue(values.getOrDefault(setting.key(), setting.defaultValue()));
    }

    public boolean contains(Setting<?> setting) {
        return values.containsKey(setting.key());
    }

    public Settings withValue(String key, Object value) {
        Map<String, String> updated = new HashMap<>(values);
        updated.put(key, value.toString());
        return new Settings(updated);
    }

    /** Throws a status 400 error that names an invalid value, or the keys that are not in {@code knownSettings}. */
    public void validate(Collection<Setting<?>> knownSettings) {
        Set<String> unknownKeys = new TreeSet<>(values.keySet());
        for (Setting<?> setting : knownSettings) {
            if (unknownKeys.remove(setting.key())) {
                get(setting);
            }
        }
        if (!unknownKeys.isEmpty()) {
            throw StoreException.ofIllegalArgument("unknown setting " + unknownKeys);
        }
    }
}
