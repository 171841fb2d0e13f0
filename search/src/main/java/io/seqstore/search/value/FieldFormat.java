package io.seqstore.search.value;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.DateFormat;
import java.util.Comparator;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The type of a field in one shard, with the date pattern and locale of its mapping. */
public record FieldFormat(ValueType type, @Nullable String datePattern, Locale locale) {
    private static final ValueType[] TYPES = ValueType.values();
    private static final String DEFAULT_LANGUAGE_TAG = DateFormat.DEFAULT_LOCALE.toLanguageTag();

    /** Of the formats that a field has in several indices, aggregations show the last. */
    static final Comparator<FieldFormat> ORDER = Comparator.comparing(FieldFormat::type)
            .thenComparing(format -> String.valueOf(format.datePattern))
            .thenComparing(format -> format.locale.toLanguageTag());

    /** Returns the format of a mapping that names only the type. */
    public static FieldFormat ofType(ValueType type) {
        return new FieldFormat(
                type,
                type.isDate()
                        ? (type == ValueType.DATE ? DateFormat.DEFAULT : DateFormat.DEFAULT_NANOS).getPattern()
                        : null,
                DateFormat.DEFAULT_LOCALE);
    }

    public FieldFormat withType(ValueType newType) {
        return new FieldFormat(newType, datePattern, locale);
    }

    public static FieldFormat ofField(SearchField field) {
        ValueType type = switch (field.getKind()) {
            case TEXT, KEYWORD, UNINDEXED -> ValueType.STRING;
            case IP -> ValueType.IP;
            case LONG -> ValueType.LONG;
            case UNSIGNED_LONG -> ValueType.UNSIGNED_LONG;
            case DOUBLE -> ValueType.DOUBLE;
            case FLOAT -> ValueType.FLOAT;
            case DATE -> ValueType.DATE;
            case DATE_NANOS -> ValueType.DATE_NANOS;
            case BOOLEAN -> ValueType.BOOLEAN;
        };
        return new FieldFormat(
                type,
                type.isDate() ? field.getDateFormat().getPattern() : null,
                field.getDateFormat().getLocale());
    }

    public static FieldFormat readFrom(WireReader reader) {
        return new FieldFormat(reader.readEnum(TYPES), reader.readOptionalString(), parseLocale(reader.readString()));
    }

    /** Each shard of a search sends its formats, and parsing a tag takes longer than the rest of a small result. */
    private static Locale parseLocale(String languageTag) {
        return languageTag.equals(DEFAULT_LANGUAGE_TAG)
                ? DateFormat.DEFAULT_LOCALE
                : Locale.forLanguageTag(languageTag);
    }

    public void writeTo(WireWriter writer) {
        writer.writeEnum(type).writeOptionalString(datePattern).writeString(locale.toLanguageTag());
    }
}
