package io.seqstore.node.esql;

import io.seqstore.common.StoreException;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A function or operator whose arguments are being checked. {@link #bind} creates its expression. */
record Invocation(String name, List<Expression> arguments, Location location, Environment environment) {
    /** Evaluation recurses, also through the definitions of columns. */
    private static final int MAX_DEPTH = 300;

    /** What a query's functions share while it is analyzed. */
    record Environment(long nowMillis, int originYear, Locale locale, Evaluation evaluation) {}

    /** Returns another operation at the same location. */
    Invocation derive(String newName, Expression... newArguments) {
        return new Invocation(newName, List.of(newArguments), location, environment);
    }

    int getCount() {
        return arguments.size();
    }

    Invocation requireCount(int minimum, int maximum) {
        if (getCount() < minimum || getCount() > maximum) {
            String expected = maximum == Integer.MAX_VALUE
                    ? "at least " + minimum
                    : minimum == maximum ? "" + minimum : minimum + " to " + maximum;
            throw location.createSyntaxError(
                    "function [" + name + "] takes " + expected + " arguments, but has " + getCount());
        }
        return this;
    }

    DataType getType(int index) {
        return arguments.get(index).type();
    }

    /** Returns an argument whose type is null or passes {@code isAccepted}. */
    Expression requireArgument(int index, Predicate<DataType> isAccepted, String expected) {
        if (getType(index) != DataType.NULL && !isAccepted.test(getType(index))) {
            throw createTypeError(index, expected);
        }
        return arguments.get(index);
    }

    /** Returns an argument that can be compared, sorted and sent to another node. */
    Expression requireComparable(int index) {
        return requireArgument(index, type -> !type.isInterval(), "a number, string, date, address or boolean");
    }

    /** Returns an argument as {@code type}. Numbers and dates are widened, and a constant string is parsed. */
    Expression castArgument(int index, DataType type) {
        Expression argument = arguments.get(index);
        if (argument instanceof Literal literal && literal.type().isString() && !type.isString() && !type.isNumber()) {
            return location.compileArgument(() -> new Literal(
                    type,
                    Cells.ofValues(Cells.listValues(literal.cell()).stream()
                            .map(text -> Casts.parseText((String) text, type))
                            .toList())));
        }
        if (argument.type().isString() && type.isString()) {
            return argument;
        }
        if (DataType.findCommonType(argument.type(), type) != type) {
            throw createTypeError(index, "of type [" + type.getName() + "]");
        }
        return argument.type() == type || (argument.type() == DataType.INTEGER && type == DataType.LONG)
                ? argument
                : Casts.convertArgument(derive("cast", argument), type);
    }

    /** Returns the date argument, which a constant string can stand for. */
    Expression castToDate(int index) {
        return castArgument(index, getType(index) == DataType.DATE_NANOS ? DataType.DATE_NANOS : DataType.DATE);
    }

    /** Returns the type of all arguments. Constant strings adopt the type of a date, address or boolean. */
    DataType findCommonType() {
        boolean parsesStrings = arguments.stream()
                .map(Expression::type)
                .anyMatch(type -> type.isDate() || type == DataType.IP || type == DataType.BOOLEAN);
        DataType common = DataType.NULL;
        for (int index = 0; index < getCount(); index++) {
            Expression argument = requireComparable(index);
            if (!(parsesStrings
                    && argument instanceof Literal
                    && argument.type().isString())) {
                DataType next = DataType.findCommonType(common, argument.type());
                if (next == null) {
                    throw createTypeError(index, "compatible with [" + common.getName() + "]");
                }
                common = next;
            }
        }
        return common.toResultType();
    }

    /** Returns this invocation with all arguments as {@code type}. */
    Invocation castAll(DataType type) {
        return withArguments(IntStream.range(0, getCount())
                .mapToObj(index -> castArgument(index, type))
                .toList());
    }

    /** Returns this invocation with each argument as its type. Those after the first {@code requiredCount} are optional. */
    Invocation castEach(int requiredCount, DataType... types) {
        requireCount(requiredCount, types.length);
        return withArguments(IntStream.range(0, getCount())
                .mapToObj(index -> castArgument(index, types[index]))
                .toList());
    }

    Invocation withArguments(List<Expression> newArguments) {
        return new Invocation(name, newArguments, location, environment);
    }

    /** Returns the one value of a constant argument. */
    Object requireConstant(int index, DataType type) {
        Object value = Literal.findValue(castArgument(index, type));
        if (value == null) {
            throw location.createError("argument " + (index + 1) + " of [" + Location.abbreviateText(location.getText())
                    + "] must be a constant with one value");
        }
        return value;
    }

    String requireString(int index) {
        return (String) requireConstant(index, DataType.KEYWORD);
    }

    long requireInteger(int index, long minimum, long maximum) {
        long value = (Long) requireConstant(index, DataType.LONG);
        if (value < minimum || value > maximum) {
            throw location.createSyntaxError("argument " + (index + 1) + " of [" + name + "] must be from " + minimum
                    + " to " + maximum + ", but is " + value);
        }
        return value;
    }

    /** Returns whether the argument is {@code "desc"} rather than {@code "asc"}. */
    boolean isDescending(int index) {
        String order = requireString(index).toLowerCase(Locale.ROOT);
        if (!order.equals("asc") && !order.equals("desc")) {
            throw location.createSyntaxError(
                    "the order of [" + name + "] must be [asc] or [desc], but is [" + order + "]");
        }
        return order.equals("desc");
    }

    StoreException createTypeError(int index, String expected) {
        return location.createError("argument " + (index + 1) + " of [" + Location.abbreviateText(location.getText())
                + "] must be " + expected + ", but has type [" + getType(index).getName() + "]");
    }

    /** Returns a literal if all arguments are constant. */
    Expression bind(DataType type, Kernel kernel) {
        int depth = 1 + arguments.stream().mapToInt(Expression::getDepth).max().orElse(0);
        if (depth > MAX_DEPTH) {
            throw location.createSyntaxError(
                    "the expression, with the columns that it uses, is nested deeper than the limit of [" + MAX_DEPTH
                            + "] levels");
        }
        Call call = new Call(name, type, arguments, kernel, location, depth);
        return arguments.stream().allMatch(Literal.class::isInstance)
                ? new Literal(
                        type, call.evaluate(new Page(environment.evaluation, 1)).getCell(0))
                : call;
    }

    Expression bindValues(DataType type, Function<Object[], @Nullable Object> function) {
        return bind(type, Kernel.ofValues(function));
    }
}
