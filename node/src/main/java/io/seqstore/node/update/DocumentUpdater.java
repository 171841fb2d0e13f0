package io.seqstore.node.update;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.replication.port.UpdateFunction;
import io.seqstore.search.mapping.SourceTimestamps;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies update bodies: a partial {@code doc}, {@code upsert}, {@code doc_as_upsert} and {@code detect_noop}. */
public final class DocumentUpdater implements UpdateFunction {
    private final long maxDocumentBytes;

    private record Body(Map<String, JsonSlice> objects, Map<String, Boolean> flags) {}

    /** @param maxDocumentBytes the value of {@code http.max_document_size}, so that every result can be exported and loaded again */
    public DocumentUpdater(long maxDocumentBytes) {
        this.maxDocumentBytes = maxDocumentBytes;
    }

    @Override
    public byte @Nullable [] applyUpdate(String id, byte @Nullable [] currentSource, byte[] updateBody) {
        try {
            byte[] source = computeUpdate(id, currentSource, parseBody(updateBody));
            if (source != null) {
                // A document that was stored under a higher limit can change without growing.
                checkSize(
                        id,
                        source.length,
                        Math.max(maxDocumentBytes, currentSource == null ? 0 : currentSource.length));
            }
            return source;
        } catch (IOException e) {
            throw new StoreException(400, "x_content_parse_exception", "cannot update [" + id + "]: " + e.getMessage());
        }
    }

    @Override
    public boolean needsOriginalWriteTime(IndexMetadata index, byte[] currentSource, byte[] updatedSource) {
        SourceTimestamps timestamps = MappedFieldsReader.getSourceTimestamps(index);
        String timestamp = timestamps.findEstimableValue(currentSource);
        return timestamp != null && timestamp.equals(timestamps.findEstimableValue(updatedSource));
    }

    private void checkSize(String id, int byteCount, long maxBytes) {
        if (byteCount > maxBytes) {
            throw StoreException.ofIllegalArgument("the update would grow [" + id + "] to at least " + byteCount
                    + " bytes, above http.max_document_size=" + maxDocumentBytes);
        }
    }

    private byte @Nullable [] computeUpdate(String id, byte @Nullable [] currentSource, Body body) throws IOException {
        JsonSlice partialDocument = body.objects.get("doc");
        if (partialDocument == null) {
            throw new StoreException(
                    400, "action_request_validation_exception", "Validation Failed: 1: script or doc is missing;");
        }
        if (currentSource == null) {
            JsonSlice upsert =
                    body.flags.getOrDefault("doc_as_upsert", false) ? partialDocument : body.objects.get("upsert");
            if (upsert == null) {
                throw StoreException.ofDocumentMissing(id);
            }
            return upsert.toCompactBytes();
        }
        ByteArrayBuilder output = new ByteArrayBuilder();
        boolean changed;
        try (JsonParser document = Json.MAPPER.createParser(currentSource);
                JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            document.nextToken();
            // Escaping can triple an unchanged document, which must remain a no-op.
            long maxOutputBytes = Math.max(maxDocumentBytes, 3L * currentSource.length);
            changed = new PartialDocument(partialDocument)
                    .mergeInto(document, currentSource, generator, () -> checkSize(id, output.size(), maxOutputBytes));
        }
        return changed || !body.flags.getOrDefault("detect_noop", true) ? output.toByteArray() : null;
    }

    private static void validateField(String name, JsonToken value) {
        String problem = switch (name) {
            case "doc", "upsert" -> value == JsonToken.START_OBJECT ? null : "must be an object";
            case "doc_as_upsert", "detect_noop" -> value.isBoolean() ? null : "must be true or false";
            case "_source", "scripted_upsert" -> value == JsonToken.VALUE_FALSE ? null : "is not supported";
            default -> "is not supported";
        };
        if (problem != null) {
            throw StoreException.ofIllegalArgument("update field [" + name + "] " + problem);
        }
    }

    private static Body parseBody(byte[] json) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(json)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new IOException("expected a JSON object");
            }
            Body body = new Body(new HashMap<>(), new HashMap<>());
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                validateField(name, parser.nextToken());
                Object previous = parser.currentToken().isBoolean()
                        ? body.flags.put(name, parser.getBooleanValue())
                        : body.objects.put(name, JsonSlice.readValue(parser, json));
                if (previous != null) {
                    throw new IOException("Duplicate field '" + name + "'");
                }
            }
            return body;
        }
    }
}
