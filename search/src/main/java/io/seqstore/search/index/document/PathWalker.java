package io.seqstore.search.index.document;

import io.seqstore.common.column.Schema;
import io.seqstore.common.column.TokenKind;
import io.seqstore.search.index.document.PathNode.Role;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Resolves the leaves of documents, with the effects that entering their enclosing objects and arrays has. */
final class PathWalker {
    private final PathResolver resolver;
    private final ScalarDecoder decoder;
    private final Schema schema;
    private final int[] depths;

    // The path of the previous leaf and its ancestors, by depth. A node is null inside an object that is not indexed.
    private int[] openPaths = new int[8];
    private @Nullable PathNode[] openNodes = new PathNode[8];
    private int openCount;

    private @Nullable PathNode lastRefusedObject;

    PathWalker(PathResolver resolver, ScalarDecoder decoder, Schema schema) {
        this.resolver = resolver;
        this.decoder = decoder;
        this.schema = schema;
        depths = new int[schema.getPathCount()];
        for (int path = Schema.ROOT_PATH + 1; path < depths.length; path++) {
            depths[path] = depths[schema.getParentPath(path)] + 1;
        }
        openNodes[0] = resolver.root;
    }

    void startDocument() {
        openCount = 1;
        lastRefusedObject = null;
    }

    /** Returns the node of a value at {@code path}, with its role resolved, or null if an enclosing object is not indexed. */
    @Nullable
    PathNode enterValue(int path) {
        int depth = depths[path];
        if (depth < openCount && openPaths[depth] == path) {
            openCount = depth + 1;
            return openNodes[depth];
        }
        PathNode node = enterValue(schema.getParentPath(path));
        if (node != null && !schema.isElement(path)) {
            node = enterObject(node)
                    ? resolver.resolveChild(node, decoder.decodeEntry(TokenKind.STRING, schema.getPathNames(), path))
                    : null;
        }
        if (node != null) {
            resolver.resolveRole(node);
        }
        openPaths = ArrayUtil.grow(openPaths, depth + 1);
        openNodes = ArrayUtil.grow(openNodes, depth + 1);
        openPaths[depth] = path;
        openNodes[depth] = node;
        openCount = depth + 1;
        return node;
    }

    /** Returns whether the members of an object at {@code node} are indexed, and otherwise reports the object if necessary. */
    boolean enterObject(PathNode node) {
        if (node.equals(resolver.root)) {
            return true;
        }
        resolver.resolveRole(node);
        resolver.resolveObject(node);
        if (node.acceptsObjects()) {
            return true;
        }
        if (node.role != Role.SKIPPED && !node.equals(lastRefusedObject)) {
            lastRefusedObject = node;
            resolver.reportIgnored(node.ignoredPath);
        }
        return false;
    }

    /** Returns whether the path of the last {@link #enterValue} is that of {@code @timestamp} or below it. */
    boolean isWithinTimestamp() {
        PathNode member = openCount > 1 ? openNodes[1] : null;
        return member != null && member.isTimestamp;
    }

    /** Returns whether values at the path of the last {@link #enterValue} have no effect at all. */
    boolean isSkipping() {
        int depth = openCount - 1;
        while (openNodes[depth] == null) {
            depth--;
        }
        PathNode node = openNodes[depth];
        return node != null && node.role == Role.SKIPPED && node.undecidedContainer == null;
    }
}
