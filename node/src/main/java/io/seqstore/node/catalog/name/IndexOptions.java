package io.seqstore.node.catalog.name;

import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Setting;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How an index expression treats missing names and wildcards.
 *
 * @param expandOpen whether wildcards match anything at all; indices are never closed
 */
public record IndexOptions(
        boolean ignoreUnavailable, boolean allowNoIndices, boolean expandOpen, boolean expandHidden) {
    public static final IndexOptions DEFAULT = new IndexOptions(false, true, true, false);
    public static final List<String> PARAMETERS =
            List.of("ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled");

    /** @param parameters returns the text of one of {@link #PARAMETERS}, or null */
    public static IndexOptions parse(Function<String, @Nullable String> parameters) {
        String expansion = parameters.apply("expand_wildcards");
        List<String> states = List.of((expansion == null ? "open" : expansion).split(","));
        if (!List.of("open", "closed", "hidden", "all", "none").containsAll(states)) {
            throw StoreException.ofIllegalArgument("invalid value [" + expansion + "] for [expand_wildcards]");
        }
        return new IndexOptions(
                parseFlag(parameters, "ignore_unavailable", false),
                parseFlag(parameters, "allow_no_indices", true),
                states.contains("open") || states.contains("all"),
                states.contains("hidden") || states.contains("all"));
    }

    /** Parses a boolean parameter, for which an empty value means true. */
    public static boolean parseFlag(Function<String, @Nullable String> parameters, String name, boolean defaultValue) {
        String text = parameters.apply(name);
        return text == null
                ? defaultValue
                : (text.isEmpty() || Setting.ofBoolean(name, defaultValue).parseValue(text));
    }
}
