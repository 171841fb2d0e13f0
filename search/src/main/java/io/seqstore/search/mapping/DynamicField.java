package io.seqstore.search.mapping;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.List;

/**
 * A path of an index that has no explicit mapping.
 *
 * @param variants the type of the path, then one field for each other kind of value that the type cannot coerce
 */
public record DynamicField(List<FieldMapping> variants) {
    private static final Interner<DynamicField> INTERNER = Interner.newWeakInterner();

    /** Returns the same object for equal fields, because the indices of one template share most of theirs. */
    static DynamicField of(List<FieldMapping> variants) {
        return INTERNER.intern(
                new DynamicField(variants.stream().map(FieldMapping::intern).toList()));
    }

    public FieldMapping getType() {
        return variants.getFirst();
    }

    /** Returns the fields that hold the values in the search index. */
    public List<FieldMapping> listIndexedVariants() {
        return variants.stream()
                .limit(getType().isTimestamp() ? 1 : variants.size())
                .map(variant -> variant.asVariantOf(getType()).asDynamic())
                .toList();
    }

    public String getPath() {
        return getType().name();
    }
}
