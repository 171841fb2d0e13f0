package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.seqstore.common.LetterCase;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Quantities;
import io.seqstore.search.mapping.IpAddresses;
import java.util.List;
import java.util.Locale;

/** The types of the {@code convert} processor and of grok captures. */
final class Conversions {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final List<String> AUTOMATIC_TYPES = List.of("boolean", "integer", "long", "float");

    private Conversions() {}

    static JsonNode convertValue(JsonNode value, String type) {
        if (type.equals("auto")) {
            return value.isTextual() ? detectValue(value) : value;
        }
        String text = IngestDocument.toText(value);
        try {
            return parseText(text, type);
        } catch (IllegalArgumentException _) {
            throw StoreException.ofIllegalArgument(
                    "unable to convert [" + text.substring(0, Math.min(text.length(), 100)) + "] to " + type);
        }
    }

    private static JsonNode detectValue(JsonNode text) {
        for (String type : AUTOMATIC_TYPES) {
            try {
                return parseText(text.textValue(), type);
            } catch (IllegalArgumentException _) {
                // The next type may fit.
            }
        }
        return text;
    }

    private static JsonNode parseText(String text, String type) {
        return switch (type) {
            case "integer" -> NODES.numberNode(isHexadecimal(text) ? Integer.decode(text) : Integer.valueOf(text));
            case "long" -> new DeclaredLongNode(isHexadecimal(text) ? Long.decode(text) : Long.valueOf(text));
            case "float" -> requireFinite(NODES.numberNode(Float.parseFloat(text)));
            case "double" -> requireFinite(NODES.numberNode(Double.parseDouble(text)));
            case "boolean" -> NODES.booleanNode(Quantities.parseBoolean(LetterCase.toLowerCase(text, Locale.ROOT)));
            case "ip" -> {
                var _ = IpAddresses.encodeAddress(text);
                yield NODES.textNode(text);
            }
            default -> NODES.textNode(text);
        };
    }

    private static boolean isHexadecimal(String text) {
        return text.startsWith("0x") || text.startsWith("-0x");
    }

    private static JsonNode requireFinite(JsonNode number) {
        if (!Double.isFinite(number.doubleValue())) {
            throw new NumberFormatException("JSON has no such number");
        }
        return number;
    }
}
