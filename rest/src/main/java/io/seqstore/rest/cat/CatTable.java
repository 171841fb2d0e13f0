package io.seqstore.rest.cat;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.settings.Quantities;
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
            return renderText(columns.stream()
                    .map(column -> List.of(String.join(" | ", column.names)))
                    .toList());
        }
        Map<String, Column<R>> selected = selectColumns(request.getListParameter("h"));
        ArrayNode objects = Json.MAPPER.createArrayNode();
        for (R row : sortRows(rows, request.getListParameter("s"))) {
            ObjectNode object = objects.addObject();
            selected.forEach((header, column) -> object.put(header, formatCell(request, readCell(column, row))));
        }
        boolean acceptsJson = requireNonNullElse(request.getHeader("Accept"), "")
                .split(",", 2)[0]
                .contains("json");
        if (request.getChoiceParameter("format", acceptsJson ? "json" : "text", "json", "text", "txt")
                .equals("json")) {
            return RestResponse.ofJson(objects);
        }
        List<List<String>> lines = new ArrayList<>();
        if (request.getBooleanParameter("v", false)) {
            lines.add(List.copyOf(selected.keySet()));
        }
        objects.forEach(object ->
                lines.add(object.valueStream().map(cell -> cell.asText("")).toList()));
        return renderText(lines);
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

    private static RestResponse renderText(List<List<String>> lines) {
        int[] widths = new int[lines.isEmpty() ? 0 : lines.getFirst().size()];
        lines.forEach(cells ->
                Arrays.setAll(widths, i -> Math.max(widths[i], cells.get(i).length())));
        StringBuilder text = new StringBuilder();
        for (List<String> cells : lines) {
            for (int i = 0; i < widths.length; i++) {
                text.append(cells.get(i))
                        .append(
                                i == widths.length - 1
                                        ? "\n"
                                        : " ".repeat(widths[i] - cells.get(i).length() + 1));
            }
        }
        return RestResponse.ofText(200, text.toString());
    }
}
