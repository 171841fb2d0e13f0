package io.seqstore.node.update;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.seqstore.common.Json;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * The {@code doc} of an update, merged into a document as a stream. A tree would take up to 50 times the size of the JSON, on every
 * shard thread at once. The members of all objects outside arrays are numbered in document order. Not thread-safe.
 */
final class PartialDocument {
    private static final int ROOT = -1;

    private final byte[] bytes;

    /** The key of a member is the number of its parent, a colon, and its name. */
    private final BytesRefHash memberNumbers = new BytesRefHash();

    private final IntsRefBuilder valueOffsets = new IntsRefBuilder();
    private final IntsRefBuilder valueLengths = new IntsRefBuilder();

    /** By member, the number that follows those of its descendants. */
    private final IntsRefBuilder subtreeEnds = new IntsRefBuilder();

    private final FixedBitSet writtenMembers;

    /** @throws IOException if an object repeats a key, since only one of its values could take effect */
    PartialDocument(JsonSlice object) throws IOException {
        bytes = Arrays.copyOfRange(object.bytes(), object.offset(), object.offset() + object.length());
        try (JsonParser parser = Json.MAPPER.createParser(bytes)) {
            parser.nextToken();
            addMembers(parser, ROOT);
        }
        writtenMembers = new FixedBitSet(memberNumbers.size());
    }

    private void addMembers(JsonParser parser, int parent) throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int member = memberNumbers.add(createKey(parent, name));
            if (member < 0) {
                throw new IOException("Duplicate field '" + name + "'");
            }
            boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
            valueOffsets.append((int) parser.currentTokenLocation().getByteOffset());
            valueLengths.append(0);
            subtreeEnds.append(0);
            if (isObject) {
                addMembers(parser, member);
            }
            parser.skipChildren().finishToken();
            valueLengths.setIntAt(member, (int) parser.currentLocation().getByteOffset() - valueOffsets.intAt(member));
            subtreeEnds.setIntAt(member, memberNumbers.size());
        }
    }

    private static BytesRef createKey(int parent, String name) {
        return new BytesRef(parent + ":" + name);
    }

    /**
     * Merges objects recursively and replaces all other values. Returns whether the document changed.
     *
     * @param document a parser of {@code documentBytes} at its first token
     * @param sizeCheck runs after each merged object, and throws if the output is too large
     */
    boolean mergeInto(JsonParser document, byte[] documentBytes, JsonGenerator output, Runnable sizeCheck)
            throws IOException {
        return mergeObject(ROOT, document, documentBytes, output, sizeCheck);
    }

    private boolean mergeObject(
            int parent, JsonParser document, byte[] documentBytes, JsonGenerator output, Runnable sizeCheck)
            throws IOException {
        boolean changed = false;
        output.writeStartObject();
        for (String name = document.nextFieldName(); name != null; name = document.nextFieldName()) {
            boolean isObject = document.nextToken() == JsonToken.START_OBJECT;
            int member = memberNumbers.find(createKey(parent, name));
            if (member < 0) {
                output.writeFieldName(name);
                Json.copyExactValue(document, output);
                continue;
            }
            JsonSlice value = getValue(member);
            if (isObject && value.isObject()) {
                output.writeFieldName(name);
                changed |= mergeObject(member, document, documentBytes, output, sizeCheck);
            } else if (writtenMembers.get(member)) {
                // The document repeats the key, and the new value replaces all of its values.
                document.skipChildren();
                changed = true;
            } else {
                output.writeFieldName(name);
                value.writeTo(output);
                JsonSlice previous = JsonSlice.readValue(document, documentBytes);
                changed = changed || !value.hasSameContent(previous);
            }
            writtenMembers.set(member);
        }
        int end = parent == ROOT ? memberNumbers.size() : subtreeEnds.intAt(parent);
        for (int member = parent + 1; member < end; member = subtreeEnds.intAt(member)) {
            if (!writtenMembers.get(member)) {
                String key = memberNumbers.get(member, new BytesRef()).utf8ToString();
                output.writeFieldName(key.substring(key.indexOf(':') + 1));
                getValue(member).writeTo(output);
                changed = true;
            }
            writtenMembers.clear(member);
        }
        output.writeEndObject();
        sizeCheck.run();
        return changed;
    }

    private JsonSlice getValue(int member) {
        return new JsonSlice(bytes, valueOffsets.intAt(member), valueLengths.intAt(member));
    }
}
