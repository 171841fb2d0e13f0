package io.seqstore.search.index.document;

import io.seqstore.search.index.document.PathNode.Role;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.ObjectMode;
import java.util.ArrayList;
import java.util.List;

/**
 * Traverses sources of one mapping version. Each member name is first compared with the one that followed its
 * predecessor last time, so documents of a stable shape need no hash lookup.
 */
final class DocumentParser {
    private record Constant(ValueEncoder encoder, JsonScalar value) {}

    private final JsonScanner scanner = new JsonScanner();
    private final PathResolver resolver;
    private final boolean enabled;
    private final List<Constant> constants = new ArrayList<>();

    DocumentParser(Mapping mapping, TypeSelector types, DocumentSink sink) {
        resolver = new PathResolver(mapping, types, sink);
        enabled = mapping.getObjectMode("") != ObjectMode.DISABLED;
        for (FieldMapping field : mapping.getFields()) {
            String value = field.getConstantValue();
            if (value != null) {
                constants.add(new Constant(new ValueEncoder(field, sink), JsonScalar.ofString(value)));
            }
        }
    }

    /** Returns false if the mapping indexes nothing, so that sources need not be decompressed. */
    boolean isEnabled() {
        return enabled;
    }

    /** The source must be a valid JSON object. */
    void parseSource(byte[] bytes, int offset, int length) {
        scanner.reset(bytes, offset, length);
        resolver.startDocument(length);
        parseObject(resolver.root);
        resolver.finishDocument();
        for (int index = 0; index < constants.size(); index++) {
            constants.get(index).encoder.encodeValue(constants.get(index).value);
        }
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
                resolver.reportIgnored(node.path);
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
