package io.seqstore.search.mapping;

import io.seqstore.common.Json;
import java.util.List;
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
    static final String UNTYPED_PARENTS_NAME = "_untyped_parents";

    /** 84 bits of hash, so that a collision among a billion paths has a probability below 10^-7. */
    public static final int PREFIX_BYTES = 12;

    /** The full path of each key of a flattened field. */
    public static final FieldMapping FLATTENED_PATHS = FieldCatalog.createField(FLATTENED_PATHS_NAME, "keyword");

    public static final FieldMapping UNTYPED_PATHS = FieldCatalog.createField(UNTYPED_NAME, "keyword");

    /** The {@link #createParentTerm} of each untyped path that has a parent. */
    public static final FieldMapping UNTYPED_PARENTS = FieldCatalog.createField(UNTYPED_PARENTS_NAME, "keyword");

    /** Every untyped value as text without a prefix, for queries on all fields. */
    public static final FieldMapping UNTYPED_TEXT = FieldCatalog.createField(UNTYPED_NAME, "text");

    /** The values of all kinds other than text. */
    public static final FieldMapping VALUES = FieldCatalog.createField(VALUES_NAME, "keyword");

    /** Takes one token of a text at a time, and gives it the next position. */
    public static final FieldMapping TOKENS = createTokenField(0);

    /** The same segment field as {@link #TOKENS}, with the position gap that separates two texts. */
    public static final FieldMapping TEXT_STARTS = createTokenField(100);

    private KeyedFields() {}

    /** Returns the prefix of the terms of {@code field}. It is ASCII, so a term with a UTF-8 value is valid UTF-8. */
    public static byte[] computePrefix(FieldMapping field) {
        long[] hash = StringHelper.murmurhash3_x64_128(new BytesRef(field.getIndexedName()));
        byte[] prefix = new byte[PREFIX_BYTES];
        for (int index = 0; index < PREFIX_BYTES; index++) {
            prefix[index] = (byte) ((hash[index % 2] >>> (7 * (index / 2))) & 0x7F);
        }
        return prefix;
    }

    /**
     * Returns a term that records how many dynamic containers were at or above {@code parentPath} when a value below it was
     * indexed. It is also the prefix of the terms of deeper parents.
     */
    public static String createParentTerm(String parentPath, long containerCount) {
        return containerCount + ":" + parentPath + ".";
    }

    /** Returns how many of {@code containers} are at or above {@code path}. */
    public static long countContainers(List<FieldMapping> containers, String path) {
        String prefix = path + ".";
        return containers.stream()
                .filter(container -> prefix.startsWith(container.name() + "."))
                .count();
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
