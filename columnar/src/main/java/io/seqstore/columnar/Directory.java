package io.seqstore.columnar;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;

/** The end of a range. Its sections hold different kinds of bytes, and are compressed separately. */
final class Directory {
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private Directory() {}

    record Writer(WireWriter text, WireWriter structure, WireWriter bins) {
        Writer() {
            this(new WireWriter(), new WireWriter(), new WireWriter());
        }

        /** Appends the directory and the trailer to {@code output}, and clears the sections. */
        void finish(WireWriter output) {
            int start = output.getLength();
            for (WireWriter section : List.of(text, structure, bins)) {
                Frames.writeFrame(section, output);
                section.clear();
            }
            output.writeInt(output.getLength() - start);
            output.writeInt(Checksums.computeCrc32c(output.getBuffer(), start, output.getLength() - start));
        }
    }

    record Reader(WireReader text, WireReader structure, WireReader bins) {
        /** Consumes {@code length} bytes of the text, and returns their offset. */
        int skipText(int length) {
            return text.skipBytes(length);
        }

        /** Reads the number of elements that follow in the structure, of which each takes at least one byte. */
        int readCount() {
            int count = structure.readVarInt();
            if (count < 0 || count > structure.getRemainingBytes()) {
                throw new CorruptDataException(
                        "count=" + count + " exceeds remainingBytes=" + structure.getRemainingBytes());
            }
            return count;
        }
    }

    /** Returns the verified frames of a range of {@code rangeLength} bytes. */
    static WireReader loadFrames(RangeInput input, int rangeLength) {
        byte[] trailer = new byte[TRAILER_BYTES];
        if (rangeLength >= TRAILER_BYTES) {
            input.readFully(rangeLength - TRAILER_BYTES, trailer, TRAILER_BYTES);
        }
        int length = LittleEndian.getInt(trailer, 0);
        if (length <= 0 || length > rangeLength - TRAILER_BYTES) {
            throw new CorruptDataException("directoryLength=" + length + " does not fit rangeLength=" + rangeLength);
        }
        byte[] stored = new byte[length + Integer.BYTES];
        input.readFully(rangeLength - TRAILER_BYTES - length, stored, stored.length);
        Checksums.verifyCrc32c(
                stored, 0, stored.length, LittleEndian.getInt(trailer, Integer.BYTES), "range directory");
        return new WireReader(stored, 0, length);
    }

    static Reader openSections(WireReader frames) {
        byte[] noBuffer = new byte[0];
        return new Reader(
                Frames.readFrame(frames, noBuffer),
                Frames.readFrame(frames, noBuffer),
                Frames.readFrame(frames, noBuffer));
    }
}
