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

    // Multi-fields, copy_to, null_value and _ignored multiply a source. These limits bound the memory of one document.
    private static final int MAX_IGNORED_REPORTS = 1000;
    private static final int VALUE_OVERHEAD_BYTES = 8;
    private static final long VALUE_BYTES_PER_SOURCE_BYTE = 6;
    private static final int EXTRA_VALUE_BYTES = 1 << 20;

    final PathNode root;

    private final Mapping mapping;
    private final DynamicFields dynamicFields;
    private final DocumentSink sink;
    private final ValueEncoder ignoredPaths;
    private final BytesRef lookupKey = new BytesRef();
    private int cachedBytes;
    private int ignoredReportCount;
    private long remainingValueBytes;

    PathResolver(Mapping mapping, DynamicFields dynamicFields, DocumentSink sink) {
        this.mapping = mapping;
        this.dynamicFields = dynamicFields;
        this.sink = sink;
        root = new PathNode("", "", mapping.getObjectMode("") == ObjectMode.DISABLED ? Role.SKIPPED : Role.OBJECT);
        ignoredPaths = new ValueEncoder(FieldCatalog.IGNORED, true, sink);
    }

    void startDocument(int sourceBytes) {
        ignoredReportCount = 0;
        remainingValueBytes = VALUE_BYTES_PER_SOURCE_BYTE * sourceBytes + EXTRA_VALUE_BYTES;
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
        if (remainingValueBytes < 0) {
            return;
        }
        indexWithoutCopies(node, value);
        for (String target : node.copyTargets) {
            indexWithoutCopies(resolveChild(root, JsonScalar.ofString(target)), value);
        }
    }

    void reportIgnored(String path) {
        if (ignoredReportCount++ < MAX_IGNORED_REPORTS) {
            ignoredPaths.encodeValue(JsonScalar.ofString(path));
        }
    }

    /** Past the document's limit, values are dropped, and {@code _ignored} names {@code _source}. */
    private boolean encodeWithinLimit(ValueEncoder encoder, JsonScalar value) {
        long previousBytes = remainingValueBytes;
        remainingValueBytes -= VALUE_OVERHEAD_BYTES + encoder.getValueLength(value);
        if (remainingValueBytes >= 0) {
            return encoder.encodeValue(value);
        }
        return previousBytes < 0 || ignoredPaths.encodeValue(JsonScalar.ofString("_source"));
    }

    private void indexWithoutCopies(PathNode node, JsonScalar value) {
        boolean indexed = false;
        for (int index = 0; index < node.variants.length || addDynamicVariant(node, value); index++) {
            ValueEncoder variant = node.variants[index];
            if (encodeWithinLimit(variant, value)) {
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
            if (!encodeWithinLimit(multiField, value)) {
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
