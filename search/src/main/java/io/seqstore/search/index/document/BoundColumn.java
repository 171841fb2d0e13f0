package io.seqstore.search.index.document;

import io.seqstore.common.column.Column;
import io.seqstore.common.column.TokenKind;
import io.seqstore.search.index.document.DocumentSink.RunAppender;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A converted column, with the fields that receive its values. It is valid until the resolver gets a further container.
 *
 * @param excludedValues the indices of the values that must not be appended
 * @param valueLengths returns the length of a value without its escapes
 */
@SuppressWarnings("ArrayRecordComponent")
record BoundColumn(RunAppender[] appenders, BitSet excludedValues, IntUnaryOperator valueLengths) {
    /** A column whose values have no effect. It is never decoded. */
    static final BoundColumn SKIPPED = new BoundColumn(new RunAppender[0], new BitSet(), _ -> 0);

    /**
     * @param encoders all accept columns
     * @param hasConstant tests whether every document gets the only value of an encoder anyway
     */
    static BoundColumn bindColumn(
            TokenKind kind,
            Column column,
            List<ValueEncoder> encoders,
            Predicate<ValueEncoder> hasConstant,
            ScalarDecoder decoder) {
        ColumnConverter converter = new ColumnConverter(kind, column, decoder);
        RunAppender[] appenders = new RunAppender[encoders.size()];
        for (int index = 0; index < appenders.length; index++) {
            RunAppender appender = converter.bindEncoder(encoders.get(index));
            appenders[index] = hasConstant.test(encoders.get(index)) ? (_, _, _, _) -> {} : appender;
        }
        return new BoundColumn(appenders, converter.excludedValues, converter::getValueLength);
    }

    /** See {@link RunAppender}. */
    void appendValues(int start, int count, int @Nullable [] rows, int currentRow) {
        for (RunAppender appender : appenders) {
            appender.appendValues(start, count, rows, currentRow);
        }
    }
}
