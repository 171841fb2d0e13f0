package io.seqstore.common.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WireRecordTest {
    @Test
    void encodesARecordOfAnyLengthLikeAByteArray() {
        for (int length : new int[] {0, 1, 127, 128, 16_383, 16_384, (1 << 21) - 1, 1 << 21}) {
            byte[] bytes = new byte[length];
            new Random(length).nextBytes(bytes);
            WireReader reader = new WireWriter(0)
                    .writeRecord(fields -> fields.writeRawBytes(bytes, 0, length))
                    .writeLargeRecord(fields -> fields.writeRawBytes(bytes, 0, length))
                    .writeString("next")
                    .toReader();
            assertThat(reader.readByteArray()).isEqualTo(bytes);
            assertThat(reader.readByteArray()).isEqualTo(bytes);
            assertThat(reader.readString()).isEqualTo("next");
        }
    }

    @Test
    void skipsUnknownTrailingFieldsOfNestedRecords() {
        WireReader reader = new WireWriter()
                .writeRecord(outer -> outer.writeRecord(
                                inner -> inner.writeString("a").writeString("x".repeat(200)))
                        .writeString("b")
                        .writeLong(7))
                .writeString("next")
                .toReader();
        String knownFields = reader.readRecord(outer -> outer.readRecord(WireReader::readString) + outer.readString());
        assertThat(knownFields).isEqualTo("ab");
        assertThat(reader.readString()).isEqualTo("next");
    }

    @Test
    void neverReadsAMissingFieldFromTheNextValue() {
        WireWriter writer =
                new WireWriter().writeRecord(fields -> fields.writeVarInt(1)).writeVarInt(2);
        int sum = writer.toReader()
                .readRecord(fields -> fields.readVarInt() + (fields.hasRemaining() ? fields.readVarInt() : 10));
        assertThat(sum).isEqualTo(11);
        assertThatThrownBy(() -> writer.toReader().readRecord(fields -> fields.readVarInt() + fields.readVarInt()))
                .isInstanceOf(CorruptDataException.class);
    }
}
