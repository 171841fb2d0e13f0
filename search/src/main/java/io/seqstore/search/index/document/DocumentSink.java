package io.seqstore.search.index.document;

import io.seqstore.search.mapping.FieldMapping;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Receives the values of consecutive documents. Values belong to the current document until {@link #finishDocument}. */
public interface DocumentSink {
    /** The readable bytes after every value, which let consumers load whole words without a tail loop. */
    int PADDING_BYTES = 16;

    /** Receives the values of a TEXT, KEYWORD or IP field. */
    interface BytesConsumer {
        /** The array has {@link #PADDING_BYTES} after the value, and is valid only during the call. */
        void accept(byte[] bytes, int offset, int length);

        /** Reports that the field refuses a scalar of the current document. */
        default void skipValue() {}
    }

    /** Appends values of one column to a field. */
    interface RunAppender {
        /**
         * Appends {@code count} values from {@code start} on. The field has no value in a later document than the first of them.
         *
         * @param rows the ascending row of each value of the column, or null if these values are in consecutive rows
         * @param currentRow the row of the current document. Without {@code rows}, that has the first value.
         */
        void appendValues(int start, int count, int @Nullable [] rows, int currentRow);
    }

    /** An optional ability of the consumers of a sink. The column must not change while its appender is used. */
    interface NumberColumnConsumer extends LongConsumer {
        RunAppender bindColumn(long[] values);
    }

    /** See {@link NumberColumnConsumer}. */
    interface StringColumnConsumer extends BytesConsumer {
        RunAppender bindColumn(StringValues values);
    }

    /** Returns the consumer of a numeric field's encoded values. */
    LongConsumer getLongConsumer(FieldMapping field);

    BytesConsumer getBytesConsumer(FieldMapping field);

    /**
     * Declares where the values that a consumer of {@code field} receives come from.
     *
     * @param path the JSON path of which each value is a scalar, unchanged; null if that is not certain
     */
    default void declareSourcePath(FieldMapping field, @Nullable String path) {}

    /** Announces the length, or an estimate, of a source whose values will follow. */
    default void startSource(int sourceBytes) {}

    void finishDocument();
}
