package io.seqstore.search.index.format;

import org.jspecify.annotations.Nullable;

/** What the layout of a field has written before its values, which the {@link ColumnWriter} has received. */
public record FieldValues(
        FieldEntry.Terms terms,
        FieldEntry.GroupIndex groupIndex,
        FieldEntry.Templates templates,
        FieldEntry.@Nullable Hashes hashes,
        FieldEntry.@Nullable HashedTokens hashedTokens,
        boolean hasTextParent) {
    public static final FieldValues NUMBERS = new FieldValues(FieldEntry.Terms.EMPTY, FieldEntry.GroupIndex.NONE);

    public FieldValues(FieldEntry.Terms terms, FieldEntry.GroupIndex groupIndex) {
        this(terms, groupIndex, FieldEntry.Templates.NONE, null, null, false);
    }

    public FieldValues withTextParent(boolean isPresent) {
        return new FieldValues(terms, groupIndex, templates, hashes, hashedTokens, isPresent);
    }

    public FieldEntry createEntry(
            String name,
            FieldLayout layout,
            FieldEntry.Column values,
            FieldEntry.Column documents,
            int documentCount,
            int sourcePathLength) {
        return new FieldEntry(
                name,
                layout,
                terms,
                values,
                documents,
                documentCount,
                groupIndex,
                templates,
                sourcePathLength,
                hashes,
                hashedTokens,
                hasTextParent);
    }
}
