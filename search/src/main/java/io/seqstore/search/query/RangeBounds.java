package io.seqstore.search.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.ZoneId;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unparsed ends of a range query; null is unbounded. {@code datePattern} and {@code zone} apply to date fields. */
record RangeBounds(
        @Nullable JsonNode lower,
        boolean includesLower,
        @Nullable JsonNode upper,
        boolean includesUpper,
        @Nullable String datePattern,
        ZoneId zone) {
    private static final Pattern NUMBER_OR_DATE_START = Pattern.compile("now($|[-+/])|[-+]?\\.?\\d");

    static RangeBounds parse(JsonFields fields) {
        JsonNode lower = fields.getScalar("from");
        JsonNode upper = fields.getScalar("to");
        boolean includesLower = fields.getBoolean("include_lower", true);
        boolean includesUpper = fields.getBoolean("include_upper", true);
        for (String key : fields.getUnreadKeys()) {
            if (key.equals("gt") || key.equals("gte")) {
                lower = fields.getScalar(key);
                includesLower = key.equals("gte");
            } else if (key.equals("lt") || key.equals("lte")) {
                upper = fields.getScalar(key);
                includesUpper = key.equals("lte");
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
                || Stream.of(lower, upper)
                        .anyMatch(bound -> bound != null
                                && NUMBER_OR_DATE_START.matcher(bound.asText()).lookingAt());
    }
}
