package io.seqstore.node.esql;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A field of all queried indices.
 *
 * @param problem why the type is unsupported, or which values the column omits; empty if there is no such problem
 * @param indexedName the field whose queries and sorts see exactly the column's values; for text, a keyword that has those of up
 *     to {@code maxIndexedLength} characters. Empty if there is none.
 */
record Field(String name, DataType type, String problem, String indexedName, int maxIndexedLength) {
    static final String ID = "_id";
    static final String INDEX = "_index";
    static final String VERSION = "_version";

    /** Returns null unless {@code METADATA} supports the name. */
    static @Nullable Field findMetadata(String name) {
        return switch (name) {
            case ID, INDEX, "_ignored" -> new Field(name, DataType.KEYWORD, "", "", 0);
            case VERSION -> new Field(name, DataType.LONG, "", "", 0);
            default -> null;
        };
    }

    /** Returns null unless {@code name} can refer to a key of a flattened field. */
    static @Nullable Field findFlattenedKey(String name, MappedFields catalog) {
        return catalog.hasPrecedingKey(name)
                        && catalog.getMapping().getNestedPath(name).isEmpty()
                ? new Field(name, DataType.KEYWORD, "", "", 0)
                : null;
    }

    /** A flattened field resolves every {@code key}, whether or not a document has it, so it must not change the type. */
    Field mergeFlattenedKey(Field key) {
        return type.isString() || type == DataType.UNSUPPORTED ? merge(key) : toUnindexed(type);
    }

    /** Returns null if the index lacks the field. */
    static @Nullable Field findInCatalog(String name, MappedFields catalog) {
        if (MappedFields.isMetadataName(name)
                || !catalog.getMapping().getNestedPath(name).isEmpty()) {
            return null;
        }
        List<FieldMapping> variants = catalog.getVariants(name);
        if (variants.isEmpty()) {
            return null;
        }
        FieldMapping first = variants.getFirst();
        DataType type = getType(first);
        if (type == DataType.UNSUPPORTED) {
            return new Field(
                    name,
                    type,
                    "has type [" + first.typeName() + "]"
                            + (first.kind() == FieldKind.UNINDEXED || first.isFlattened() ? "" : " without doc values"),
                    "",
                    0);
        }
        if (variants.size() > 1) {
            // As in ValueSource, a number has the values of all numeric variants.
            List<DataType> types = variants.stream()
                    .map(Field::getType)
                    .filter(DataType::isNumber)
                    .toList();
            return new Field(
                    name,
                    type.isNumber() ? types.stream().reduce(type, Field::mergeTypes) : type,
                    type.isNumber() && types.size() == variants.size()
                            ? ""
                            : "also has values that do not fit its type, which are null",
                    "",
                    0);
        }
        // _ignored has full paths, so it cannot be queried for the multi-field of an alias.
        FieldMapping keyword = type == DataType.TEXT && name.equals(first.name()) ? findKeyword(first, catalog) : null;
        return keyword != null
                ? new Field(name, type, "", keyword.name(), keyword.getIgnoreAbove())
                : new Field(name, type, "", hasExactQueries(first) ? name : "", 0);
    }

    /** Returns a multi-field of {@code text} that has its values unchanged, in every document, or null. */
    static @Nullable FieldMapping findKeyword(FieldMapping text, MappedFields catalog) {
        return text.multiFields().stream()
                .filter(field ->
                        field.kind() == FieldKind.KEYWORD && hasExactQueries(field) && field.getNullValue() == null)
                .findFirst()
                .filter(_ -> catalog.hasOriginalDefinition(text.name()))
                .orElse(null);
    }

    /** Returns whether a member of the sources has a field at {@code path}, whose name a multi-field then shares. */
    static boolean hasMemberField(String path, MappedFields catalog) {
        return catalog.getMapping().getField(path) != null
                || catalog.getDynamicFields().findField(path) != null;
    }

    /** Returns whether every numeric variant of {@code name} is an integer. A column of signed and unsigned ones is a double. */
    static boolean hasOnlyIntegers(String name, MappedFields catalog) {
        return catalog.getVariants(name).stream()
                .noneMatch(
                        variant -> variant.kind().isNumber() && !variant.kind().isInteger());
    }

    /** Returns this field as one that only its rows show, and no query of the index. */
    Field toUnindexed(DataType newType) {
        return new Field(name, newType, problem, "", 0);
    }

    /** A query normalizes or rounds its operand for some fields, and a comparison does not. */
    private static boolean hasExactQueries(FieldMapping field) {
        return field.isAggregatable()
                && !field.hasNormalizer()
                && field.kind() != FieldKind.FLOAT
                && !field.typeName().equals("scaled_float");
    }

    private static DataType getType(FieldMapping field) {
        if (field.isFlattened()
                || !(field.isAggregatable() || field.kind() == FieldKind.TEXT || field.kind() == FieldKind.KEYWORD)) {
            return DataType.UNSUPPORTED;
        }
        return switch (field.kind()) {
            case TEXT -> DataType.TEXT;
            case KEYWORD -> DataType.KEYWORD;
            case IP -> DataType.IP;
            case LONG -> field.typeName().equals("long") ? DataType.LONG : DataType.INTEGER;
            case UNSIGNED_LONG -> DataType.UNSIGNED_LONG;
            case DOUBLE, FLOAT -> DataType.DOUBLE;
            case DATE -> DataType.DATE;
            case DATE_NANOS -> DataType.DATE_NANOS;
            case BOOLEAN -> DataType.BOOLEAN;
            case UNINDEXED -> DataType.UNSUPPORTED;
        };
    }

    private static DataType mergeTypes(DataType left, DataType right) {
        DataType common = Objects.requireNonNullElse(DataType.findCommonType(left, right), DataType.UNSUPPORTED);
        return common == DataType.UNSIGNED_LONG && left != right ? DataType.DOUBLE : common;
    }

    /** Returns the field of both sets of indices. Merging either of them again changes nothing. */
    Field merge(Field other) {
        if (type == DataType.UNSUPPORTED || other.type == DataType.UNSUPPORTED || equals(other)) {
            return type == DataType.UNSUPPORTED ? this : other;
        }
        DataType common = mergeTypes(type, other.type);
        if (common == DataType.UNSUPPORTED) {
            return new Field(
                    name,
                    common,
                    "has the incompatible types [" + type.getName() + "] and [" + other.type.getName()
                            + "] across indices",
                    "",
                    0);
        }
        boolean isIndexed = indexedName.equals(other.indexedName) && (type == other.type || common == DataType.LONG);
        return new Field(
                name,
                common,
                problem.isEmpty() ? other.problem : problem,
                isIndexed ? indexedName : "",
                isIndexed ? Math.min(maxIndexedLength, other.maxIndexedLength) : 0);
    }

    static Field readFrom(WireReader reader) {
        return new Field(
                reader.readString(),
                DataType.valueOf(reader.readString()),
                reader.readString(),
                reader.readString(),
                reader.readVarInt());
    }

    void writeTo(WireWriter writer) {
        writer.writeString(name)
                .writeString(type.name())
                .writeString(problem)
                .writeString(indexedName)
                .writeVarInt(maxIndexedLength);
    }

    /** Returns whether the index has every value of the column under the column's name. */
    boolean hasExactIndex() {
        return indexedName.equals(name);
    }
}
