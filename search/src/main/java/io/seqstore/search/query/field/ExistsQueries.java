package io.seqstore.search.query.field;

import io.seqstore.common.Wildcards;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;

/** The {@code exists} query. Flattened keys and untyped paths are matched by one automaton, so their number is unlimited. */
public final class ExistsQueries {
    /** A key's term, and the record of its presence, apart from the path. */
    private static final int KEY_BYTES = 512;

    private ExistsQueries() {}

    /** Matches documents with a value in a field that {@code pattern} matches, or in a field below that object. */
    public static Query createQuery(QueryContext context, String pattern) {
        if (FieldQueries.isVirtualField(pattern)) {
            return Queries.ALL;
        }
        FieldQueries.rejectUnindexedMetadata(context, pattern);
        context.recordQueriedName(pattern);
        ViewFields fields = context.getView().getFields();
        boolean isPattern = Wildcards.isPattern(pattern);
        List<Query> queries = Stream.concat(
                        isPattern ? streamFields(context, pattern) : context.resolveVariants(pattern).stream(),
                        streamFields(context, pattern + ".*")
                                .filter(field ->
                                        !fields.isMultiField(field) && !Wildcards.matches(pattern, field.getName())))
                .filter(field ->
                        field.getMapping().isSearchable() || field.getName().equals(pattern))
                .map(SearchField::newExistsQuery)
                .collect(Collectors.toCollection(ArrayList::new));
        if (isPattern) {
            Set<String> names = new HashSet<>();
            fields.forEachUntypedMultiField(pattern, name -> {
                if (names.add(name)) {
                    context.countClauses(1);
                    fields.getPathVariants(name).forEach(field -> queries.add(field.newExistsQuery()));
                }
            });
        }
        for (SearchField paths : fields.listPathFields()) {
            for (String pathPattern : isPattern ? List.of(pattern, pattern + ".*") : List.of(pattern + ".*")) {
                queries.add(FieldQueries.matchPattern(context, paths, "exists", compilePathPattern("", pathPattern)));
                if (paths.getName().equals(KeyedFields.FLATTENED_PATHS.name())) {
                    addShortKeyQueries(context, paths, pathPattern, queries);
                }
            }
        }
        return new ConstantScoreQuery(Queries.combineClauses(queries, BooleanClause.Occur.SHOULD));
    }

    /**
     * Returns the typed fields that match. If a short name matches in any shard, it adds the untyped ones: each name then
     * depends on the paths that the other shards report.
     */
    private static Stream<SearchField> streamFields(QueryContext context, String pattern) {
        ViewFields fields = context.getView().getFields();
        MappedFields catalog = fields.catalog();
        Set<String> names = new LinkedHashSet<>(fields.expandPattern(pattern));
        if (pattern.startsWith("*")
                || !catalog.isLimitReached()
                || !(names.stream().anyMatch(catalog::isShortName)
                        || context.getFieldTypes()
                                .mergePresence(
                                        "_short_name#" + context.getIndex().name() + "#" + pattern,
                                        fields.hasUntypedShortName(pattern)))) {
            return names.stream()
                    .flatMap(name -> (catalog.hasPrecedingKey(name)
                                    ? context.resolveVariants(name)
                                    : fields.getVariants(name))
                            .stream());
        }
        fields.forEachUntypedName(pattern, name -> {
            if (names.add(name)) {
                context.countClauses(1);
            }
        });
        return names.stream().flatMap(name -> context.resolveVariants(name).stream());
    }

    /** Matches the keys of flattened fields in passthrough objects, except those that a key of another flattened field hides. */
    private static void addShortKeyQueries(
            QueryContext context, SearchField keys, String pattern, List<Query> queries) {
        if (pattern.startsWith("*")) {
            return; // It matches the full paths too.
        }
        MappedFields catalog = context.getView().getCatalog();
        List<String> flattenedNames = catalog.getMapping().getFields().stream()
                .filter(FieldMapping::isFlattened)
                .map(FieldMapping::name)
                .toList();
        for (String name : flattenedNames) {
            for (String prefix : catalog.listPassthroughPaths("")) {
                if (!name.startsWith(prefix)) {
                    continue;
                }
                if (catalog.listCandidatePaths(name.substring(prefix.length())).stream()
                        .anyMatch(path -> !path.equals(name) && flattenedNames.contains(path))) {
                    queries.add(keys.newTermsQuery(collectVisibleKeys(context, prefix, name, pattern)));
                } else if (!prefix.isEmpty()) {
                    Automaton automaton = Operations.intersection(
                            compilePathPattern(prefix, pattern), compilePathPattern(name + ".", "*"));
                    queries.add(FieldQueries.matchPattern(context, keys, "exists", automaton));
                }
            }
        }
    }

    /** Returns the full paths of the keys of {@code flattenedName} to which their names without {@code prefix} resolve. */
    private static Set<BytesRef> collectVisibleKeys(
            QueryContext context, String prefix, String flattenedName, String pattern) {
        Set<BytesRef> paths = new HashSet<>();
        context.getView().getFields().forEachFlattenedKey(flattenedName, path -> {
            String name = path.substring(prefix.length());
            context.getTask().checkActive();
            if (Wildcards.matches(pattern, name)) {
                context.reserveBytes(KEY_BYTES + 4L * path.length());
                if (context.resolveVariants(name).stream()
                        .anyMatch(field -> field.getName().equals(path))) {
                    paths.add(new BytesRef(path));
                }
            }
        });
        return paths;
    }

    private static Automaton compilePathPattern(String literalPrefix, String pattern) {
        return TermPatterns.compileWildcard(
                TermPatterns.escapeWildcard(literalPrefix)
                        + TermPatterns.escapeWildcard(pattern).replace("\\*", "*"),
                false);
    }
}
