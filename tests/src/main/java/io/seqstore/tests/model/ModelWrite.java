package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.history.LiveDocument;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One bulk item, with its result as a function of the document that it finds.
 *
 * @param body the source line, or null for a delete
 */
record ModelWrite(
        DocumentGroup group,
        String action,
        ObjectNode metadata,
        @Nullable ObjectNode body) {
    private static final String CONFLICT = "version_conflict_engine_exception";

    /** {@code result} is the item's result or error type. {@code source} is null unless the item stores one. */
    private record Expectation(String result, @Nullable JsonNode source) {}

    /** {@code value} is unique to this write. */
    static ModelWrite generateWrite(DocumentGroup group, long value) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String id = ModelSources.selectUniform(group.ids);
        LiveDocument current = group.liveDocuments.get(id);
        ObjectNode metadata = group.createMetadata().put("_id", id);
        ObjectNode source = ModelSources.generateSource(group.number, value);
        return switch (random.nextInt(10)) {
            case 0 -> new ModelWrite(group, "create", metadata, source);
            case 1 ->
                new ModelWrite(group, "index", group.acceptsGeneratedIds() ? group.createMetadata() : metadata, source);
            case 2, 3 -> new ModelWrite(group, "delete", addCondition(metadata, group, current), null);
            case 4, 5, 6 -> new ModelWrite(group, "update", metadata, generateUpdate(source, value));
            default -> new ModelWrite(group, "index", addCondition(metadata, group, current), source);
        };
    }

    private static ObjectNode generateUpdate(ObjectNode source, long value) {
        ObjectNode patch = ModelSources.generatePatch(value);
        return Json.MAPPER.valueToTree(
                switch (ThreadLocalRandom.current().nextInt(5)) {
                    case 0 -> Map.of("doc", source, "doc_as_upsert", true);
                    case 1 -> Map.of("doc", patch, "upsert", source);
                    case 2 ->
                        Map.of(
                                "doc",
                                source.retain("group"),
                                "detect_noop",
                                ThreadLocalRandom.current().nextBoolean());
                    default -> Map.of("doc", patch);
                });
    }

    private static ObjectNode addCondition(ObjectNode metadata, DocumentGroup group, @Nullable LiveDocument current) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int choice = random.nextInt(5);
        if (choice == 0 && current != null) {
            metadata.put("if_seq_no", current.seqNo() + random.nextInt(2)).put("if_primary_term", current.term());
        } else if (choice == 1) {
            metadata.put("version_type", random.nextBoolean() ? "external" : "external_gte")
                    .put(
                            "version",
                            current == null
                                    ? group.maxVersionNumber + 1
                                    : Math.max(1, current.versionNumber() + random.nextInt(-1, 3)));
        }
        return metadata;
    }

    /** Empty if the server generates the id. */
    String getId() {
        return metadata.path("_id").asText();
    }

    boolean hasExternalVersion() {
        return metadata.has("version");
    }

    String formatBulkItem() {
        return "{\"" + action + "\":" + metadata + "}\n" + (body == null ? "" : body + "\n");
    }

    /** Applies the write to its group, and returns how the response {@code item} differs from the model, or null. */
    @Nullable
    String applyResult(JsonNode item) {
        String id = item.required("_id").asText();
        LiveDocument current = group.liveDocuments.get(id);
        Expectation expected = predictResult(current);
        String result = item.path("result").asText(item.at("/error/type").asText());
        long versionNumber = item.path("_version").asLong();
        boolean deletes = expected.result.equals("deleted");
        // The internal version of a new document depends on whether compaction has dropped its tombstone.
        long expectedVersionNumber =
                metadata.path("version").asLong(current == null ? versionNumber : current.versionNumber() + 1);
        if (!result.equals(expected.result)
                || ((expected.source != null || deletes) && versionNumber != expectedVersionNumber)) {
            return action + " " + metadata + " returned " + item + ", expected result=" + expected.result + " on "
                    + current + " with body=" + body;
        }
        group.maxVersionNumber = Math.max(group.maxVersionNumber, versionNumber);
        if (getId().isEmpty()) {
            group.ids.add(id);
        }
        if (expected.source != null) {
            group.liveDocuments.put(id, LiveDocument.parseMetadata(item, group.routing, expected.source));
        } else if (deletes) {
            group.liveDocuments.remove(id);
        }
        return null;
    }

    private Expectation predictResult(@Nullable LiveDocument current) {
        if (conflictsWith(current)) {
            return new Expectation(CONFLICT, null);
        }
        if (body == null) {
            return new Expectation(current == null ? "not_found" : "deleted", null);
        }
        if (!action.equals("update")) {
            return new Expectation(current == null ? "created" : "updated", body);
        }
        ObjectNode patch = body.withObjectProperty("doc");
        if (current == null) {
            JsonNode upsert = body.has("doc_as_upsert") ? patch : body.get("upsert");
            return new Expectation(upsert == null ? "document_missing_exception" : "created", upsert);
        }
        JsonNode merged = ModelSources.applyPatch(current.source(), patch);
        return merged.equals(current.source()) && body.path("detect_noop").asBoolean(true)
                ? new Expectation("noop", null)
                : new Expectation("updated", merged);
    }

    private boolean conflictsWith(@Nullable LiveDocument current) {
        if (metadata.has("if_seq_no")) {
            return current == null
                    || current.seqNo() != metadata.required("if_seq_no").asLong();
        }
        if (current != null && hasExternalVersion()) {
            long minIncrease = metadata.required("version_type").asText().equals("external") ? 1 : 0;
            return metadata.required("version").asLong() < current.versionNumber() + minIncrease;
        }
        return current != null && action.equals("create");
    }
}
