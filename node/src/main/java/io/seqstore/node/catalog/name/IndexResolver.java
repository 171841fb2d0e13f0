package io.seqstore.node.catalog.name;

import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.RestoreBlock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves index expressions, such as {@code logs-*,-logs-old,my-alias}, in one metadata version.
 *
 * @param isAllowed tests an index name, or the data stream name of a backing index. A wildcard skips what is not
 *     allowed; naming it explicitly gives a 403.
 */
public record IndexResolver(ClusterMetadata metadata, IndexOptions options, Predicate<String> isAllowed) {
    /** An {@code isAllowed} whose answers never change, and are the same for equal instances, so that resolutions can be cached. */
    public interface Permission extends Predicate<String> {
        /** Returns the heap that a cached resolution retains through this object. */
        default long estimateHeapBytes() {
            return 0;
        }
    }

    /** Returns the indices in name order. A null or empty expression selects all. */
    public List<IndexMetadata> resolveIndices(@Nullable String expression) {
        return resolveExpression(expression).indices();
    }

    /** As {@link #resolveIndices}, with the filters of the aliases through which they are reached. */
    public Catalog.ResolvedIndices resolveExpression(@Nullable String expression) {
        return resolveAmong(expression, this::listNamesWithPrefix);
    }

    /** Returns the indices of {@code expression} that are among {@code indexNames}, which have the form of backing indices. */
    List<IndexMetadata> resolveBackingIndices(@Nullable String expression, Set<String> indexNames) {
        List<String> names = indexNames.stream()
                .flatMap(name -> Stream.of(name, IndexNames.getResourceName(name)))
                .filter(name -> IndexNames.isInUse(metadata, name))
                .distinct()
                .toList();
        return resolveAmong(expression, _ -> names.stream()).indices().stream()
                .filter(index -> indexNames.contains(index.name()))
                .toList();
    }

    /** Returns the names of the indices, aliases and data streams that start with {@code prefix}. */
    private Stream<String> listNamesWithPrefix(String prefix) {
        // Longer than any name.
        String endName = prefix + String.valueOf(Character.MAX_VALUE).repeat(256);
        return Stream.concat(
                metadata.getEntries(IndexGroup.ENTRIES.getKind(), prefix, endName).stream()
                        .map(MetadataEntry::name),
                metadata.getIndices(prefix, endName).stream().map(IndexMetadata::name));
    }

    /** @param candidates returns, for the literal prefix of a pattern, the existing names that it may match */
    private Catalog.ResolvedIndices resolveAmong(
            @Nullable String expression, Function<String, Stream<String>> candidates) {
        Map<String, Map<String, IndexGroup.Member>> membersByIndexAndName = new TreeMap<>();
        visitNames(
                expression,
                candidates,
                (name, skipsHidden) -> listMembers(name).stream()
                        .filter(member -> !skipsHidden
                                || !metadata.getIndex(member.indexName())
                                        .settings()
                                        .get(IndexSettings.HIDDEN))
                        .forEach(member -> membersByIndexAndName
                                .computeIfAbsent(member.indexName(), _ -> new HashMap<>())
                                .put(name, member)),
                (name, isMatchedByPattern) -> listMembers(name)
                        .forEach(member -> membersByIndexAndName.computeIfPresent(member.indexName(), (_, members) -> {
                            // As in Elasticsearch, other names still select the indices of an alias that is excluded by
                            // name.
                            boolean excludesIndex = isMatchedByPattern
                                    || name.equals(member.indexName())
                                    || IndexGroup.isDataStream(metadata, name);
                            members.remove(name);
                            return excludesIndex || members.isEmpty() ? null : members;
                        })));
        Set<String> indexNames = membersByIndexAndName.keySet();
        Map<String, Set<String>> filtersByIndex = new HashMap<>();
        membersByIndexAndName.forEach((indexName, members) -> {
            if (members.values().stream().allMatch(member -> member.filterJson() != null)) {
                filtersByIndex.put(
                        indexName,
                        members.values().stream()
                                .map(IndexGroup.Member::filterJson)
                                .collect(Collectors.toCollection(TreeSet::new)));
            }
        });
        if (indexNames.isEmpty() && !options.allowNoIndices()) {
            throw StoreException.ofIndexNotFound(String.valueOf(expression));
        }
        return new Catalog.ResolvedIndices(
                metadata,
                indexNames.stream().map(metadata::getIndex).toList(),
                new AliasFilters(filtersByIndex),
                /* isUnconfirmed= */ false);
    }

