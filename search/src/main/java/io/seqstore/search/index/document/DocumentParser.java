package io.seqstore.search.index.document;

import io.seqstore.search.index.document.PathNode.Role;

/**
 * Traverses sources that are stored as rows, which is faster than splitting them into columns (journal 650). Each member name is first compared with the one that followed its
 * predecessor last time, so documents of a stable shape need no hash lookup.
 */
final class DocumentParser {
    private final JsonScanner scanner = new JsonScanner();
    private final PathResolver resolver;

    DocumentParser(PathResolver resolver) {
        this.resolver = resolver;
    }

    /** The source must be a valid JSON object. */
    void parseSource(byte[] bytes, int offset, int length) {
        scanner.reset(bytes, offset, length);
        resolver.startDocument(() -> length);
        parseObject(resolver.root);
        resolver.finishDocument();
    }

    private void parseObject(PathNode parent) {
        scanner.readToken();
        if (scanner.peekToken() == '}') {
            scanner.readToken();
            return;
        }
        PathNode previous = null;
        PathNode member = parent.predictedChild;
        do {
            scanner.peekToken();
            if (member == null || !scanner.skipKey(member)) {
                member = resolver.resolveChild(parent, scanner.readScalar((byte) '"'));
                scanner.readToken();
                PathNode prediction = resolver.isCaching() ? member : null;
                if (previous == null) {
                    parent.predictedChild = prediction;
                } else {
                    previous.predictedSibling = prediction;
                }
            }
            parseValue(member);
            previous = member;
            member = member.predictedSibling;
        } while (scanner.readToken() == ',');
    }

    private void parseValue(PathNode node) {
        byte token = scanner.peekToken();
        resolver.resolveRole(node);
        if (token == '[') {
            parseArray(node);
        } else if (token != '{') {
            resolver.indexScalar(node, scanner.readScalar(token));
        } else {
            parseObjectValue(node);
        }
    }

    private void parseObjectValue(PathNode node) {
        resolver.resolveObject(node);
        if (node.acceptsObjects()) {
            parseObject(node);
        } else {
            scanner.skipValue();
            if (node.role != Role.SKIPPED) {
                resolver.reportIgnored(node.ignoredPath);
            }
        }
    }

    private void parseArray(PathNode node) {
        scanner.readToken();
        do {
            if (scanner.peekToken() != ']') {
                parseValue(node);
            }
        } while (scanner.readToken() == ',');
    }
}
