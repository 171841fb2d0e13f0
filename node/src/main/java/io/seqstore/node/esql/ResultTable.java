package io.seqstore.node.esql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a query.
 *
 * @param rows a cell is null, a String, Number or Boolean, or a List of several
 */
public record ResultTable(List<Header> headers, List<@Nullable Object[]> rows, List<String> warnings) {
    /** The name and the type name of a column. */
    public record Header(String name, String type) {}
}
