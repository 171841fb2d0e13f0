package io.seqstore.search.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.Mapping;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the values that a mapped field indexed in a document's source. */
final class SourceValues {
    final boolean isMultiField;
    private final FieldMapping mapping;
    private final List<String> sourcePaths = new ArrayList<>();

    SourceValues(SearchField field, ViewFields fields) {
        FieldCatalog catalog = fields.catalog();
        mapping = field.getMapping();
        String name = field.getName();
        isMultiField = fields.isMultiField(field);
        String path = isMultiField ? Mapping.getParentPath(name) : name;
        sourcePaths.add(path);
        catalog.getMapping().getFields().stream()
                .filter(other -> other.getCopyTargets().contains(path))
                .forEach(other -> sourcePaths.add(other.name()));
    }

    List<JsonNode> extractValues(JsonNode source) {
        return extractValues(source, "");
    }

    /** Returns the values within {@code object}, the paths of whose members start with {@code prefix}. */
    List<JsonNode> extractValues(JsonNode object, String prefix) {
        if (mapping.getConstantValue() != null) {
            return List.of(TextNode.valueOf(mapping.getConstantValue()));
        }
        List<JsonNode> values = new ArrayList<>();
        for (String path : sourcePaths) {
            if (path.startsWith(prefix)) {
                visitNodes(object, path.substring(prefix.length()), node -> collectValue(node, values));
            }
        }
        return values;
    }

    private void collectValue(JsonNode node, List<JsonNode> values) {
        boolean isNumberField = mapping.kind().isInteger() || mapping.kind().isFloatingPoint();
        if (node.isNull() || (isNumberField && node.isTextual() && node.asText().isEmpty())) {
            if (mapping.getNullValue() != null) {
                values.add(TextNode.valueOf(mapping.getNullValue()));
            }
        } else if (node.isValueNode()) {
            values.add(node);
        }
    }

    /** Visits the scalars and objects at {@code path}. A key can contain dots, so every split of the path is tried. */
    static void visitNodes(JsonNode node, String path, Consumer<JsonNode> visitor) {
        if (node.isArray()) {
            node.forEach(element -> visitNodes(element, path, visitor));
        } else if (path.isEmpty()) {
            visitor.accept(node);
        } else if (node.isObject()) {
            for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
                visitNodes(node.path(path.substring(0, dot)), path.substring(dot + 1), visitor);
            }
            visitNodes(node.path(path), "", visitor);
        }
    }

    /** Returns the paths of the scalars of {@code source} that are not in the catalog, with their multi-fields. */
    static Set<String> listKeyedNames(JsonNode source, ViewFields fields, HitBudget budget) {
        Set<String> names = new LinkedHashSet<>();
        visitPaths(source, "", path -> {
            if (!names.contains(path)
                    && !FieldCatalog.isMetadataName(path)
                    && fields.catalog().getVariants(path).isEmpty()) {
                budget.reserveValue(path.length());
                names.addAll(fields.catalog().isPastLimit(path) ? fields.listUntypedNames(path) : List.of(path));
            }
        });
        return names;
    }

    private static void visitPaths(JsonNode node, String path, Consumer<String> visitor) {
        if (node.isObject()) {
            node.forEachEntry((name, child) -> visitPaths(child, path.isEmpty() ? name : path + "." + name, visitor));
        } else if (node.isArray()) {
            node.forEach(element -> visitPaths(element, path, visitor));
        } else {
            visitor.accept(path);
        }
    }
}
