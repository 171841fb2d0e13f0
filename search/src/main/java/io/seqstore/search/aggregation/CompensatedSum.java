package io.seqstore.search.aggregation;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** Neumaier summation. Not thread-safe. */
public final class CompensatedSum {
    private double sum;
    private double roundingError;

    public void addValue(double value) {
        double newSum = sum + value;
        roundingError += Math.abs(sum) >= Math.abs(value) ? sum - newSum + value : value - newSum + sum;
        sum = newSum;
    }

    /** The rounding error is sent too, so that the way in which values are divided among shards rarely shows. */
    public void writeTo(WireWriter writer) {
        writer.writeDouble(sum).writeDouble(roundingError);
    }

    public void mergeFrom(WireReader reader) {
        addValue(reader.readDouble());
        roundingError += reader.readDouble();
    }

    public double getValue() {
        return Double.isFinite(sum) ? sum + roundingError : sum;
    }
}
