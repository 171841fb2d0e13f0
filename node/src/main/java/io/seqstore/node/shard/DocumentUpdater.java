package io.seqstore.node.shard;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.replication.port.UpdateFunction;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies update bodies: a partial {@code doc}, {@code upsert}, {@code doc_as_upsert} and {@code detect_noop}. */
public final class DocumentUpdater implements UpdateFunction {
    /** Twice the default of {@code http.max_document_size}. Repeated updates would otherwise grow a document without bound. */
    private static final long MAX_DOCUMENT_BYTES =
            Math.min(32L << 20, Runtime.getRuntime().maxMemory() / 64);

    @Override
    public byte @Nullable [] applyUpdate(String id, byte @Nullable [] currentSource, byte[] updateBody) {
        try {
            JsonNode updated = computeUpdate(id, currentSource, parseObject(updateBody));
            byte[] source = updated == null ? null : Json.MAPPER.writeValueAsBytes(updated);
            if (source != null && source.length > MAX_DOCUMENT_BYTES) {
                throw StoreException.ofIllegalArgument("the update would grow [" + id + "] to " + source.length
                        + " bytes, above the limit of " + MAX_DOCUMENT_BYTES);
            }
            return source;
        } catch (IOException e) {
            throw new StoreException(400, "x_content_parse_exception", "cannot update [" + id + "]: " + e.getMessage());
        }
    }

    private static @Nullable JsonNode computeUpdate(String id, byte @Nullable [] currentSource, ObjectNode body)
            throws IOException {
        body.properties().forEach(property -> validateField(property.getKey(), property.getValue()));
        if (!(body.get("doc") instanceof ObjectNode partialDocument)) {
            throw new StoreException(
                    400, "action_request_validation_exception", "Validation Failed: 1: script or doc is missing;");
        }
        if (currentSource == null) {
            JsonNode upsert = body.path("doc_as_upsert").asBoolean(false) ? partialDocument : body.get("upsert");
            if (upsert == null) {
                throw StoreException.ofDocumentMissing(id);
            }
            return upsert;
        }
        ObjectNode document = parseObject(currentSource);
        boolean changed = mergeObject(document, partialDocument);
        return changed || !body.path("detect_noop").asBoolean(true) ? document : null;
    }

    private static void validateField(String name, JsonNode value) {
        String problem = switch (name) {
            case "doc", "upsert" -> value.isObject() ? null : "must be an object";
            case "doc_as_upsert", "detect_noop" -> value.isBoolean() ? null : "must be true or false";
            case "_source", "scripted_upsert" -> value.isBoolean() && !value.booleanValue() ? null : "is not supported";
            default -> "is not supported";
        };
        if (problem != null) {
            throw StoreException.ofIllegalArgument("update field [" + name + "] " + problem);
        }
    }

    /** Merges objects recursively and replaces all other values. Returns whether {@code target} changed. */
    private static boolean mergeObject(ObjectNode target, ObjectNode changes) {
        boolean changed = false;
        for (Map.Entry<String, JsonNode> change : changes.properties()) {
            if (target.get(change.getKey()) instanceof ObjectNode nestedTarget
                    && change.getValue() instanceof ObjectNode nestedChanges) {
                changed |= mergeObject(nestedTarget, nestedChanges);
            } else {
                changed |= !change.getValue().equals(target.replace(change.getKey(), change.getValue()));
            }
        }
        return changed;
    }

    private static ObjectNode parseObject(byte[] json) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(json)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new IOException("expected a JSON object");
            }
            return (ObjectNode) Json.readExactTree(parser);
        }
    }
}
