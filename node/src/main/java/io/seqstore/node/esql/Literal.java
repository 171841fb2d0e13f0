package io.seqstore.node.esql;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constant cell. */
record Literal(DataType type, @Nullable Object cell) implements Expression {
    static final Literal NULL = new Literal(DataType.NULL, null);
    static final Literal TRUE = new Literal(DataType.BOOLEAN, true);

    /** Uses the narrowest type that holds {@code value}. */
    static Literal ofInteger(BigInteger value) {
        if (value.bitLength() < Long.SIZE) {
            return new Literal(value.bitLength() < Integer.SIZE ? DataType.INTEGER : DataType.LONG, value.longValue());
        }
        return value.signum() > 0 && value.bitLength() == Long.SIZE
                ? new Literal(DataType.UNSIGNED_LONG, value)
                : ofDouble(value.doubleValue());
    }

    static Literal ofDouble(double value) {
        return new Literal(DataType.DOUBLE, Casts.requireFinite(value));
    }

    /** Returns the value of {@code expression} if it is a constant with exactly one, and otherwise null. */
    static @Nullable Object findValue(Expression expression) {
        return expression instanceof Literal literal && !(literal.cell instanceof List) ? literal.cell : null;
    }

    @Override
    public int getDepth() {
        return 1;
    }

    @Override
    public CellBlock evaluate(Page page) {
        return CellBlock.ofConstant(type, cell, page);
    }
}
