package io.seqstore.node.esql;

import io.seqstore.common.settings.Quantities;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.value.TypedValue;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Converts a shard's values to the type that their field has in all indices. Whatever that loses causes a warning. */
final class FieldConversions {
    /** From here on, a double stands for several integers. */
    private static final double MIN_ROUNDED_INTEGER = 0x1p53;

    private FieldConversions() {}

    /** @param values returns the converted value at an index of {@code block}, and throws if it does not fit */
    static CellBlock convertBlock(Field field, CellBlock block, Evaluation evaluation, IntFunction<Object> values) {
        DataType type = field.type();
        return CellBlock.ofCells(type, block.rowCount, evaluation, row -> {
            List<Object> converted = new ArrayList<>(1);
            for (int index = block.getStart(row); index < block.getEnd(row); index++) {
                try {
                    converted.add(values.apply(index));
                } catch (ArithmeticException | IllegalArgumentException | DateTimeException _) {
                    evaluation.addWarning("Field [" + field.name() + "] has values that do not fit its type ["
                            + type.getName() + "], which are null");
                }
            }
            converted.sort(type::compareValues);
            return converted;
        });
    }

    static CellBlock scaleToNanos(Field field, CellBlock millis, Evaluation evaluation) {
        try {
            return millis.mapNumbers(field.type(), value -> Math.multiplyExact(value, 1_000_000L));
        } catch (ArithmeticException _) {
            return convertBlock(
                    field, millis, evaluation, index -> Math.multiplyExact(millis.numbers[index], 1_000_000L));
        }
    }

    static Object toUnsigned(TypedValue integer) {
        return Casts.convertNumber(integer.toDecimal(), DataType.UNSIGNED_LONG);
    }

    static CellBlock parseTexts(Field field, CellBlock texts, Evaluation evaluation) {
        return convertBlock(
                field, texts, evaluation, index -> parseSourceText((String) texts.getValue(index), field.type()));
    }

    /** Parses a value of a source. Unlike a conversion function, it does not round an integer or take any text for false. */
    private static Object parseSourceText(String text, DataType type) {
        if (type == DataType.BOOLEAN) {
            return Quantities.parseBoolean(text);
        }
        if (type.isNumber() && type != DataType.DOUBLE) {
            return Casts.convertNumber(new BigDecimal(Casts.parseNumber(text).toBigIntegerExact()), type);
        }
        return type.isDate()
                ? (Object) type.fromInstant(Casts.parseDate(text, DateFormat.DEFAULT_NANOS))
                : Casts.parseText(text, type);
    }

    /** {@code doubles} includes converted integers. */
    static void warnOfRounding(Field field, CellBlock doubles, Evaluation evaluation) {
        for (int index = 0; index < doubles.getStart(doubles.rowCount); index++) {
            if (Math.abs(DataType.DOUBLE.decodeDouble(doubles.numbers[index])) >= MIN_ROUNDED_INTEGER) {
                evaluation.addWarning("Field [" + field.name()
                        + "] has several numeric types, so its integers from 2^53 on are rounded to doubles");
                return;
            }
        }
    }
}