    /** Returns the selected names of indices, aliases and data streams, without expanding the last two. */
    public Set<String> resolveNames(@Nullable String expression) {
        Set<String> names = new TreeSet<>();
        visitNames(
                expression, this::listNamesWithPrefix, (name, _) -> names.add(name), (name, _) -> names.remove(name));
        return names;
    }

    /** Resolves the name of an index, or of an alias or data stream that has exactly one index and no filter. */
    public IndexMetadata resolveSingleIndex(String name) {
        IndexMetadata index = metadata.findIndex(name);
        List<String> indexNames = index != null ? List.of(name) : listIndexNames(name);
        indexNames.forEach(indexName -> checkAuthorization(isAllowed, indexName, name));
        if (indexNames.size() > 1) {
            throw StoreException.ofIllegalArgument(
                    "[" + name + "] has " + indexNames.size() + " indices, but this request needs exactly one");
        }
        if (index == null && listMembers(name).getFirst().filterJson() != null) {
            resolveExpression(name).filters().requireNoFilter();
        }
        return RestoreBlock.requireRestored(index != null ? index : metadata.getIndex(indexNames.getFirst()));
    }

    /** Resolves date math and authorizes the result. Use only that result: a second resolution can give another name. */
    public static String resolveAllowedName(Predicate<String> isAllowed, String providedName) {
        String name = IndexNames.resolveDateMath(providedName);
        checkAuthorization(isAllowed, name);
        return name;
    }

    /** Throws a 403 unless {@code isAllowed} accepts the index, or its data stream. */
    public static void checkAuthorization(Predicate<String> isAllowed, String indexName) {
        checkAuthorization(isAllowed, indexName, indexName);
    }

    /** The error names only {@code requestedName}, because the caller must not learn the index behind an alias or an id. */
    public static void checkAuthorization(Predicate<String> isAllowed, String indexName, String requestedName) {
        if (!isAllowed.test(IndexNames.getResourceName(indexName))) {
            throw IndexResources.createForbiddenError(requestedName);
        }
    }

    /** @param include also receives whether to skip the hidden indices of the name, as {@code *} does for an alias */
    private void visitNames(
            @Nullable String expression,
            Function<String, Stream<String>> candidates,
            BiConsumer<String, Boolean> include,
            BiConsumer<String, Boolean> exclude) {
        for (String part : (expression == null || expression.isEmpty() ? "*" : expression).split(",")) {
            boolean isExclusion = part.startsWith("-");
            String name =
                    part.equals("_all") ? "*" : IndexNames.resolveExpressionPart(part.substring(isExclusion ? 1 : 0));
            if (isExclusion) {
                expandPattern(name, candidates, true)
                        .forEach(match -> exclude.accept(match, Wildcards.isPattern(name)));
            } else if (Wildcards.isPattern(name)) {
                Set<String> matches = options.expandOpen()
                        ? expandPattern(name, candidates, options.expandHidden() || name.startsWith("."))
                        : new TreeSet<>();
                if (matches.isEmpty() && !options.allowNoIndices()) {
                    throw StoreException.ofIndexNotFound(name);
                }
                boolean skipsHidden = name.equals("*") && !options.expandHidden();
                matches.forEach(
                        match -> include.accept(match, skipsHidden && !IndexGroup.isDataStream(metadata, match)));
            } else {
                if (!isNameAllowed(name)) {
                    throw IndexResources.createForbiddenError(name);
                }
                if (IndexNames.isInUse(metadata, name)) {
                    include.accept(name, false);
                } else if (!options.ignoreUnavailable()) {
                    throw StoreException.ofIndexNotFound(name);
                }
            }
        }
    }

    private Set<String> expandPattern(
            String pattern, Function<String, Stream<String>> candidates, boolean includeHidden) {
        return candidates
                .apply(pattern.split("\\*", 2)[0])
                .filter(name -> Wildcards.matches(pattern, name))
                .filter(name -> {
                    IndexMetadata index = includeHidden ? null : metadata.findIndex(name);
                    return index == null || !index.settings().get(IndexSettings.HIDDEN);
                })
                .filter(this::isNameAllowed)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private boolean isNameAllowed(String name) {
        return IndexResources.listResources(metadata, name).stream().allMatch(isAllowed);
    }

    private List<IndexGroup.Member> listMembers(String name) {
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        return group == null ? List.of(new IndexGroup.Member(name, null, null)) : group.members();
    }

    private List<String> listIndexNames(String name) {
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        return group == null ? List.of(name) : group.listIndexNames();
    }
}
