package io.seqstore.search.index.document;

import io.seqstore.search.index.document.PathNode.Role;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.ObjectMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Applies one mapping version: resolves member names to fields and objects. */
final class PathResolver {
    /** A longer path is ignored, and reported by its prefix. */
    static final int MAX_PATH_LENGTH = 1024;

    /** Bounds the memory of documents with very many names. Further names are resolved on every use. */
    private static final int MAX_CACHED_BYTES = 4 << 20;

    private static final int NODE_OVERHEAD_BYTES = 400;

    /** The definition, fields and encoders that a path without a type has for each type of value. */
    private static final int FALLBACK_BYTES = 1600;

    /** Readers may differ on an empty name, and on the replacement of a lone surrogate. */
    private static final Pattern PLAIN_NAME = Pattern.compile("[^?\\uFFFD]+");

    private record Constant(ValueEncoder encoder, JsonScalar value) {}

    final ValueIndexer values;
    final PathNode root = new PathNode("", "", "", true);

    /** The parent of copy_to targets, whose values are not at their paths. */
    private final PathNode copyRoot = new PathNode("", "", "", false);

    private final TypeSelector types;
    private final List<Constant> constants = new ArrayList<>();
    private final Map<String, PathNode> copyTargets = new HashMap<>();
    private final BytesRef lookupKey = new BytesRef();
    /** The explicit mapping with the first {@link #containerCount} dynamic containers. */
    private Mapping mapping;

    private int containerCount;
    private long cachedBytes;

    PathResolver(Mapping mapping, TypeSelector types, DocumentSink sink) {
        this.mapping = mapping;
        this.types = types;
        values = new ValueIndexer(mapping.getDynamicRules(), types, sink);
        for (FieldMapping field : mapping.getFields()) {
            String value = field.getConstantValue();
            if (value != null) {
                constants.add(new Constant(new ValueEncoder(field, sink), JsonScalar.ofString(value)));
            }
        }
    }

    void startDocument(IntSupplier sourceLength) {
        applyContainers();
        values.startDocument(sourceLength);
    }

    /** Returns a number that changes whenever resolved roles can. */
    int getContainerCount() {
        return containerCount;
    }

    /** Gives the current document the value of each constant_keyword. */
    void indexConstants() {
        for (int index = 0; index < constants.size(); index++) {
            constants.get(index).encoder.encodeValue(constants.get(index).value);
        }
    }

    /** Returns whether {@link #indexConstants} supplies the field of {@code encoder}. */
    boolean hasConstant(ValueEncoder encoder) {
        return constants.stream().anyMatch(constant -> constant.encoder.indexedName.equals(encoder.indexedName));
    }

    void finishDocument() {
        values.finishDocument();
    }

