package io.seqstore.search.mapping;

import io.seqstore.common.Json;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * The fixed set of segment fields that holds the values of any number of paths: the keys of flattened fields, and
 * <em>untyped</em> paths, which are past the field limit or whose type is undecided. A term is a hash of the path, the
 * kind and the value, so the kinds of a path are adjacent. A number is encoded as {@code NumericUtils.longToSortableBytes} does.
 */
public final class KeyedFields {
    static final String FLATTENED_PATHS_NAME = "_flattened_paths";
    static final String VALUES_NAME = "_keyed_values";
    static final String UNTYPED_NAME = "_untyped";

    /** 77 bits of hash and the kind. A collision among 100 million paths has a probability below 10^-7. */
    public static final int PREFIX_BYTES = 12;

    /** The full path of each key of a flattened field. */
    public static final FieldMapping FLATTENED_PATHS = MappedFields.createField(FLATTENED_PATHS_NAME, "keyword");

    public static final FieldMapping UNTYPED_PATHS = MappedFields.createField(UNTYPED_NAME, "keyword");

    /** The paths of the objects that a dynamic template would define, but for the field limit or a missing quorum. */
    public static final FieldMapping UNDECIDED_OBJECTS =
            UNTYPED_PATHS.asVariantOf(MappedFields.createField(UNTYPED_NAME, "text"));

    /** The values of all kinds other than text. */
    public static final FieldMapping VALUES = MappedFields.createField(VALUES_NAME, "keyword");

    /** Takes one token of a text at a time, and gives it the next position. */
    public static final FieldMapping TOKENS = createTokenField(0);

    private KeyedFields() {}

    /** Returns the prefix of the terms of {@code field}. It is ASCII, so a term with a UTF-8 value is valid UTF-8. */
    public static byte[] computePrefix(FieldMapping field) {
        return withKind(hashName(field.name()), field.kind());
    }

    /**
     * Returns a prefix of some term of every document with {@code field}. For a text it is the marker that takes the
     * position of its start and of each stop word, and that no query on its tokens can match.
     */
    public static byte[] computePresencePrefix(FieldMapping field) {
        return field.kind() == FieldKind.TEXT
                ? withKind(hashName(field.getIndexedName()), FieldKind.UNINDEXED)
                : computePrefix(field);
    }

    /** Returns a copy of the result of {@link #hashName} as the prefix of the values of {@code kind}. */
    public static byte[] withKind(byte[] nameHash, FieldKind kind) {
        byte[] prefix = nameHash.clone();
        prefix[PREFIX_BYTES - 1] = (byte) kind.ordinal();
        return prefix;
    }

    /** The last byte is 0. */
    public static byte[] hashName(String name) {
        long[] hash = StringHelper.murmurhash3_x64_128(new BytesRef(name));
        byte[] prefix = new byte[PREFIX_BYTES];
        for (int index = 0; index < PREFIX_BYTES - 1; index++) {
            prefix[index] = (byte) ((hash[index % 2] >>> (7 * (index / 2))) & 0x7F);
        }
        return prefix;
    }

    /** Returns the segment field that has the terms of {@code field}. */
    public static FieldMapping getSegmentField(FieldMapping field) {
        return field.kind() == FieldKind.TEXT ? TOKENS : VALUES;
    }

    /** Returns the segment field of {@link #TOKENS}, such that it skips {@code positionGap} positions before a token. */
    public static FieldMapping createTokenField(int positionGap) {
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
