package io.seqstore.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.seqstore.common.StoreException;
import io.seqstore.node.esql.ResultTable;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders the result of an ES|QL query in the format that the request selects. */
record TableRenderer(Format format, boolean isColumnar, boolean dropsNullColumns, boolean hasHeader, String delimiter) {
    private static final int MIN_TEXT_WIDTH = 15;

    /** A longer cell shifts the rest of its line, and does not widen the others. */
    private static final int MAX_TEXT_WIDTH = 250;

    enum Format {
        JSON(RestResponse.JSON_TYPE),
        CSV("text/csv"),
        TSV("text/tab-separated-values"),
        TXT("text/plain");

        private final String mediaType;

        Format(String mediaType) {
            this.mediaType = mediaType;
        }
    }

    static TableRenderer parse(RestRequest request, boolean isColumnar) {
        String accepted = Objects.requireNonNullElse(request.getHeader("Accept"), "");
        Format format = request.getParameter("format") != null
                ? Format.valueOf(request.getChoiceParameter("format", "json", "csv", "tsv", "txt")
                        .toUpperCase(Locale.ROOT))
                : Stream.of(Format.values())
                        .filter(candidate -> accepted.startsWith(candidate.mediaType))
                        .findFirst()
                        .orElse(Format.JSON);
        String delimiter = request.getParameter("delimiter", ",");
        if (request.getParameter("delimiter") != null && (format != Format.CSV || !delimiter.matches("[^\"\r\n\t]"))) {
            throw StoreException.ofIllegalArgument(
                    "[delimiter] requires format [csv], and one character other than a quote, tab or line break");
        }
        if (isColumnar && format != Format.JSON) {
            throw StoreException.ofIllegalArgument("[columnar] requires format [json]");
        }
        return new TableRenderer(
                format,
                isColumnar,
                request.getBooleanParameter("drop_null_columns", false),
                request.getChoiceParameter("header", "present", "absent").equals("present"),
                delimiter);
    }

    String getContentType() {
        return format == Format.JSON ? format.mediaType : format.mediaType + "; charset=utf-8";
    }

    /** The heap of the result stays reserved in {@code task}. */
    byte[] renderTable(ResultTable table, long elapsedMillis, SearchTask task) throws IOException {
        int[] columns = IntStream.range(0, table.headers().size())
                .filter(column -> !dropsNullColumns || table.rows().stream().anyMatch(row -> row[column] != null))
                .toArray();
        return format == Format.JSON
                ? RawJson.renderObject(task, generator -> writeJson(table, columns, elapsedMillis, generator))
                : renderLines(table, columns, task);
    }

    private void writeJson(ResultTable table, int[] columns, long elapsedMillis, JsonGenerator generator)
            throws IOException {
        generator.writeNumberField("took", elapsedMillis);
        generator.writeBooleanField("is_partial", false);
        if (dropsNullColumns) {
            generator.writeObjectField("all_columns", table.headers());
        }
        generator.writeObjectField(
                "columns", Arrays.stream(columns).mapToObj(table.headers()::get).toList());
        generator.writeArrayFieldStart("values");
        int rowCount = table.rows().size();
        for (int outer = 0; outer < (isColumnar ? columns.length : rowCount); outer++) {
            generator.writeStartArray();
            for (int inner = 0; inner < (isColumnar ? rowCount : columns.length); inner++) {
                writeCell(table.rows().get(isColumnar ? inner : outer)[columns[isColumnar ? outer : inner]], generator);
            }
            generator.writeEndArray();
        }
        generator.writeEndArray();
    }

    /** {@link JsonGenerator#writeObject} would flush after each cell. */
    private static void writeCell(@Nullable Object cell, JsonGenerator generator) throws IOException {
        switch (cell) {
            case null -> generator.writeNull();
            case String text -> generator.writeString(text);
            case Long number -> generator.writeNumber(number);
            case Double number -> generator.writeNumber(number);
            case Boolean flag -> generator.writeBoolean(flag);
            default -> generator.writeObject(cell);
        }
    }

    private byte[] renderLines(ResultTable table, int[] columns, SearchTask task) {
        List<@Nullable Object[]> rows = new ArrayList<>(table.rows());
        if (hasHeader) {
            rows.addFirst(table.headers().stream().map(ResultTable.Header::name).toArray());
        }
        int[] widths = Arrays.stream(columns)
                .map(column -> format != Format.TXT
                        ? 0
                        : Math.clamp(
                                rows.stream()
                                        .mapToInt(row -> formatCell(row[column]).length())
                                        .max()
                                        .orElse(0),
                                MIN_TEXT_WIDTH,
                                MAX_TEXT_WIDTH))
                .toArray();
        StringBuilder output = new StringBuilder();
        for (int row = 0; row < rows.size(); row++) {
            boolean isHeader = hasHeader && row == 0;
            StringJoiner line = new StringJoiner(
                    format == Format.CSV ? delimiter : format == Format.TSV ? "\t" : "|",
                    "",
                    format == Format.CSV ? "\r\n" : "\n");
            for (int index = 0; index < columns.length; index++) {
                String text = formatCell(rows.get(row)[columns[index]]);
                int padding = Math.max(0, widths[index] - text.length());
                int leftPadding = isHeader ? padding / 2 : 0;
                line.add(" ".repeat(leftPadding) + text + " ".repeat(padding - leftPadding));
            }
            // The buffer grows by doubling, and is copied and encoded at the end.
            task.reserveBytes(6L * line.length());
            output.append(line);
            if (isHeader && format == Format.TXT) {
                output.append(Arrays.stream(widths).mapToObj("-"::repeat).collect(Collectors.joining("+", "", "\n")));
            }
        }
        return output.toString().getBytes(UTF_8);
    }

    private String formatCell(@Nullable Object cell) {
        String text = cell == null && format != Format.TXT ? "" : String.valueOf(cell);
        if (format != Format.CSV) {
            return text.replace("\t", "\\t").replace("\n", "\\n").replace("\r", "\\r");
        }
        return Stream.of(delimiter, "\"", "\n", "\r").anyMatch(text::contains)
                ? '"' + text.replace("\"", "\"\"") + '"'
                : text;
    }
}