    /** Returns whether resolved nodes are retained, so that predictions and bound columns may refer to them. */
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
                    parent.path,
                    mapping.isDefined(path) && mapping.findEnclosingField(path) == null
                            ? path
                            : truncatePath(path, MAX_PATH_LENGTH + 1),
                    text,
                    parent.hasPlainPath && PLAIN_NAME.matcher(text).matches());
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
        if (node.undecidedContainer != null) {
            values.recordUndecidedObject(node.undecidedContainer.name());
        }
    }

    /** Lets a dynamic template or a later mapping define the object at {@code node}. Call it before each object. */
    void resolveObject(PathNode node) {
        if (node.role == Role.DYNAMIC && !node.plainObject) {
            node.plainObject = true;
            addContainer(node.path);
            resolveRole(node);
        }
        if (node.isTimestamp) {
            values.indexTimestampObject(node);
        }
    }

    private void assignRole(PathNode node) {
        String path = node.path;
        // A dotted name stands for objects too, unless its parent has no subobjects.
        FieldMapping undecided = null;
        node.hasUnindexedSpelling = false;
        int depth = 0;
        for (int dot = path.indexOf('.'); dot > 0 && depth++ < Mapping.MAX_DEPTH; dot = path.indexOf('.', dot + 1)) {
            String prefix = path.substring(0, dot);
            FieldMapping container = mapping.isFlatName(prefix) ? null : addContainer(prefix);
            undecided = undecided == null ? container : undecided;
            node.hasUnindexedSpelling |= !indexesMembers(prefix);
        }
        if (undecided != null && node.undecidedContainer == null && isCaching()) {
            cachedBytes += undecided.estimateExcessBytes();
        }
        node.undecidedContainer = undecided;
        Role role = selectRole(path);
        if (undecided != null && role == Role.DYNAMIC) {
            Mapping assumed = Mapping.EMPTY.withContainers(List.of(undecided));
            if (assumed.excludesPath(path)) {
                role = assumed.getObjectMode(path) == ObjectMode.STRICT ? Role.IGNORED : Role.SKIPPED;
            }
        }
        node.role = (role == Role.DYNAMIC || role == Role.FLATTENED_KEY) && node.hasBlankName ? Role.IGNORED : role;
        node.ignoredPath = node.role == Role.IGNORED ? selectIgnoredPath(path) : path;
        node.containerCount = containerCount;
        node.hiddenByNesting = mapping.isHiddenByNesting(path);
        node.encoder = null;
        node.fallbacks.clear();
        node.copyTargets = new String[0];
        node.flattenedPath = null;
        if (role == Role.EXPLICIT) {
            values.assignField(node, Objects.requireNonNull(mapping.getField(path)));
        } else if (node.role == Role.FLATTENED_KEY) {
            assignKeyRole(node);
        }
    }

    /**
     * ES|QL takes a multi-field in {@code _ignored} for an omitted value of its text. A refused member with that name is therefore
     * reported like the object that it stands for.
     */
    private String selectIgnoredPath(String path) {
        FieldMapping parent = mapping.getField(Mapping.getParentPath(path));
        return parent != null
                        && parent.kind() == FieldKind.TEXT
                        && parent.multiFields().stream()
                                .anyMatch(field -> field.name().equals(path))
                ? parent.name()
                : path;
    }

    /** A dotted name beside a flattened field is a dynamic field, whose type also applies to the key of the same path. */
    private void assignKeyRole(PathNode node) {
        String path = node.path;
        FieldMapping flattened = Objects.requireNonNull(mapping.findEnclosingField(path));
        boolean isSibling = mapping.getMemberMode(path) == ObjectMode.DYNAMIC
                && mapping.getObjectMode(node.objectPath) != ObjectMode.FLATTENED;
        node.flattenedPath = isSibling ? null : flattened.name();
        if (isSibling || types.isTypedSibling(path)) {
            node.role = Role.DYNAMIC;
        } else {
            values.assignField(node, MappedFields.createKeyField(flattened, path));
        }
    }

    /** Returns whether the members of an object at {@code path} are indexed under their paths, however its name is spelled. */
    private boolean indexesMembers(String path) {
        Role role = selectRole(path);
        return role == Role.OBJECT
                || (role == Role.DYNAMIC
                        && !path.substring(path.lastIndexOf('.') + 1).isBlank());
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
            return mapping.acceptsScalars(path) ? Role.DYNAMIC : Role.OBJECT;
        }
        if (mode == ObjectMode.STATIC) {
            return Role.SKIPPED;
        }
        boolean ignored = mode == ObjectMode.STRICT
                || path.length() > MAX_PATH_LENGTH
                || MappedFields.isMetadataName(path)
                || Mapping.exceedsMaxDepth(path)
                || (mode != ObjectMode.FLATTENED && mapping.isDefined(path));
        return ignored ? Role.IGNORED : mode == ObjectMode.FLATTENED ? Role.FLATTENED_KEY : Role.DYNAMIC;
    }

    /** Returns the container of a dynamic template if it stays undecided. */
    private @Nullable FieldMapping addContainer(String path) {
        FieldMapping flattened = types.findFlattenedField(path);
        FieldMapping container =
                flattened != null ? flattened : mapping.getDynamicRules().createContainer(path);
        boolean isRefused = container != null
                && selectRole(path) == Role.DYNAMIC
                && types.findType(path) == null
                && !types.proposeField(container);
        applyContainers();
        return isRefused && !types.excludesContainer(path) && types.selectUntyped(path) ? container : null;
    }

    private void applyContainers() {
        List<FieldMapping> containers = types.getContainers();
        if (containerCount < containers.size()) {
            // One that was decided after its object stopped being dynamic was unknown to copies that indexed earlier.
            Mapping base = mapping;
            mapping = base.withContainers(containers.subList(containerCount, containers.size()).stream()
                    .filter(container -> base.getObjectMode(container.name()) == ObjectMode.DYNAMIC)
                    .toList());
            containerCount = containers.size();
        }
    }

    static String truncatePath(String path, int maxLength) {
        return path.substring(0, Math.min(path.length(), maxLength));
    }

    /** Passes {@code value} to the fields of {@code node} and of its copy_to targets. */
    void indexScalar(PathNode node, JsonScalar value) {
        if (values.isDocumentFull()) {
            return;
        }
        boolean hadField = node.encoder != null;
        int fallbackCount = node.fallbacks.size();
        values.indexValue(node, value);
        if (isCaching() && node.fallbacks.size() > fallbackCount) {
            long excessBytes = node.fallbacks.values().stream()
                    .mapToLong(ValueIndexer.Fallback::estimateExcessBytes)
                    .max()
                    .orElseThrow();
            cachedBytes += (FALLBACK_BYTES + excessBytes) * (node.fallbacks.size() - fallbackCount);
        }
        if (!hadField) {
            // A dynamic template can make a scalar a flattened field.
            applyContainers();
        }
        for (String target : node.copyTargets) {
            copyValue(target, value);
        }
        if (node.flattenedPath != null) {
            copyValue(node.flattenedPath, value);
        }
    }

    private void copyValue(String target, JsonScalar value) {
        PathNode targetNode = copyTargets.get(target);
        if (targetNode == null) {
            targetNode = resolveChild(copyRoot, JsonScalar.ofString(target));
            if (isCaching()) {
                copyTargets.put(target, targetNode);
            }
        }
        resolveRole(targetNode);
        values.indexValue(targetNode, value);
    }

    void reportIgnored(String path) {
        values.reportIgnored(path);
    }
}
