package io.seqstore.node.snapshot;

import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.node.catalog.IndexNames;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Applies a comma-separated list of names, patterns and {@code -exclusions}. An empty list selects everything. */
public final class NameSelection {
    private NameSelection() {}

    /** @param missingError creates the error for a name without a wildcard that matches nothing */
    public static List<String> selectNames(
            Collection<String> names, String expression, Function<String, StoreException> missingError) {
        return selectMatches(names, List::of, expression, pattern -> {
            throw missingError.apply(pattern);
        });
    }

    /** A backing index is selected by its own name or by that of its data stream. */
    public static List<String> selectIndices(
            Collection<String> indexNames, List<String> expressions, boolean ignoresUnavailable) {
        return selectMatches(
                indexNames,
                name -> List.of(name, IndexNames.getResourceName(name)),
                String.join(",", expressions),
                pattern -> {
                    if (!ignoresUnavailable) {
                        throw StoreException.ofIndexNotFound(pattern);
                    }
                });
    }

    private static List<String> selectMatches(
            Collection<String> candidates,
            Function<String, List<String>> namesFunction,
            String expression,
            Consumer<String> missingNameHandler) {
        Set<String> selected = new LinkedHashSet<>();
        for (String element : (expression.isEmpty() || expression.equals("_all") ? "*" : expression).split(",")) {
            boolean exclusion = element.startsWith("-");
            String pattern = exclusion ? element.substring(1) : element;
            List<String> matches = candidates.stream()
                    .filter(candidate ->
                            namesFunction.apply(candidate).stream().anyMatch(name -> Wildcards.matches(pattern, name)))
                    .toList();
            if (exclusion) {
                matches.forEach(selected::remove);
            } else if (matches.isEmpty() && !Wildcards.isPattern(pattern)) {
                missingNameHandler.accept(pattern);
            } else {
                selected.addAll(matches);
            }
        }
        return List.copyOf(selected);
    }
}
