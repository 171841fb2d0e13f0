package io.seqstore.search.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.Json;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.index.segment.SourceTexts;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.query.QueryContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the values that a mapped field indexed in a document's source. */
public final class SourceValues {
    final boolean isMultiField;
    private final FieldMapping mapping;
    private final List<String> sourcePaths = new ArrayList<>();

    public SourceValues(SearchField field, ViewFields fields) {
        MappedFields catalog = fields.catalog();
        mapping = field.getMapping();
        String name = field.getName();
        isMultiField = fields.isMultiField(field);
        String path = isMultiField ? Mapping.getParentPath(name) : name;
        sourcePaths.add(path);
        catalog.getMapping().getFields().stream()
                .filter(other -> other.getCopyTargets().contains(path))
                .forEach(other -> sourcePaths.add(other.name()));
    }

    /** Returns the paths whose scalars the field indexes. */
    public List<String> getSourcePaths() {
        return sourcePaths;
    }

    /** Call within {@code SearchView.runGuarded}. Returns null unless the values are exactly the scalars of one column of the sources. */
    public @Nullable SourceTexts openColumn() {
        return sourcePaths.size() == 1 && mapping.getNullValue() == null && mapping.getConstantValue() == null
                ? SourceTexts.open(sourcePaths.getFirst())
                : null;
    }

    /** Returns the first value in a stored source. The tree is charged to {@code context} while it exists. */
    public @Nullable String findFirstText(byte[] source, QueryContext context) throws IOException {
        long treeBytes = Json.estimateTreeBytes(source, 0, source.length);
        context.reserveBytes(treeBytes);
        List<JsonNode> values = extractValues(Json.MAPPER.readTree(source));
        context.reserveBytes(-treeBytes);
        return values.isEmpty() ? null : values.getFirst().asText();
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
        visitNodes(node, path, 0, visitor);
    }

    private static void visitNodes(JsonNode node, String path, int start, Consumer<JsonNode> visitor) {
        if (node.isArray()) {
            node.forEach(element -> visitNodes(element, path, start, visitor));
        } else if (start == path.length()) {
            visitor.accept(node);
        } else if (node.isObject()) {
            for (int dot = path.indexOf('.', start); dot >= 0; dot = path.indexOf('.', dot + 1)) {
                Cancellation.recordWork(dot - start);
                visitNodes(node.path(path.substring(start, dot)), path, dot + 1, visitor);
            }
            Cancellation.recordWork(path.length() - start);
            visitNodes(node.path(path.substring(start)), path, path.length(), visitor);
        }
    }

    /** Returns the paths of the scalars of {@code source} that are not in the catalog, with their multi-fields. */
    static Set<String> listKeyedNames(JsonNode source, ViewFields fields, HitBudget budget) {
        Set<String> names = new LinkedHashSet<>();
        visitPaths(source, new StringBuilder(), _ -> true, (path, _) -> {
            if (!names.contains(path)
                    && !MappedFields.isMetadataName(path)
                    && fields.catalog().getVariants(path).isEmpty()) {
                budget.reserveValue(path.length());
                names.addAll(fields.catalog().isPastLimit(path) ? fields.listUntypedNames(path) : List.of(path));
            }
        });
        return names;
    }

    /**
     * Visits the scalars, and the objects whose path {@code isExpanded} rejects.
     *
     * @param path that of {@code node}. All levels share it, because copies would multiply its size by the depth.
     */
    static void visitPaths(
            JsonNode node, StringBuilder path, Predicate<String> isExpanded, BiConsumer<String, JsonNode> visitor) {
        int length = path.length();
        Cancellation.recordWork(length);
        if (node.isArray()) {
            node.forEach(element -> visitPaths(element, path, isExpanded, visitor));
        } else if (node.isObject() && isExpanded.test(path.toString())) {
            node.forEachEntry((name, child) -> {
                visitPaths(child, path.append(length == 0 ? "" : ".").append(name), isExpanded, visitor);
                path.setLength(length);
            });
        } else {
            visitor.accept(path.toString(), node);
        }
    }
}
