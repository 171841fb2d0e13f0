package io.seqstore.common.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.lang.reflect.Method;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataExtensionTest {
    /** These types have no mandatory nested record, so zero bytes are a valid encoding of their fields. */
    @ParameterizedTest
    @ValueSource(
            classes = {
                AssignedCopy.class,
                InSyncCopy.class,
                InSyncRequest.class,
                MetadataDelta.class,
                MetadataEntry.class,
                MetadataChange.class,
                ShardMetadata.class
            })
    void skipsTheTrailingFieldsOfALaterRelease(Class<?> type) throws ReflectiveOperationException {
        WireReader reader = new WireWriter()
                .writeByteArray(new byte[100])
                .writeString("next")
                .toReader();
        Method decoder = type.getDeclaredMethod("readFrom", WireReader.class);
        assertThat(decoder.invoke(null, reader)).isInstanceOf(type);
        assertThat(reader.readString()).isEqualTo("next");
    }

    @Test
    void skipsTheTrailingFieldsOfAMappingAndOfAReferenceToIt() {
        WireReader reader = new WireWriter()
                .writeRecord(fields -> fields.writeString("{}").writeVarInt(5).writeString("later"))
                .writeRecord(fields ->
                        fields.writeString("").writeVarInt(6).writeVarInt(0).writeString("later"))
                .writeString("next")
                .toReader();
        var codec = new MappingCodec(false);
        assertThat(codec.readVersion(reader)).isEqualTo(new MappingVersion("{}", 5));
        assertThat(codec.readVersion(reader)).isEqualTo(new MappingVersion("{}", 6));
        assertThat(reader.readString()).isEqualTo("next");
    }

    @Test
    void keepsAnIndexSettingThatItDoesNotKnow() {
        WireWriter original = new WireWriter();
        IndexSettings.writeValues(Map.of("index.of_a_later_release", "1"), original);
        WireWriter copy = new WireWriter();
        IndexSettings.readFrom(original.toReader()).writeTo(copy);
        assertThat(copy.toByteArray()).isEqualTo(original.toByteArray());
    }
}
