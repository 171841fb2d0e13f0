package io.seqstore.search.query.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.json.JsonFields;
import java.time.ZoneId;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unparsed ends of a range query; null is unbounded. {@code datePattern} and {@code zone} apply to date fields. */
public record RangeBounds(
        @Nullable JsonNode lower,
        boolean includesLower,
        @Nullable JsonNode upper,
        boolean includesUpper,
        @Nullable String datePattern,
        ZoneId zone) {
    private static final Pattern NUMBER_OR_DATE_START = Pattern.compile("now($|[-+/])|[-+]?\\.?\\d");

    public static RangeBounds parse(JsonFields fields) {
        JsonNode lower = null;
        JsonNode upper = null;
        boolean includesLower = true;
        boolean includesUpper = true;
        // A later key overrides an earlier one.
        for (String key : fields.getUnreadKeys()) {
            switch (key) {
                case "from" -> lower = fields.getScalar(key);
                case "to" -> upper = fields.getScalar(key);
                case "include_lower" -> includesLower = fields.getBoolean(key, includesLower);
                case "include_upper" -> includesUpper = fields.getBoolean(key, includesUpper);
                case "gt", "gte" -> {
                    lower = fields.getScalar(key);
                    includesLower = key.equals("gte");
                }
                case "lt", "lte" -> {
                    upper = fields.getScalar(key);
                    includesUpper = key.equals("lte");
                }
                default -> {}
            }
        }
        fields.getChoice("relation", "intersects", "contains", "within");
        return new RangeBounds(
                lower, includesLower, upper, includesUpper, fields.getString("format"), fields.getTimeZone());
    }

    static RangeBounds ofValue(JsonNode value, ZoneId zone) {
        return new RangeBounds(value, true, value, true, null, zone);
    }

    boolean hasNumberOrDate() {
        return datePattern != null
                || Stream.of(lower, upper).anyMatch(bound -> bound != null && isNumberOrDate(bound.asText()));
    }

    public static boolean isNumberOrDate(String bound) {
        return NUMBER_OR_DATE_START.matcher(bound).lookingAt();
    }
}
