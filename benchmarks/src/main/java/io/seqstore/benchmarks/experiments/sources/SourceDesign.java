package io.seqstore.benchmarks.experiments.sources;

import io.seqstore.common.wire.WireReader;
import java.util.List;
import java.util.function.IntFunction;

/** One way to store a range of sources. */
interface SourceDesign {
    byte[] encodeRange(List<byte[]> sources);

    /** Parses the directory and dictionaries. The function returns the source at an index, valid until its next call. */
    IntFunction<WireReader> openRange(byte[] encoded);
}
