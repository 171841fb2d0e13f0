package io.seqstore.search.index.document;

import io.seqstore.common.Json;
import io.seqstore.search.index.document.JsonScalar.ScalarType;
import io.seqstore.search.index.document.PathNode.Role;
import io.seqstore.search.mapping.DynamicRules.ValueType;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.ObjectMode;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/** Applies one mapping version: resolves member names to fields, adds dynamic fields and reports ignored values. */
final class PathResolver {
    /** A longer path is ignored, and reported by its prefix. */
    private static final int MAX_PATH_LENGTH = 1024;

    /** Bounds the memory of documents with very many names. Further names are resolved on every use. */
    private static final int MAX_CACHED_BYTES = 4 << 20;

    private static final int NODE_OVERHEAD_BYTES = 320;

    final PathNode root;

    private final Mapping mapping;
    private final DynamicFields dynamicFields;
    private final DocumentSink sink;
    private final ValueEncoder ignoredPaths;
    private final BytesRef lookupKey = new BytesRef();
    private int cachedBytes;

    PathResolver(Mapping mapping, DynamicFields dynamicFields, DocumentSink sink) {
        this.mapping = mapping;
        this.dynamicFields = dynamicFields;
        this.sink = sink;
        root = new PathNode("", "", mapping.getObjectMode("") == ObjectMode.DISABLED ? Role.SKIPPED : Role.OBJECT);
        ignoredPaths = new ValueEncoder(FieldCatalog.IGNORED, true, sink);
    }

    /** Returns whether resolved nodes are retained, so that predictions may refer to them. */
    boolean isCaching() {
        return cachedBytes < MAX_CACHED_BYTES;
    }

    PathNode resolveChild(PathNode parent, JsonScalar name) {
        lookupKey.bytes = name.bytes;
        lookupKey.offset = name.offset;
        lookupKey.length = name.length;
        PathNode child = parent.children.get(lookupKey);
        if (child == null) {
            String text = name.getText();
            child = createNode(parent.path.isEmpty() ? text : parent.path + "." + text, text);
            if (isCaching()) {
                parent.children.put(BytesRef.deepCopyOf(lookupKey), child);
                cachedBytes += NODE_OVERHEAD_BYTES + 2 * name.length + child.path.length();
            }
        }
        return child;
    }

    private PathNode createNode(String path, String name) {
        ObjectMode mode = mapping.getObjectMode(path.substring(0, Math.min(path.length(), MAX_PATH_LENGTH)));
        FieldMapping field = mapping.getField(path);
        if (mode == ObjectMode.DISABLED || (mode == ObjectMode.STATIC && field == null && !mapping.isObject(path))) {
            return new PathNode("", name, Role.SKIPPED);
        }
        if (field != null) {
            PathNode node = new PathNode(path, name, Role.EXPLICIT);
            addVariant(node, field);
            return node;
        }
        if (path.length() > MAX_PATH_LENGTH) {
            return new PathNode(path.substring(0, MAX_PATH_LENGTH), name, Role.IGNORED);
        }
        if (mapping.isObject(path)) {
            return new PathNode(path, name, Role.OBJECT);
        }
        boolean ignored = mode == ObjectMode.STRICT
                || name.isBlank()
                || FieldCatalog.isMetadataName(path)
                || Mapping.exceedsMaxDepth(path)
                || mapping.getAliases().containsKey(path)
                || (mode != ObjectMode.FLATTENED && mapping.findEnclosingField(path) != null);
        return new PathNode(path, name, ignored ? Role.IGNORED : Role.DYNAMIC);
    }

    /** Passes {@code value} to the fields of {@code node} and of its copy_to targets. */
    void indexScalar(PathNode node, JsonScalar value) {
        indexWithoutCopies(node, value);
        for (String target : node.copyTargets) {
            indexWithoutCopies(resolveChild(root, JsonScalar.ofString(target)), value);
        }
    }

    void reportIgnored(String path) {
        ignoredPaths.encodeValue(JsonScalar.ofString(path));
    }

    private void indexWithoutCopies(PathNode node, JsonScalar value) {
        boolean indexed = false;
        for (int index = 0; index < node.variants.length || addDynamicVariant(node, value); index++) {
            ValueEncoder variant = node.variants[index];
            if (variant.encodeValue(value)) {
                indexMultiFields(variant, value);
                // A dynamic number or boolean also keeps its type, so sums do not depend on a shard's first value.
                if (value.type == ScalarType.STRING
                        || node.role != Role.DYNAMIC
                        || variant.field.kind().isNumeric()) {
                    return;
                }
                indexed = true;
            }
        }
        if (indexed || value.type == ScalarType.NULL || node.role == Role.SKIPPED) {
            return;
        }
        reportIgnored(node.path);
        if (node.variants.length > 0) {
            indexMultiFields(node.variants[0], value);
        }
    }

    private void indexMultiFields(ValueEncoder parent, JsonScalar value) {
        for (ValueEncoder multiField : parent.multiFields) {
            if (!multiField.encodeValue(value)) {
                reportIgnored(multiField.field.name());
            }
            indexMultiFields(multiField, value);
        }
    }

    /** Gives {@code node} the path's next known variant, or else a new one for {@code value}, if possible. */
    private boolean addDynamicVariant(PathNode node, JsonScalar value) {
        if (node.role != Role.DYNAMIC) {
            return false;
        }
        // Several nodes can have one path, as "a.b" and "a":{"b"} do, so the variants are kept by path.
        if (node.variants.length == dynamicFields.getVariants(node.path).size()) {
            if (dynamicFields.isFull() || node.exhaustedTypes.contains(value.type)) {
                return false;
            }
            FieldMapping field = createDynamicField(node.path, value);
            if (Arrays.stream(node.variants).anyMatch(variant -> variant.field.kind() == field.kind())) {
                if (value.type != ScalarType.STRING) {
                    node.exhaustedTypes.add(value.type);
                }
                return false;
            }
            dynamicFields.addField(field);
        }
        addVariant(node, dynamicFields.getVariants(node.path).get(node.variants.length));
        return true;
    }

    private FieldMapping createDynamicField(String path, JsonScalar value) {
        FieldMapping flattened = mapping.findEnclosingField(path);
        if (flattened != null) {
            return FieldMapping.parse(
                    path,
                    Json.MAPPER
                            .createObjectNode()
                            .put("type", "keyword")
                            .put("ignore_above", flattened.getIgnoreAbove())
                            .put("copy_to", flattened.name()));
        }
        ValueType valueType = switch (value.type) {
            case INTEGER -> ValueType.LONG;
            case DECIMAL -> ValueType.DOUBLE;
            case BOOLEAN -> ValueType.BOOLEAN;
            case STRING, NULL -> mapping.getDynamicRules().detectType(value.getText());
        };
        return mapping.getDynamicRules().createField(path, valueType);
    }

    private void addVariant(PathNode node, FieldMapping field) {
        if (node.variants.length == 0) {
            node.copyTargets = field.getCopyTargets().toArray(String[]::new);
        }
        node.variants = Arrays.copyOf(node.variants, node.variants.length + 1);
        node.variants[node.variants.length - 1] = new ValueEncoder(field, node.role == Role.EXPLICIT, sink);
    }
}
