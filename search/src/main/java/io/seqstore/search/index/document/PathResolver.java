package io.seqstore.search.index.document;

import io.seqstore.common.Json;
import io.seqstore.search.index.document.JsonScalar.ScalarType;
import io.seqstore.search.index.document.PathNode.Role;
import io.seqstore.search.mapping.DynamicRules.ValueType;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.IndexingRules;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.ObjectMode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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

    final PathNode root = new PathNode("", "");

    private final IndexingRules rules;
    private final DynamicFields dynamicFields;
    private final DocumentSink sink;
    private final ValueEncoder ignoredPaths;
    private final BytesRef lookupKey = new BytesRef();
    /** The explicit mapping with the first {@link #containerCount} dynamic containers. */
    private Mapping mapping;

    private int containerCount;
    private int cachedBytes;
    private int ignoredReportCount;
    private long remainingValueBytes;

    PathResolver(IndexingRules rules, DynamicFields dynamicFields, DocumentSink sink) {
        this.rules = rules;
        this.dynamicFields = dynamicFields;
        this.sink = sink;
        mapping = rules.mapping();
        ignoredPaths = new ValueEncoder(FieldCatalog.IGNORED, true, sink);
    }

    void startDocument(int sourceBytes) {
        applyContainers();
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
            String path = parent.path.isEmpty() ? text : parent.path + "." + text;
            child = new PathNode(
                    mapping.isDefined(path) && mapping.findEnclosingField(path) == null
                            ? path
                            : truncatePath(path, MAX_PATH_LENGTH + 1),
                    text);
            if (isCaching()) {
                parent.children.put(BytesRef.deepCopyOf(lookupKey), child);
                cachedBytes += NODE_OVERHEAD_BYTES + 2 * name.length + child.path.length();
            }
        }
        return child;
    }

    /** Brings the role of {@code node} up to date. Call it before each value. */
    void resolveRole(PathNode node) {
        if (node.containerCount != containerCount) {
            assignRole(node);
        }
    }

    /** Lets a dynamic template define the object at {@code node}. Call it before each object. */
    void resolveObject(PathNode node) {
        if (node.role == Role.DYNAMIC && !node.plainObject) {
            node.plainObject = true;
            addContainer(node.path);
            resolveRole(node);
        }
    }

    private void assignRole(PathNode node) {
        String path = node.path;
        // A dotted name stands for objects too.
        for (int dot = path.indexOf('.'); dot > 0; dot = path.indexOf('.', dot + 1)) {
            addContainer(path.substring(0, dot));
        }
        Role role = selectRole(path);
        node.role = role == Role.DYNAMIC && node.hasBlankName ? Role.IGNORED : role;
        node.containerCount = containerCount;
        node.variants = new ValueEncoder[0];
        node.copyTargets = new String[0];
        node.knownFieldCount = -1;
        if (role == Role.EXPLICIT) {
            addVariant(node, Objects.requireNonNull(mapping.getField(path)));
        }
    }

    private Role selectRole(String path) {
        ObjectMode mode = mapping.getObjectMode(path);
        if (mode == ObjectMode.DISABLED) {
            return Role.SKIPPED;
        }
        if (mapping.getField(path) != null) {
            return Role.EXPLICIT;
        }
        if (mapping.isObject(path)) {
            return Role.OBJECT;
        }
        if (mode == ObjectMode.STATIC) {
            return Role.SKIPPED;
        }
        boolean ignored = mode == ObjectMode.STRICT
                || path.length() > MAX_PATH_LENGTH
                || FieldCatalog.isMetadataName(path)
                || Mapping.exceedsMaxDepth(path)
                || (mode != ObjectMode.FLATTENED && mapping.isDefined(path));
        return ignored ? Role.IGNORED : Role.DYNAMIC;
    }

    private void addContainer(String path) {
        FieldMapping container =
                isAtFieldLimit() ? null : mapping.getDynamicRules().createContainer(path);
        if (container != null
                && mapping.getObjectMode(path) == ObjectMode.DYNAMIC
                && selectRole(path) == Role.DYNAMIC
                && dynamicFields.isUnused(path)) {
            dynamicFields.addField(container);
            applyContainers();
        }
    }

    private void applyContainers() {
        List<FieldMapping> containers = dynamicFields.getContainers();
        if (containerCount < containers.size()) {
            mapping = mapping.withContainers(containers.subList(containerCount, containers.size()));
            containerCount = containers.size();
        }
    }

    private boolean isAtFieldLimit() {
        return dynamicFields.getFieldCount() >= rules.fieldLimit();
    }

    private static String truncatePath(String path, int maxLength) {
        return path.substring(0, Math.min(path.length(), maxLength));
    }

    /** Passes {@code value} to the fields of {@code node} and of its copy_to targets. */
    void indexScalar(PathNode node, JsonScalar value) {
        if (remainingValueBytes < 0) {
            return;
        }
        indexWithoutCopies(node, value);
        for (String target : node.copyTargets) {
            PathNode targetNode = resolveChild(root, JsonScalar.ofString(target));
            resolveRole(targetNode);
            indexWithoutCopies(targetNode, value);
        }
    }

    void reportIgnored(String path) {
        if (ignoredReportCount++ < MAX_IGNORED_REPORTS) {
            ignoredPaths.encodeValue(JsonScalar.ofString(truncatePath(path, MAX_PATH_LENGTH)));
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
        for (int index = 0; index < node.variants.length || addDynamicVariant(node, value, indexed); index++) {
            ValueEncoder variant = node.variants[index];
            if (encodeWithinLimit(variant, value)) {
                indexMultiFields(variant, value);
                // With several shards, a number also keeps its type, so sums do not depend on a shard's first value.
                if (hasFixedType(node) || variant.field.kind().isNumeric()) {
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

    /** Returns whether the first variant that can hold a value, with any coercion, is the only one to index it. */
    private boolean hasFixedType(PathNode node) {
        return node.role != Role.DYNAMIC || rules.singleShard();
    }

    /**
     * Gives {@code node} the path's next known variant, or else a new one for {@code value}, if possible.
     *
     * @param indexed whether an earlier variant holds the value, in which case a string needs no new one
     */
    private boolean addDynamicVariant(PathNode node, JsonScalar value, boolean indexed) {
        // Elasticsearch coerces a numeric string in an integer field, so "2.5" needs a numeric variant as 2.5 does.
        boolean coerced = value.type == ScalarType.STRING
                && node.variants.length > 0
                && node.variants[0].field.kind() == FieldKind.LONG
                && Float.isFinite((float) Digits.parseDouble(value));
        boolean needsVariant = !indexed || coerced || value.type != ScalarType.STRING;
        if (node.role != Role.DYNAMIC || (!needsVariant && node.knownFieldCount == dynamicFields.getFieldCount())) {
            return false;
        }
        // Several nodes can have one path, as "a.b" and "a":{"b"} do, so the variants are kept by path.
        if (node.variants.length == dynamicFields.getVariants(node.path).size()) {
            node.knownFieldCount = dynamicFields.getFieldCount();
            if (!needsVariant || isAtFieldLimit() || node.exhaustedTypes.contains(value.type)) {
                return false;
            }
            FieldMapping field =
                    coerced ? FieldCatalog.createField(node.path, "float") : createDynamicField(node.path, value);
            if (Arrays.stream(node.variants).anyMatch(variant -> variant.field.kind() == field.kind())) {
                if (value.type != ScalarType.STRING) {
                    node.exhaustedTypes.add(value.type);
                }
                return false;
            }
            dynamicFields.addField(field);
            applyContainers();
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
        node.variants[node.variants.length - 1] =
                new ValueEncoder(field, hasFixedType(node), mapping.isHiddenByNesting(node.path) ? null : sink);
    }
}
