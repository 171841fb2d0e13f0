package io.seqstore.rest.indices;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Wildcards;
import io.seqstore.search.mapping.FieldCatalog;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the {@code mappings} of consecutive indices, which often have the same fields. It holds one at a time. */
final class MappingRenderer {
    private final Function<FieldCatalog, ObjectNode> renderer;
    private @Nullable FieldCatalog previousCatalog;
    private String previousJson = "";

    private MappingRenderer(Function<FieldCatalog, ObjectNode> renderer) {
        this.renderer = renderer;
    }

    static MappingRenderer ofWholeMapping(boolean listsDynamicFields) {
        return new MappingRenderer(
                listsDynamicFields ? FieldCatalog::toCopyableMappingJson : FieldCatalog::toMappingJson);
    }

    /** For {@code _mapping/field}. */
    static MappingRenderer ofFields(List<String> patterns) {
        return new MappingRenderer(catalog -> {
            ObjectNode mappings = Json.MAPPER.createObjectNode();
            for (String name : catalog.listFieldNames()) {
                if (Wildcards.matchesAny(patterns, name)) {
                    mappings.putObject(name)
                            .put("full_name", name)
                            .putObject("mapping")
                            .set(
                                    name.substring(name.lastIndexOf('.') + 1),
                                    catalog.getVariants(name).getFirst().definition());
                }
            }
            return mappings;
        });
    }

    void writeMappings(JsonGenerator generator, FieldCatalog catalog) throws IOException {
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
