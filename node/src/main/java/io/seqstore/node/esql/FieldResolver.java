package io.seqstore.node.esql;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.common.Wildcards;
import io.seqstore.search.mapping.MappedFields;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the fields that a query can refer to. Thread-safe. */
final class FieldResolver {
    /** About 200 bytes each. */
    private static final long MAX_CACHED_FIELD_COUNT = Runtime.getRuntime().maxMemory() / (128 * 200);

    private static final LoadingCache<MappedFields, List<Field>> FIELDS_BY_CATALOG = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(MAX_CACHED_FIELD_COUNT)
            .weigher((MappedFields _, List<Field> fields) -> fields.size() + 1)
            .executor(Runnable::run)
            .build(catalog -> catalog.listFieldNames().stream()
                    .map(name -> Field.findInCatalog(name, catalog))
                    .filter(Objects::nonNull)
                    .toList());

    private FieldResolver() {}

    /** Returns the fields that match one of {@code patterns}, by name. */
    static SortedMap<String, Field> resolveFields(Collection<String> patterns, Collection<MappedFields> catalogs) {
        List<String> wildcards = patterns.stream().filter(Wildcards::isPattern).toList();
        SortedMap<String, Field> fields = new TreeMap<>();
        for (MappedFields catalog : catalogs) {
            for (Field field : wildcards.isEmpty() ? List.<Field>of() : FIELDS_BY_CATALOG.get(catalog)) {
                if (Wildcards.matchesAny(wildcards, field.name())) {
                    fields.merge(field.name(), field, Field::merge);
                }
            }
            for (String name : patterns) {
                Field field = Wildcards.isPattern(name) ? null : Field.findInCatalog(name, catalog);
                if (field != null) {
                    fields.merge(name, field, Field::merge);
                }
            }
        }
        catalogs.forEach(catalog -> addFlattenedKeys(patterns, catalog, fields));
        fields.replaceAll((_, field) -> catalogs.stream().anyMatch(catalog -> hasUnrelatedKeyword(field, catalog))
                ? field.toUnindexed(field.type())
                : field);
        // An index past its field limit can have values for any name, in a form that only queries read.
        for (MappedFields catalog : catalogs) {
            if (catalog.isLimitReached()) {
                fields.replaceAll((name, field) -> catalog.getVariants(name).isEmpty() && catalog.isPastLimit(name)
                        ? field.merge(new Field(name, field.type(), "", "", 0))
                        : field);
            }
        }
        return fields;
    }

    /** Returns whether {@code catalog} lacks the text {@code field}, but has a member of an object with the name of its keyword. */
    static boolean hasUnrelatedKeyword(Field field, MappedFields catalog) {
        return !field.indexedName().isEmpty()
                && !field.hasExactIndex()
                && catalog.getVariants(field.name()).isEmpty()
                && !catalog.getVariants(field.indexedName()).isEmpty();
    }

    /** Returns whether a key of the sources, such as {@code message.keyword}, has the name of the keyword of the text {@code field}. */
    static boolean hasSharedKeyword(Field field, MappedFields catalog) {
        return !field.indexedName().isEmpty()
                && !field.hasExactIndex()
                && Field.hasMemberField(field.indexedName(), catalog);
    }

    private static void addFlattenedKeys(
            Collection<String> patterns, MappedFields catalog, SortedMap<String, Field> fields) {
        if (!catalog.getMapping().hasFlattenedField()) {
            return;
        }
        Set<String> names = new HashSet<>(patterns);
        names.removeIf(Wildcards::isPattern);
        catalog.listFlattenedNames()
                .forEach(name ->
                        names.addAll(fields.subMap(name + ".", name + "/").keySet()));
        for (String name : names) {
            Field key = Field.findFlattenedKey(name, catalog);
            if (key != null) {
                fields.merge(name, key, Field::mergeFlattenedKey);
            }
        }
    }
}
