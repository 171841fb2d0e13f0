package io.seqstore.search.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldMapping;
import java.util.ArrayList;
import java.util.List;

/** Finds the values that a mapped field indexed in a document's source. */
final class SourceValues {
    private final FieldMapping mapping;
    private final List<String> sourcePaths = new ArrayList<>();

    SourceValues(SearchField field, FieldCatalog catalog) {
        mapping = field.getMapping();
        String name = field.getName();
        String parentName = name.substring(0, Math.max(0, name.lastIndexOf('.')));
        boolean isMultiField = catalog.getVariants(parentName).stream()
                .anyMatch(parent -> parent.multiFields().contains(mapping));
        String path = isMultiField ? parentName : name;
        sourcePaths.add(path);
        catalog.getMapping().getFields().stream()
                .filter(other -> other.getCopyTargets().contains(path))
                .forEach(other -> sourcePaths.add(other.name()));
    }

    List<JsonNode> extractValues(JsonNode source) {
        if (mapping.getConstantValue() != null) {
            return List.of(TextNode.valueOf(mapping.getConstantValue()));
        }
        List<JsonNode> values = new ArrayList<>();
        sourcePaths.forEach(path -> collectValues(source, path, values));
        return values;
    }

    /** A key can contain dots, so every split of {@code path} is tried. */
    private void collectValues(JsonNode node, String path, List<JsonNode> values) {
        if (node.isArray()) {
            node.forEach(element -> collectValues(element, path, values));
        } else if (!path.isEmpty()) {
            if (node.isObject()) {
                for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
                    collectValues(node.path(path.substring(0, dot)), path.substring(dot + 1), values);
                }
                collectValues(node.path(path), "", values);
            }
        } else if (node.isNull()) {
            if (mapping.getNullValue() != null) {
                values.add(TextNode.valueOf(mapping.getNullValue()));
            }
        } else if (node.isValueNode()) {
            values.add(node);
        }
    }
}
