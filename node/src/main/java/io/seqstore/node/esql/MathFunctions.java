package io.seqstore.node.esql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Period;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.util.NumericUtils;

/** Arithmetic. An overflow, a division by zero and a result that is not finite make the row null. */
final class MathFunctions {
    private static final int MAX_ROUNDING_DIGITS = 400;

    private MathFunctions() {}

    static void register(Map<String, Functions.Binder> binders) {
        binders.put(
                "+",
                invocation -> DateFunctions.hasTemporalArgument(invocation)
                        ? DateFunctions.bindAddition(invocation)
                        : bindArithmetic(invocation, Math::addExact, Double::sum));
        binders.put(
                "-",
                invocation -> DateFunctions.hasTemporalArgument(invocation)
                        ? DateFunctions.bindAddition(invocation)
                        : bindArithmetic(invocation, Math::subtractExact, (left, right) -> left - right));
        binders.put("*", invocation -> bindArithmetic(invocation, Math::multiplyExact, (left, right) -> left * right));
        binders.put("/", invocation -> bindArithmetic(invocation, Math::divideExact, (left, right) -> left / right));
        binders.put(
                "%",
                invocation -> bindArithmetic(invocation, (left, right) -> left % right, (left, right) -> left % right));
        binders.put("unary -", MathFunctions::bindNegation);
        binders.put("abs", invocation -> bindUnary(invocation, Math::absExact, Math::abs));
        binders.put("ceil", invocation -> bindUnary(invocation, value -> value, Math::ceil));
        binders.put("floor", invocation -> bindUnary(invocation, value -> value, Math::floor));
        binders.put("round", MathFunctions::bindRounding);
        Map.<String, DoubleUnaryOperator>of(
                        "sqrt",
                        Math::sqrt,
                        "cbrt",
                        Math::cbrt,
                        "exp",
                        Math::exp,
                        "log10",
                        Math::log10,
                        "signum",
                        Math::signum,
                        "sin",
                        Math::sin,
                        "cos",
                        Math::cos,
                        "tan",
                        Math::tan,
                        "atan",
                        Math::atan)
                .forEach((name, function) -> binders.put(
                        name,
                        invocation -> bindDoubles(
                                invocation.requireCount(1, 1), (value, _) -> function.applyAsDouble(value))));
        binders.put("pow", invocation -> bindDoubles(invocation.requireCount(2, 2), Math::pow));
        binders.put("hypot", invocation -> bindDoubles(invocation.requireCount(2, 2), Math::hypot));
        binders.put(
                "log",
                invocation -> bindDoubles(
                        invocation.requireCount(1, 2),
                        invocation.getCount() == 1
                                ? (value, _) -> Math.log(value)
                                : (base, value) -> base > 0 ? Math.log10(value) / Math.log10(base) : Double.NaN));
        Map.of("pi", Math.PI, "e", Math.E, "tau", Math.TAU)
                .forEach((name, value) -> binders.put(name, invocation -> {
                    invocation.requireCount(0, 0);
                    return Literal.ofDouble(value);
                }));
    }

    private static Expression bindNegation(Invocation invocation) {
        return switch (Literal.findValue(invocation.arguments().getFirst())) {
            case Duration duration ->
                new Literal(DataType.TIME_DURATION, invocation.location().compileArgument(duration::negated));
            case Period period ->
                new Literal(DataType.DATE_PERIOD, invocation.location().compileArgument(period::negated));
            case BigInteger number -> Literal.ofInteger(number.negate());
            case null, default -> bindUnary(invocation, Math::negateExact, value -> -value);
        };
    }

    private static Expression bindUnary(
            Invocation invocation, LongUnaryOperator integers, DoubleUnaryOperator doubles) {
        return bindArithmetic(
                invocation.requireCount(1, 1),
                (value, _) -> integers.applyAsLong(value),
                (value, _) -> doubles.applyAsDouble(value));
    }

    private static Expression bindArithmetic(
            Invocation invocation, LongBinaryOperator integers, DoubleBinaryOperator doubles) {
        for (int index = 0; index < invocation.getCount(); index++) {
            invocation.requireArgument(index, DataType::isNumber, "a number");
        }
        DataType type = invocation.findCommonType();
        return switch (type) {
            case DOUBLE -> bindDoubles(invocation, doubles);
            case INTEGER ->
                invocation.bind(
                        type, Kernel.ofNumbers((left, right) -> Math.toIntExact(integers.applyAsLong(left, right))));
            case LONG -> invocation.bind(type, Kernel.ofNumbers(integers));
            case NULL -> Literal.NULL;
            default ->
                throw invocation
                        .location()
                        .createError("[" + invocation.name()
                                + "] is not supported for type [unsigned_long]; use TO_LONG or TO_DOUBLE");
        };
    }

    private static Expression bindDoubles(Invocation invocation, DoubleBinaryOperator function) {
        return invocation
                .castAll(DataType.DOUBLE)
                .bind(
                        DataType.DOUBLE,
                        Kernel.ofNumbers((left, right) -> NumericUtils.doubleToSortableLong(0.0
                                + Casts.requireFinite(function.applyAsDouble(
                                        NumericUtils.sortableLongToDouble(left),
                                        NumericUtils.sortableLongToDouble(right))))));
    }

    private static Expression bindRounding(Invocation invocation) {
        DataType type = invocation
                .requireCount(1, 2)
                .requireArgument(0, DataType::isNumber, "a number")
                .type();
        return invocation.castEach(1, type, DataType.LONG).bindValues(type, values -> {
            int digitCount =
                    values.length == 1 ? 0 : Math.clamp((Long) values[1], -MAX_ROUNDING_DIGITS, MAX_ROUNDING_DIGITS);
            BigDecimal number =
                    values[0] instanceof Double value ? BigDecimal.valueOf(value) : Casts.toDecimal(values[0]);
            return Casts.convertNumber(number.setScale(digitCount, RoundingMode.HALF_UP), type);
        });
    }

    /** {@code BUCKET} of a number: with a width, or with a target count and a range. */
    static Expression bindBucket(Invocation invocation) {
        double width = (Double) invocation.requireConstant(1, DataType.DOUBLE);
        if (invocation.getCount() == 4) {
            double exactWidth = ((Double) invocation.requireConstant(3, DataType.DOUBLE)
                            - (Double) invocation.requireConstant(2, DataType.DOUBLE))
                    / width;
            double powerOfTen = Math.pow(10, Math.ceil(Math.log10(exactWidth)));
            width = exactWidth < powerOfTen / 2 ? powerOfTen / 2 : powerOfTen;
        }
        if (!Double.isFinite(width) || width <= 0) {
            throw invocation.location().createSyntaxError("the buckets must have a positive width, but have " + width);
        }
        return bindDoubles(
                invocation.derive("bucket", invocation.arguments().getFirst(), Literal.ofDouble(width)),
                (value, step) -> Math.floor(value / step) * step);
    }
}
