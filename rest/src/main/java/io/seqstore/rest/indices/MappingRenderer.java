package io.seqstore.rest.indices;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.search.mapping.AnalysisSettings;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the {@code mappings} of consecutive indices, which often have the same fields. It holds one at a time. */
final class MappingRenderer {
    private static final long FIELD_BYTES = 512;

    private final Function<MappedFields, JsonNode> renderer;
    private @Nullable MappedFields previousCatalog;
    private String previousJson = "";

    private MappingRenderer(Function<MappedFields, JsonNode> renderer) {
        this.renderer = renderer;
    }

    static MappingRenderer ofWholeMapping(RestRequest request, boolean listsDynamicFields) {
        LongConsumer reservation = createReservation(request);
        return new MappingRenderer(catalog -> {
            reservation.accept(catalog.getDynamicFields().getFields().size());
            return AnalysisSettings.unbindMapping(
                    listsDynamicFields ? catalog.toCopyableMappingJson() : catalog.toMappingJson());
        });
    }

    /** Returns what reserves the tree of a number of fields. A restored or upgraded index can have more than the heap allows. */
    private static LongConsumer createReservation(RestRequest request) {
        AtomicLong reservedCount = new AtomicLong();
        return fieldCount -> LargeResponses.reserveMemory(
                request, FIELD_BYTES * Math.max(0, fieldCount - reservedCount.getAndAccumulate(fieldCount, Math::max)));
    }

    /** For {@code _mapping/field}. */
    static MappingRenderer ofFields(RestRequest request, List<String> patterns) {
        LongConsumer reservation = createReservation(request);
        return new MappingRenderer(catalog -> {
            ObjectNode mappings = Json.MAPPER.createObjectNode();
            for (String name : catalog.listFieldNames()) {
                if (Wildcards.matchesAny(patterns, name)) {
                    reservation.accept(mappings.size() + 1L);
                    mappings.putObject(name)
                            .put("full_name", name)
                            .putObject("mapping")
                            .set(
                                    name.substring(name.lastIndexOf('.') + 1),
                                    AnalysisSettings.unbindMapping(
                                            catalog.getVariants(name).getFirst().definition()));
                }
            }
            return mappings;
        });
    }

    /** Writes each mapping version of {@code index} before the latest, with the dynamic fields of {@code catalog} that can have existed under it. */
    void writeEarlierVersions(JsonGenerator generator, IndexMetadata index, MappedFields catalog) throws IOException {
        // An update that makes a path static makes its field explicit, so a field that such a version omits was created
        // later.
        Map<String, Integer> firstVersions = new HashMap<>();
        List<DynamicField> fields = catalog.getDynamicFields().getFields();
        for (int version = 0; version < index.getMappingVersion(); version++) {
            Mapping mapping = MappedFieldsReader.getMapping(index, version);
            for (DynamicField field : fields) {
                if (mapping.excludesPath(field.getPath()) && !mapping.isDefined(field.getPath())) {
                    firstVersions.put(field.getPath(), version + 1);
                }
            }
        }
        generator.writeArrayFieldStart("earlier_versions");
        for (int version = 0; version < index.getMappingVersion(); version++) {
            int renderedVersion = version;
            DynamicFields existingFields = new DynamicFields(fields.stream()
                    .filter(field -> firstVersions.getOrDefault(field.getPath(), 0) <= renderedVersion)
                    .toList());
            generator.writeStartObject();
            writeMappings(
                    generator, new MappedFields(MappedFieldsReader.getMapping(index, version), existingFields, 0));
            generator.writeEndObject();
        }
        generator.writeEndArray();
    }

    void writeMappings(JsonGenerator generator, MappedFields catalog) throws IOException {
        if (previousCatalog == null
                || !previousCatalog.getMapping().equals(catalog.getMapping())
                || !previousCatalog
                        .getDynamicFields()
                        .getFields()
                        .equals(catalog.getDynamicFields().getFields())) {
            previousCatalog = catalog;
            previousJson = renderer.apply(catalog).toString();
        }
        generator.writeFieldName("mappings");
        generator.writeRawValue(previousJson);
    }
}
