package io.seqstore.node.esql;

import io.seqstore.common.StoreException;
import java.time.DateTimeException;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/** A part of the query. Lines and columns count from 1. */
record Location(Token start, Token stop) {
    /** The type of the errors that other field types might not cause. */
    static final String VERIFICATION_ERROR_TYPE = "verification_exception";

    private static final int MAX_QUOTED_LENGTH = 200;

    Location(ParserRuleContext node) {
        this(node.start, node.stop);
    }

    static StoreException createSyntaxError(int line, int zeroBasedColumn, String reason) {
        return new StoreException(
                400, "parsing_exception", "line " + line + ":" + (zeroBasedColumn + 1) + ": " + reason);
    }

    static StoreException createSyntaxError(Token token, String reason) {
        return createSyntaxError(token.getLine(), token.getCharPositionInLine(), reason);
    }

    static String abbreviateText(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }

    /** Returns the text as it was written. */
    String getText() {
        return start.getInputStream().getText(Interval.of(start.getStartIndex(), stop.getStopIndex()));
    }

    String formatPosition() {
        return start.getLine() + ":" + (start.getCharPositionInLine() + 1);
    }

    /** For an error that depends on the fields of the indices. */
    StoreException createError(String reason) {
        return new StoreException(400, VERIFICATION_ERROR_TYPE, "line " + formatPosition() + ": " + reason);
    }

    StoreException createSyntaxError(String reason) {
        return createSyntaxError(start, reason);
    }

    /** Adds this position to the error of a library or of shared code. */
    <T> T compileArgument(Supplier<T> compiler) {
        try {
            return compiler.get();
        } catch (StoreException e) {
            throw e.getStatus() == 400 ? createSyntaxError(e.getReason()) : e;
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw createSyntaxError("invalid argument in [" + abbreviateText(getText()) + "]: "
                    + abbreviateText(String.valueOf(e.getMessage())));
        }
    }
}
