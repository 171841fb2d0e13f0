package io.seqstore.common.column;

import org.jspecify.annotations.Nullable;

/**
 * The position of a value in a document. Equal paths of different tables are equal.
 *
 * @param parent the enclosing object or array, or null for the document itself
 * @param name the member name as it was sent, with its escapes and dots, or null for an array element and the document
 */
public record JsonPath(@Nullable JsonPath parent, @Nullable String name) {
    public static final JsonPath ROOT = new JsonPath(null, null);

    @Override
    public String toString() {
        return parent == null ? "$" : parent + (name == null ? "[]" : "/" + name);
    }
}
