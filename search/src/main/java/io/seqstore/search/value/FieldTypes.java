package io.seqstore.search.value;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.task.SearchTask;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The types of the fields that one search sorts or aggregates on. Indices can map a field differently, or lack it, and no
 * node knows all their types in advance. So each shard reports the types that it has, and any type that it had to assume
 * for the whole search. The coordinator repeats the query phase, with the types found, if an assumption was wrong. Only the
 * merging methods may run concurrently.
 */
public final class FieldTypes {
    private static final ValueType[] TYPES = ValueType.values();

    /** An assumption and the format that is recorded with it, apart from the name. */
    private static final int ASSUMPTION_BYTES = 384;

    /** Starts the recorded name of a date field with other values. A coordinator of release 0.3.0 ignores such a name. */
    private static final String UNREADABLE_DATES_PREFIX = "_ignored#";

    /** @param format null if only the {@link #findSortType sort type} was assumed */
    private record Assumption(
            String field, ValueType type, @Nullable FieldFormat format) {}

    /** The sets are immutable, so that copies share them. */
    private final Map<String, Set<FieldFormat>> formatsByField = new HashMap<>();

    private final Set<Assumption> assumptions = new HashSet<>();
    private final Set<String> incompleteFields = new TreeSet<>();
    private long unreservedBytes;

    /** Returns the types, without assumptions: the start of the next query phase. */
    public FieldTypes copyFormats() {
        FieldTypes copy = new FieldTypes();
        copy.formatsByField.putAll(formatsByField);
        return copy;
    }

    void recordFormat(String field, FieldFormat format) {
        formatsByField.merge(
                field,
                Set.of(format),
                (formats, added) -> formats.contains(format)
                        ? formats
                        : Stream.concat(formats.stream(), added.stream()).collect(Collectors.toUnmodifiableSet()));
    }

    /** Records that {@code field} has values of a further type, which sorts and aggregations cannot read. */
    void recordIncompleteField(String field) {
        incompleteFields.add(field);
    }

    /** Records that the date field {@code field} has values that could not be read as dates. */
    public void recordUnreadableDates(String field) {
        recordPresence(UNREADABLE_DATES_PREFIX + field);
    }

    /** Records that a result is valid only if {@link #findFormat} finally returns {@code format}, or null. */
    public void assumeFormat(String field, FieldFormat format) {
        addAssumption(new Assumption(field, format.type(), format));
    }

    /** Records that a result is valid only if {@link #findSortType} finally returns {@code type}, or null. */
    public void assumeSortType(String field, ValueType type) {
        addAssumption(new Assumption(field, type, null));
    }

    public void recordPresence(String name) {
        recordFormat(name, FieldFormat.ofType(ValueType.STRING));
    }

    /** Returns whether a shard is known to {@link #recordPresence record} {@code name}, and else assumes that none does. */
    public boolean isPresent(String name) {
        if (formatsByField.containsKey(name)) {
            return true;
        }
        assumeSortType(name, ValueType.BOOLEAN); // Any type but the recorded one.
        return false;
    }

    /** Records {@code name} if {@code isLocal}, and returns whether any shard {@link #isPresent has} it. */
    public boolean mergePresence(String name, boolean isLocal) {
        if (isLocal) {
            recordPresence(name);
        }
        return isPresent(name);
    }

    /** Returns the recorded names that start with {@code prefix}. */
    public List<String> listNames(String prefix) {
        return formatsByField.keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }

    /** Returns the union of the flags that are recorded for {@code name}. */
    public int getFlags(String name) {
        return formatsByField.getOrDefault(name, Set.of()).stream()
                .mapToInt(format -> HexFormat.fromHexDigits(requireNonNull(format.datePattern())))
                .reduce(0, (left, right) -> left | right);
    }

    /** Adds {@code flags} to those of {@code name}, returns the union, and assumes that no shard adds others. */
    public synchronized int mergeFlags(String name, int flags) {
        int union = flags | getFlags(name);
        // A superset is later in FieldFormat.ORDER, so a coordinator of any release can verify this assumption.
        FieldFormat format = new FieldFormat(ValueType.STRING, HexFormat.of().toHexDigits(union), Locale.ROOT);
        recordFormat(name, format);
        assumeFormat(name, format);
        return union;
    }

