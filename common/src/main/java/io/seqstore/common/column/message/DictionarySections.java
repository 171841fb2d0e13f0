package io.seqstore.common.column.message;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.column.bytes.Frames;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** The parts of a stored dictionary. They hold different kinds of bytes, and are compressed separately. */
final class DictionarySections {
    private DictionarySections() {}

    record Writer(WireWriter text, WireWriter structure, WireWriter bins) {
        Writer() {
            this(new WireWriter(), new WireWriter(), new WireWriter());
        }

        byte[] toByteArray() {
            WireWriter output = new WireWriter();
            Frames.writeFrame(text, output);
            Frames.writeFrame(structure, output);
            Frames.writeFrame(bins, output);
            return output.toByteArray();
        }
    }

    record Reader(WireReader text, WireReader structure, WireReader bins) {
        static Reader readFrom(WireReader frames) {
            byte[] noBuffer = new byte[0];
            return new Reader(
                    Frames.readFrame(frames, noBuffer),
                    Frames.readFrame(frames, noBuffer),
                    Frames.readFrame(frames, noBuffer));
        }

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
}
