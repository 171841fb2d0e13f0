package io.seqstore.common.column;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;

/** Lists the leaves of documents as "path kind value", from a table and, for comparison, with Jackson. */
public final class Leaves {
    private Leaves() {}

    /** A character of {@code source} is a byte. An invalid source has no leaves. */
    public static List<String> parseLeaves(String source) {
        byte[] bytes = source.getBytes(ISO_8859_1);
        List<String> leaves = new ArrayList<>();
        try {
            new JsonValidator(bytes.clone(), bytes.length, false).validateDocument(0);
        } catch (StoreException invalid) {
            return leaves;
        }
        try (JsonParser parser = Json.MAPPER.createParser(new String(bytes, UTF_8))) {
            parser.nextToken();
            parseValue(parser, "$", leaves);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return leaves;
    }

    private static void parseValue(JsonParser parser, String path, List<String> leaves) throws IOException {
        JsonToken token = parser.currentToken();
        int earlierCount = leaves.size();
        while (token.isStructStart() && !parser.nextToken().isStructEnd()) {
            String suffix = "[]";
            if (token == JsonToken.START_OBJECT) {
                suffix = "/" + parser.currentName();
                parser.nextToken();
            }
            parseValue(parser, path + suffix, leaves);
        }
        if (leaves.size() == earlierCount) {
            leaves.add(path
                    + switch (token) {
                        case START_OBJECT -> " EMPTY_OBJECT ";
                        case START_ARRAY -> " EMPTY_ARRAY ";
                        case VALUE_NULL -> " NULL ";
                        case VALUE_STRING -> " STRING " + parser.getText();
                        case VALUE_TRUE, VALUE_FALSE -> " BOOLEAN " + parser.getText();
                        default -> " NUMBER " + parser.getText();
                    });
        }
    }

    /** Returns the leaves of each row. Fails if a number of the table differs from its text. */
    public static List<List<String>> listLeaves(ColumnTable table) {
        Schema schema = table.getSchema();
        int[][] valueRows = table.computeValueRows();
        int[] positions = new int[schema.getColumnCount()];
        List<List<String>> rows = new ArrayList<>();
        for (int row = 0; row < table.getRowCount(); row++) {
            List<String> leaves = new ArrayList<>();
            int skeleton = table.getSkeletonIndex(row);
            for (int slot = 0; slot < schema.getSlotCount(skeleton); slot++) {
                int columnIndex = schema.getColumnIndex(skeleton, slot);
                Column column = table.getColumn(columnIndex);
                int valueIndex = positions[columnIndex]++;
                String text = column.formatValue(valueIndex);
                if (valueRows[columnIndex][valueIndex] != row
                        || (column.isNumeric() && !hasNumber(column, valueIndex, text))) {
                    throw new AssertionError("wrong row or number for value=" + text + " in row=" + row);
                }
                leaves.add(unescapeText(schema.getPath(columnIndex) + " " + schema.getKind(columnIndex) + " " + text));
            }
            rows.add(leaves);
        }
        return rows;
    }

    private static boolean hasNumber(Column column, int valueIndex, String text) {
        BigDecimal expected;
        if (column.getTimestampFormat() == null) {
            expected = new BigDecimal(text);
        } else {
            int end = text.length() - column.getTimestampFormat().zone().length();
            LocalDateTime time = LocalDateTime.parse(text.substring(0, end).replace(' ', 'T'));
            expected = BigDecimal.valueOf(time.get(ChronoField.NANO_OF_SECOND), 9)
                    .add(new BigDecimal(time.toEpochSecond(ZoneOffset.UTC)));
        }
        return expected.compareTo(BigDecimal.valueOf(column.getNumbers()[valueIndex], column.getScale())) == 0;
    }

    private static String unescapeText(String text) {
        try {
            return text.indexOf('\\') < 0 ? text : Json.MAPPER.readValue('"' + text + '"', String.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