    private void addAssumption(Assumption assumption) {
        if (assumptions.add(assumption)) {
            unreservedBytes += ASSUMPTION_BYTES + 2L * assumption.field.length();
        }
    }

    /** Reserves the heap of the assumptions that were merged since the last call, until {@code task} is closed. */
    public synchronized void reserveMergedBytes(SearchTask task) {
        if (unreservedBytes > 0) {
            task.reserveBytes(unreservedBytes);
            unreservedBytes = 0;
        }
    }

    public boolean hasWrongAssumption() {
        return assumptions.stream()
                .filter(assumption -> formatsByField.containsKey(assumption.field))
                .anyMatch(assumption -> assumption.format == null
                        ? assumption.type != findSortType(assumption.field)
                        : !assumption.format.equals(findFormat(assumption.field)));
    }

    /** Returns the format in which aggregations show the field, or null if no index has it. */
    public @Nullable FieldFormat findFormat(String field) {
        return formatsByField.getOrDefault(field, Set.of()).stream()
                .max(FieldFormat.ORDER)
                .orElse(null);
    }

    public boolean hasType(String field, ValueType type) {
        return formatsByField.getOrDefault(field, Set.of()).stream().anyMatch(format -> format.type() == type);
    }

    /** Returns the type that can show every value of the field, or null if no index has it. Throws status 400 if there is none. */
    public @Nullable ValueType findSortType(String field) {
        Set<ValueType> types = EnumSet.noneOf(ValueType.class);
        formatsByField.getOrDefault(field, Set.of()).forEach(format -> types.add(format.type()));
        if (types.size() <= 1) {
            return types.stream().findAny().orElse(null);
        }
        if (types.stream().allMatch(ValueType::isDate)) {
            return ValueType.DATE_NANOS;
        }
        if (types.stream().allMatch(ValueType::isSortedAsNumber)) {
            return types.equals(EnumSet.of(ValueType.LONG, ValueType.DATE)) ? ValueType.LONG : ValueType.DOUBLE;
        }
        throw StoreException.ofIllegalArgument(
                "Can't sort on field [" + field + "]; the field has the incompatible types "
                        + types.toString().toLowerCase(Locale.ROOT) + " across indices");
    }

    public List<String> listWarnings() {
        Stream<String> variantWarnings = incompleteFields.stream()
                .map(
                        field -> "field [" + field
                                + "] also has values that do not fit its type; queries find them, but sorts and aggregations omit them");
        Stream<String> dateWarnings = listNames(UNREADABLE_DATES_PREFIX).stream()
                .sorted()
                .map(name -> "field [" + name.substring(UNREADABLE_DATES_PREFIX.length())
                        + "] has values that cannot be read as dates, so time ranges, sorts and aggregations omit them"
                        + (name.equals(UNREADABLE_DATES_PREFIX + FieldMapping.TIMESTAMP_NAME)
                                ? ", or use an estimate from the time of their write"
                                : ""));
        return Stream.concat(variantWarnings, dateWarnings).toList();
    }

    public void writeTo(WireWriter writer) {
        writer.writeCollection(
                        formatsByField.entrySet(),
                        (entry, output) -> output.writeString(entry.getKey())
                                .writeCollection(entry.getValue(), FieldFormat::writeTo))
                .writeCollection(incompleteFields, (field, output) -> output.writeString(field))
                .writeCollection(assumptions, (assumption, output) -> {
                    output.writeString(assumption.field)
                            .writeEnum(assumption.type)
                            .writeBoolean(assumption.format != null);
                    if (assumption.format != null) {
                        assumption.format.writeTo(output);
                    }
                });
    }

    public synchronized void mergeFrom(WireReader reader) {
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            String field = reader.readString();
            reader.readList(FieldFormat::readFrom).forEach(format -> recordFormat(field, format));
        }
        incompleteFields.addAll(reader.readList(WireReader::readString));
        reader.readList(input -> new Assumption(
                        input.readString(),
                        input.readEnum(TYPES),
                        input.readBoolean() ? FieldFormat.readFrom(input) : null))
                .forEach(this::addAssumption);
    }
}
