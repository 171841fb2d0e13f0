package io.seqstore.search.fetch;

import com.fasterxml.jackson.core.JsonGenerator;
import io.seqstore.common.Json;
import io.seqstore.search.task.SearchTask;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.lucene.util.BytesRef;

/** Copies encoded JSON into a response without parsing it. */
public final class RawJson {
    private RawJson() {}

    /** @param generator must write to an {@link OutputStream} */
    public static void writeValue(JsonGenerator generator, BytesRef json) throws IOException {
        generator.writeRawValue("");
        generator.flush();
        ((OutputStream) generator.getOutputTarget()).write(json.bytes, json.offset, json.length);
    }

    /** Writes one object with the members of two non-empty objects. */
    public static void writeMergedObject(JsonGenerator generator, BytesRef first, BytesRef second) throws IOException {
        writeValue(generator, new BytesRef(first.bytes, first.offset, first.length - 1));
        OutputStream output = (OutputStream) generator.getOutputTarget();
        output.write(',');
        output.write(second.bytes, second.offset + 1, second.length - 1);
    }

    /** Writes the fields of a JSON object. */
    public interface FieldWriter {
        void writeFields(JsonGenerator generator) throws IOException;
    }

    /** Returns a JSON object, whose heap use stays reserved in {@code task}. The generator supports {@link #writeValue}. */
    public static byte[] renderObject(SearchTask task, FieldWriter writer) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                task.reserveBytes(3L * length); // The buffer grows by doubling, and is copied at the end.
                super.write(bytes, offset, length);
            }
        };
        try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            generator.writeStartObject();
            writer.writeFields(generator);
            generator.writeEndObject();
        }
        return output.toByteArray();
    }
}
