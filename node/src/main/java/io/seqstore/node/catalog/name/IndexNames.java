package io.seqstore.node.catalog.name;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.value.DateMath;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The syntax of index, alias and data stream names. */
public final class IndexNames {
    public static final int MAX_NAME_BYTES = 255;
    public static final String BACKING_INDEX_PREFIX = ".ds-";

    /** Orders by the number that ends a name. The date before it comes from the clock of one node, so it only breaks ties. */
    public static final Comparator<String> GENERATION_ORDER = Comparator.<String, String>comparing(
                    name -> name.substring(name.lastIndexOf('-') + 1),
                    Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .thenComparing(Comparator.naturalOrder());

    private static final Pattern INVALID_PART = Pattern.compile("[\\\\/*?\"<>| ,#:\\p{Cc}\\p{Cs}]|^[-_+]|^\\.{0,2}$");
    private static final Pattern BACKING_INDEX =
            Pattern.compile("\\.ds-(.+)-\\d{4}\\.\\d{2}\\.\\d{2}-\\d{1,255}", Pattern.DOTALL);
    private static final Pattern NUMBERED_NAME = Pattern.compile("(.*-)(\\d{1,18})(>?)", Pattern.DOTALL);
    /** An escaped brace, <code>{math}</code>, <code>{math{format}}</code> or <code>{math{format|zone}}</code>. */
    private static final Pattern DATE_PLACEHOLDER =
            Pattern.compile("\\\\[{}]|\\{([^{}]+)(?:\\{([^{}|]+)(?:\\|([^{}]+))?})?}");

    /** The JDK formats nested optional sections by recursion. */
    private static final int MAX_DATE_MATH_LENGTH = 4 * MAX_NAME_BYTES;

    private IndexNames() {}

    /** Throws a 400 unless a client may give {@code name} to a new index, alias or data stream. */
    public static void validateName(String name, boolean isAlias) {
        String problem;
        if (INVALID_PART.matcher(name).find()) {
            problem = "must not be empty, '.' or '..', start with '_', '-' or '+', or contain a space,"
                    + " a control character or any of \\/*?\"<>|,#:";
        } else if (!isAlias && !name.equals(name.toLowerCase(Locale.ROOT))) {
            problem = "must be lowercase";
        } else if (name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
            problem = "must be at most " + MAX_NAME_BYTES + " bytes";
        } else if (name.startsWith(BACKING_INDEX_PREFIX)) {
            problem = "must not start with '" + BACKING_INDEX_PREFIX + "', which is reserved for data streams";
        } else {
            return;
        }
        throw new StoreException(400, "invalid_index_name_exception", "Invalid index name [" + name + "], " + problem);
    }

    public static boolean isInUse(ClusterMetadata metadata, String name) {
        return metadata.findIndex(name) != null || IndexGroup.ENTRIES.findValue(metadata, name) != null;
    }

    /** Returns the data stream name of a backing index, and any other name unchanged. */
    public static String getResourceName(String indexName) {
        if (!indexName.startsWith(BACKING_INDEX_PREFIX)) {
            return indexName;
        }
        Matcher matcher = BACKING_INDEX.matcher(indexName);
        return matcher.matches() ? matcher.group(1) : indexName;
    }

    public static String formatBackingIndexName(String dataStreamName, long generation) {
        return String.format(
                Locale.ROOT,
                "%s%s-%s-%06d",
                BACKING_INDEX_PREFIX,
                dataStreamName,
                resolveDateMath("<{now}>"),
                generation);
    }

    /** Returns the number that ends the name of an index that rolls over. */
    public static long parseGeneration(String name) {
        return Long.parseLong(matchNumberedName(name).group(2));
    }

    public static String incrementGeneration(String name) {
        Matcher matcher = matchNumberedName(name);
        return String.format(Locale.ROOT, "%s%06d%s", matcher.group(1), parseGeneration(name) + 1, matcher.group(3));
    }

    private static Matcher matchNumberedName(String name) {
        Matcher matcher = NUMBERED_NAME.matcher(name);
        if (!matcher.matches()) {
            throw StoreException.ofIllegalArgument(
                    "index name [" + name + "] must end with '-' and a number to roll over");
        }
        return matcher;
    }

    /** Resolves the date math in one part of an index expression. Throws a 400 if the part names a remote cluster or a selector. */
    public static String resolveExpressionPart(String part) {
        String name = resolveDateMath(part);
        if (name.contains(":")) {
            throw StoreException.ofIllegalArgument((name.contains("::") ? "the selector" : "the remote cluster")
                    + " in index expression [" + part + "] is not supported");
        }
        return name;
    }

    /** Resolves a name such as <code>&lt;logs-{now/d}&gt;</code>, and returns any other name unchanged. */
    public static String resolveDateMath(String name) {
        if (!name.startsWith("<") || !name.endsWith(">")) {
            return name;
        }
        if (name.length() > MAX_DATE_MATH_LENGTH) {
            throw StoreException.ofIllegalArgument(
                    "an index name with date math must have at most " + MAX_DATE_MATH_LENGTH + " characters");
        }
        long nowMillis = FaultPoints.getWallClockMillis();
        try {
            return replacePlaceholders(name, placeholder -> {
                ZoneId zone = ZoneId.of(requireNonNullElse(placeholder.group(3), "UTC"));
                Instant instant = DateMath.parseDate(placeholder.group(1), DateFormat.DEFAULT, zone, nowMillis, false);
                return DateFormat.forPattern(requireNonNullElse(placeholder.group(2), "uuuu.MM.dd"))
                        .format(instant, zone);
            });
        } catch (IllegalArgumentException | DateTimeException failure) {
            throw StoreException.ofIllegalArgument(
                    "invalid date math in index name [" + name + "]: " + failure.getMessage());
        }
    }

    /** Returns a pattern that matches every name to which {@code dateMathName} can resolve. */
    public static String toWildcardPattern(String dateMathName) {
        return replacePlaceholders(dateMathName, _ -> "*");
    }

    /** Returns a pattern that matches every name that rollovers derive from {@code providedName}, or null if they derive none. */
    public static @Nullable String findSuccessorPattern(String providedName) {
        Matcher matcher = NUMBERED_NAME.matcher(providedName);
        if (!matcher.matches() || providedName.startsWith(BACKING_INDEX_PREFIX)) {
            return null;
        }
        String pattern = matcher.group(1) + "*" + matcher.group(3);
        return matcher.group(3).isEmpty() ? pattern : toWildcardPattern(pattern);
    }

    private static String replacePlaceholders(String dateMathName, Function<MatchResult, String> replacer) {
        return DATE_PLACEHOLDER
                .matcher(dateMathName.substring(1, dateMathName.length() - 1))
                .replaceAll(match -> Matcher.quoteReplacement(
                        match.group(1) == null ? match.group().substring(1) : replacer.apply(match)));
    }
}
