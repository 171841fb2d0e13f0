package io.seqstore.common.column.message;

/** How a model relates a symbol to earlier ones of its page. */
final class Predictors {
    static final int PLAIN = 0;

    /** The bins hold the zigzag difference from the model's previous symbol. */
    static final int DELTA = 1;

    /** The first bin repeats the model's previous symbol. {@code REPEAT + lag} repeats a symbol of the stream instead. */
    static final int REPEAT = 2;

    static final int MAX_LAG = 16;

    private Predictors() {}
}
