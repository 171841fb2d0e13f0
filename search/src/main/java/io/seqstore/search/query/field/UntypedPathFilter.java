package io.seqstore.search.query.field;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.UntypedPathCursor;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.query.QueryContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Excludes the untyped paths that have none of the terms of a query, which is far cheaper than building their queries. It
 * builds the query once for each kind of a sample path, and serves all paths that are defined alike.
 */
final class UntypedPathFilter {
    private static final List<FieldKind> STRING_KINDS = List.of(FieldKind.TEXT, FieldKind.KEYWORD);

    private sealed interface TermCondition {
        boolean isSatisfied(Terms terms) throws IOException;
    }

    private record ExactTerm(BytesRef term) implements TermCondition {
        @Override
        public boolean isSatisfied(Terms terms) throws IOException {
            return terms.iterator().seekExact(term);
        }
    }

    private record TermPattern(MultiTermQuery query) implements TermCondition {
        @Override
        public boolean isSatisfied(Terms terms) throws IOException {
            return query.getTermsEnum(terms).next() != null;
        }
    }

    private record FieldCondition(String suffix, FieldKind kind, TermCondition condition) {}

    private final Set<FieldCondition> foundConditions = new LinkedHashSet<>();

    /** In the order that {@link UntypedPathCursor#getTerms} prefers. */
    private final List<FieldCondition> conditions;

    private boolean acceptsAllPaths;

    /** What follows the path in the names whose string queries change if the name has other kinds too. */
    private final Set<String> kindDependentSuffixes = new HashSet<>();

    UntypedPathFilter(QueryContext context, String samplePath, Function<FieldVariants, @Nullable Query> factory) {
        // The path itself can have a kind that the rules do not define, such as a wider one.
        Map<String, Set<FieldKind>> kindsByName =
                new LinkedHashMap<>(Map.of(samplePath, EnumSet.allOf(FieldKind.class)));
        context.getView()
                .getFields()
                .streamCandidates(samplePath)
                .forEach(field -> kindsByName
                        .computeIfAbsent(field.name(), _ -> EnumSet.noneOf(FieldKind.class))
                        .add(field.kind()));
        kindsByName.forEach((name, possibleKinds) -> {
            Function<Set<FieldKind>, Collection<Query>> probe = kinds -> {
                FieldVariants variants = FieldVariants.ofUntypedPath(context, name, kinds::contains)
                        .toProbe();
                List<Query> queries = new ArrayList<>();
                context.runTemporaryQueries(() -> queries.addAll(listDisjuncts(factory.apply(variants))));
                QueryVisitor collector = new ConditionCollector(
                        samplePath,
                        variants.fields().stream()
                                .filter(field -> possibleKinds.contains(field.getKind()))
                                .toList());
                queries.forEach(query -> query.visit(collector));
                return queries;
            };
            List<Query> stringQueries = new ArrayList<>();
            STRING_KINDS.forEach(kind -> stringQueries.addAll(probe.apply(Set.of(kind))));
            for (FieldKind kind : FieldKind.values()) {
                if (kind != FieldKind.UNINDEXED
                        && !STRING_KINDS.contains(kind)
                        && !probe.apply(Set.of(kind, FieldKind.TEXT, FieldKind.KEYWORD))
                                .containsAll(stringQueries)
                        && possibleKinds.contains(kind)) {
                    kindDependentSuffixes.add(name.substring(samplePath.length()));
                }
            }
        });
        conditions = foundConditions.stream()
                .sorted(Comparator.comparing(FieldCondition::suffix).thenComparing(FieldCondition::kind))
                .toList();
    }

    private static Collection<Query> listDisjuncts(@Nullable Query query) {
        return switch (query) {
            case null -> List.of();
            case DisjunctionMaxQuery disjunction -> disjunction.getDisjuncts();
            default -> List.of(query);
        };
    }

    /** @param suffix empty for the path itself, or a dot and the name of a multi-field */
    boolean dependsOnKinds(String suffix) {
        return kindDependentSuffixes.contains(suffix);
    }

    boolean acceptsAllPaths() {
        return acceptsAllPaths;
    }

    /** Returns false only if the query on the current path of {@code paths} matches no document. */
    boolean acceptsPath(UntypedPathCursor paths) throws IOException {
        for (FieldCondition field : conditions) {
            for (Terms terms : paths.getTerms(field.suffix, field.kind)) {
                if (field.condition.isSatisfied(terms)) {
                    return true;
                }
            }
        }
        return acceptsAllPaths;
    }

    private final class ConditionCollector extends QueryVisitor {
        private final String samplePath;
        private final List<SearchField> fields;

        ConditionCollector(String samplePath, List<SearchField> fields) {
            this.samplePath = samplePath;
            this.fields = fields;
        }

        @Override
        public void consumeTerms(Query query, Term... terms) {
            for (Term term : terms) {
                addCondition(term.field(), new ExactTerm(term.bytes()));
            }
        }

        @Override
        public void consumeTermsMatching(Query query, String field, Supplier<ByteRunAutomaton> automaton) {
            visitLeaf(query);
        }

        @Override
        public void visitLeaf(Query query) {
            if (query instanceof MultiTermQuery pattern) {
                addCondition(pattern.getField(), new TermPattern(pattern));
            } else if (!(query instanceof MatchNoDocsQuery)) {
                acceptsAllPaths = true;
            }
        }

        /** Any other field is a marker, which only restricts the matches, or a multi-field, which has its own query. */
        private void addCondition(String indexedName, TermCondition condition) {
            fields.stream()
                    .filter(field -> field.getIndexedName().equals(indexedName))
                    .map(field -> new FieldCondition(
                            field.getName().substring(samplePath.length()), field.getKind(), condition))
                    .forEach(foundConditions::add);
        }
    }
}
