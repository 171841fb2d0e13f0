package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * The fixed set of segment fields that holds the values of any number of paths: the keys of flattened fields, and
 * <em>untyped</em> paths, which are past the field limit or whose type is undecided. A term is a hash of the path and the
 * kind, followed by the value. A number is encoded as {@code NumericUtils.longToSortableBytes} does.
 */
public final class KeyedFields {
    static final String FLATTENED_PATHS_NAME = "_flattened_paths";
    static final String VALUES_NAME = "_keyed_values";
    public static final String UNTYPED_NAME = "_untyped";

    /** 84 bits of hash, so that a collision among a billion paths has a probability below 10^-7. */
    public static final int PREFIX_BYTES = 12;

    /** The full path of each key of a flattened field. */
    public static final FieldMapping FLATTENED_PATHS = FieldCatalog.createField(FLATTENED_PATHS_NAME, "keyword");

    public static final FieldMapping UNTYPED_PATHS = FieldCatalog.createField(UNTYPED_NAME, "keyword");

    /** Every untyped text of the standard analyzer, without a prefix, for queries on all fields. */
    public static final FieldMapping UNTYPED_TEXT = FieldCatalog.createField(UNTYPED_NAME, "text");

    /** The paths of the objects that a dynamic template would define, but for the field limit or a missing quorum. */
    public static final FieldMapping UNDECIDED_OBJECTS = UNTYPED_PATHS.asVariantOf(UNTYPED_TEXT);

    /** The values of all kinds other than text. */
    public static final FieldMapping VALUES = FieldCatalog.createField(VALUES_NAME, "keyword");

    /** Takes one token of a text at a time, and gives it the next position. */
    public static final FieldMapping TOKENS = createTokenField(0);

    /** The same segment field as {@link #TOKENS}, with the position gap that separates two texts. */
    public static final FieldMapping TEXT_STARTS = createTokenField(100);

    private static final String COMMON_NAME_PREFIX = UNTYPED_NAME + "#all#";

    private static final FieldMapping COMMON_LOWERCASE_KEYWORDS = FieldCatalog.createField(
                    COMMON_NAME_PREFIX + "lowercase", "keyword")
            .withParameter("normalizer", "lowercase");

    /** As {@link #UNTYPED_TEXT}, for each other kind and pair of analyzers: a keyed field with the untyped values of all paths. */
    public static final List<FieldMapping> COMMON_FIELDS = Stream.of(
                    Stream.of(FieldKind.values())
                            .filter(kind -> kind != FieldKind.TEXT && kind != FieldKind.UNINDEXED)
                            .map(kind -> kind.name().toLowerCase(Locale.ROOT))
                            .map(typeName -> FieldCatalog.createField(COMMON_NAME_PREFIX + typeName, typeName)),
                    Stream.of(COMMON_LOWERCASE_KEYWORDS),
                    Analyzers.listNames().stream()
                            .flatMap(name -> Analyzers.listNames().stream()
                                    .map(searchName -> createCommonText(name, searchName)))
                            .filter(field -> !field.equals(UNTYPED_TEXT)))
            .flatMap(fields -> fields)
            .toList();

    private KeyedFields() {}

    public static FieldMapping getCommonField(FieldKind kind) {
        return COMMON_FIELDS.stream()
                .filter(field -> field.kind() == kind)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the field in which a query on all fields finds the untyped values of the searchable {@code field}. */
    public static FieldMapping getCommonField(FieldMapping field) {
        if (field.kind() == FieldKind.TEXT) {
            return createCommonText(field.getAnalyzerName(), field.getSearchAnalyzerName());
        }
        return field.kind() == FieldKind.KEYWORD && field.isLowercased()
                ? COMMON_LOWERCASE_KEYWORDS
                : getCommonField(field.kind());
    }

    private static FieldMapping createCommonText(String analyzerName, String searchAnalyzerName) {
        return analyzerName.equals(Analyzers.STANDARD) && searchAnalyzerName.equals(Analyzers.STANDARD)
                ? UNTYPED_TEXT
                : FieldCatalog.createField(COMMON_NAME_PREFIX + analyzerName + "#" + searchAnalyzerName, "text")
                        .withParameter("analyzer", analyzerName)
                        .withParameter("search_analyzer", searchAnalyzerName);
    }

    /** Returns a further common field for the dates of one format and locale, in which it reads the operand of a query. */
    public static FieldMapping createCommonDate(FieldMapping dateField) {
        ObjectNode definition = Json.MAPPER.createObjectNode();
        Stream.of("type", "format", "locale")
                .filter(dateField.definition()::has)
                .forEach(key -> definition.set(key, dateField.definition().get(key)));
        return FieldMapping.parse(COMMON_NAME_PREFIX + definition, definition);
    }

    public static boolean isCommonName(String name) {
        return name.startsWith(COMMON_NAME_PREFIX);
    }

    /** Returns the prefix of the terms of {@code field}. It is ASCII, so a term with a UTF-8 value is valid UTF-8. */
    public static byte[] computePrefix(FieldMapping field) {
        return hashName(field.getIndexedName());
    }

    /**
     * Returns a prefix of some term of every document with {@code field}. For a text it is the marker that takes the
     * position of its start and of each stop word, and that no query on its tokens can match.
     */
    public static byte[] computePresencePrefix(FieldMapping field) {
        return field.kind() == FieldKind.TEXT ? hashName(field.getIndexedName() + "#") : computePrefix(field);
    }

    private static byte[] hashName(String name) {
        long[] hash = StringHelper.murmurhash3_x64_128(new BytesRef(name));
        byte[] prefix = new byte[PREFIX_BYTES];
        for (int index = 0; index < PREFIX_BYTES; index++) {
            prefix[index] = (byte) ((hash[index % 2] >>> (7 * (index / 2))) & 0x7F);
        }
        return prefix;
    }

    /** Returns the segment field that has the terms of {@code field}. */
    public static FieldMapping getSegmentField(FieldMapping field) {
        return field.kind() == FieldKind.TEXT ? TOKENS : VALUES;
    }

    private static FieldMapping createTokenField(int positionGap) {
        return FieldMapping.parse(
                VALUES_NAME,
                Json.MAPPER
                        .createObjectNode()
                        .put("type", "text")
                        .put("analyzer", "keyword")
                        .put("norms", false)
                        .put("position_increment_gap", positionGap));
    }
}
