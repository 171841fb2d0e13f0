package io.seqstore.rest.cat;

import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.settings.Quantities;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns of a {@code _cat} endpoint over rows of type {@code R}, rendered as aligned text or JSON. */
final class CatTable<R> {
    static final List<String> PARAMETERS = List.of("v", "h", "s", "format", "bytes", "time", "help");

    private static final List<String> BYTE_UNITS = List.of("pb", "tb", "gb", "mb", "kb", "b");
    private static final List<String> TIME_UNITS = List.of("d", "h", "m", "s", "ms");

    private final List<Column<R>> columns = new ArrayList<>();

    /** A cell that the {@code bytes} parameter formats. A {@link Duration} cell follows the {@code time} parameter. */
    record Bytes(long byteCount) {}

    private record Column<R>(List<String> names, boolean isDefault, Function<R, @Nullable Object> reader) {}

    /** @param names the column's name, then its comma-separated aliases */
    CatTable<R> addColumn(String names, Function<R, @Nullable Object> reader) {
        columns.add(new Column<>(List.of(names.split(",")), true, reader));
        return this;
    }

    /** Adds a column that is shown only if the {@code h} parameter selects it. */
    CatTable<R> addOptionalColumn(String names, Function<R, @Nullable Object> reader) {
        columns.add(new Column<>(List.of(names.split(",")), false, reader));
        return this;
    }

    RestResponse renderRows(RestRequest request, List<R> rows) {
        if (request.getBooleanParameter("help", false)) {
            return LargeResponses.generateText(
                    request, () -> columns.stream().map(column -> String.join(" | ", column.names)));
        }
        Map<String, Column<R>> selected = selectColumns(request.getListParameter("h"));
        List<R> sortedRows = sortRows(rows, request.getListParameter("s"));
        boolean acceptsJson = requireNonNullElse(request.getHeader("Accept"), "")
                .split(",", 2)[0]
                .contains("json");
        if (request.getChoiceParameter("format", acceptsJson ? "json" : "text", "json", "text", "txt")
                .equals("json")) {
            return LargeResponses.generateJson(request, generator -> {
                generator.writeStartArray();
                for (R row : sortedRows) {
                    generator.writeStartObject();
                    for (Map.Entry<String, Column<R>> column : selected.entrySet()) {
                        generator.writeStringField(
                                column.getKey(), formatCell(request, readCell(column.getValue(), row)));
                    }
                    generator.writeEndObject();
                }
                generator.writeEndArray();
            });
        }
        List<List<String>> headerLines =
                request.getBooleanParameter("v", false) ? List.of(List.copyOf(selected.keySet())) : List.of();
        return renderText(
                request,
                selected.size(),
                () -> Stream.concat(
                        headerLines.stream(),
                        sortedRows.stream()
                                .map(row -> selected.values().stream()
                                        .map(column ->
                                                requireNonNullElse(formatCell(request, readCell(column, row)), ""))
                                        .toList())));
    }

    private Map<String, Column<R>> selectColumns(List<String> headers) {
        Map<String, Column<R>> selected = new LinkedHashMap<>();
        for (String header : headers.isEmpty() ? List.of("*") : headers) {
            if (Wildcards.isPattern(header)) {
                columns.stream()
                        .filter(column -> headers.isEmpty()
                                ? column.isDefault
                                : Wildcards.matches(header, column.names.getFirst()))
                        .forEach(column -> selected.put(column.names.getFirst(), column));
            } else {
                selected.put(header, getColumn(header));
            }
        }
        return selected;
    }

    private Column<R> getColumn(String name) {
        return columns.stream()
                .filter(column -> column.names.contains(name))
                .findFirst()
                .orElseThrow(() -> StoreException.ofIllegalArgument(
                        "column [" + name + "] is not supported; the [help] parameter lists the columns"));
    }

    private List<R> sortRows(List<R> rows, List<String> sortKeys) {
        List<R> sorted = new ArrayList<>(rows);
        for (String sortKey : sortKeys.reversed()) {
            Column<R> column = getColumn(sortKey.replaceFirst(":(asc|desc)$", ""));
            Comparator<R> order = Comparator.<R>comparingDouble(row -> getMagnitude(readCell(column, row)))
                    .thenComparing(row -> Objects.toString(readCell(column, row), ""));
            sorted.sort(sortKey.endsWith(":desc") ? order.reversed() : order);
        }
        return sorted;
    }

    private @Nullable Object readCell(Column<R> column, R row) {
        Object cell = column.reader.apply(row);
        return cell instanceof Optional<?> optional ? optional.orElse(null) : cell;
    }

    private static double getMagnitude(@Nullable Object cell) {
        return switch (cell) {
            case Number number -> number.doubleValue();
            case Bytes bytes -> (double) bytes.byteCount;
            case Duration duration -> (double) duration.toMillis();
            case null, default -> Double.NEGATIVE_INFINITY;
        };
    }

    private static @Nullable String formatCell(RestRequest request, @Nullable Object cell) {
        return switch (cell) {
            case null -> null;
            case Bytes bytes ->
                formatQuantity(
                        request, "bytes", bytes.byteCount, BYTE_UNITS, unit -> Quantities.parseByteSize("1" + unit));
            case Duration duration ->
                formatQuantity(
                        request,
                        "time",
                        duration.toNanos(),
                        TIME_UNITS,
                        unit -> Quantities.parseDuration("1" + unit).toNanos());
            case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
            case Double number -> String.format(Locale.ROOT, "%.2f", number);
            default -> cell.toString();
        };
    }

    /** Formats as a whole number of the unit in {@code parameter}, or else in the largest of {@code units} that fits. */
    private static String formatQuantity(
            RestRequest request, String parameter, long value, List<String> units, Function<String, Long> unitSizes) {
        if (request.getParameter(parameter) != null) {
            return Long.toString(value / request.parseParameter(parameter, 1L, unitSizes));
        }
        String unit = units.stream()
                .filter(candidate -> value >= unitSizes.apply(candidate))
                .findFirst()
                .orElse(units.getLast());
        return String.format(Locale.ROOT, "%.1f", (double) value / unitSizes.apply(unit))
                        .replace(".0", "")
                + unit;
    }

    /** The cells are formatted again for each pass, so that they are never all in memory. */
    private static RestResponse renderText(RestRequest request, int columnCount, Supplier<Stream<List<String>>> lines) {
        int[] widths = new int[columnCount];
        lines.get()
                .forEach(cells -> Arrays.setAll(
                        widths, i -> Math.max(widths[i], cells.get(i).length())));
        return LargeResponses.generateText(
                request,
                () -> lines.get().map(cells -> {
                    StringBuilder line = new StringBuilder();
                    for (int i = 0; i < columnCount; i++) {
                        line.append(cells.get(i))
                                .repeat(
                                        ' ',
                                        i == columnCount - 1
                                                ? 0
                                                : widths[i] - cells.get(i).length() + 1);
                    }
                    return line.toString();
                }));
    }
}
