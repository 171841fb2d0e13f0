package io.seqstore.benchmarks.experiments.sources;

import io.seqstore.columnar.EncodedRange;
import io.seqstore.columnar.RangeEncoder;
import io.seqstore.columnar.RangeInput;
import io.seqstore.columnar.SourceCursor;
import io.seqstore.common.wire.WireReader;
import java.util.List;
import java.util.function.IntFunction;

/** The codec of the server. */
final class ColumnDesign implements SourceDesign {
    private final RangeEncoder encoder = new RangeEncoder();
    private final SourceCursor cursor = new SourceCursor();

    @Override
    public byte[] encodeRange(List<byte[]> sources) {
        for (byte[] source : sources) {
            encoder.addSource(source, 0, source.length);
        }
        return encoder.finishRange();
    }

    @Override
    public IntFunction<WireReader> openRange(byte[] encoded) {
        RangeInput input = RangeInput.wrap(encoded);
        EncodedRange range = EncodedRange.open(input, encoded.length);
        return index -> {
            cursor.seek(range, input, index);
            return new WireReader(cursor.getBuffer(), cursor.getOffset(), cursor.getLength());
        };
    }
}
