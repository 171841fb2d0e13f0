package io.seqstore.node.esql;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Operations on cells, as {@link DataType} defines them. */
final class Cells {
    private Cells() {}

    static List<?> listValues(@Nullable Object cell) {
        return cell == null ? List.of() : cell instanceof List<?> values ? values : List.of(cell);
    }

    static @Nullable Object ofValues(List<?> values) {
        return values.isEmpty() ? null : values.size() == 1 ? values.getFirst() : values;
    }

    static long estimateBytes(@Nullable Object cell) {
        return switch (cell) {
            case null -> 8;
            case String text -> 48 + 2L * text.length();
            case Collection<?> values ->
                32 + values.stream().mapToLong(Cells::estimateBytes).sum();
            case Map<?, ?> cells -> 48L * cells.size() + estimateBytes(cells.values());
            default -> 24;
        };
    }
}
