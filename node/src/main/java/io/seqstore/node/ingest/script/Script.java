package io.seqstore.node.ingest.script;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.node.ingest.IngestDocument;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Predicate;

/** A compiled script. Compiling and running it report failures as status 400 errors. Thread-safe. */
public final class Script {
    /** The maps, lists and strings of {@code params}, and the string literals. */
    private final Set<Object> constants = Collections.newSetFromMap(new IdentityHashMap<>());

    private final StatementParser.Statement body;
    private final int variableCount;
    private final boolean isReadOnly;
    private final Set<String> assignedKeys;

    private Script(String source, JsonNode params, boolean isReadOnly) {
        this.isReadOnly = isReadOnly;
        addConstants(params);
        try {
            StatementParser parser = new StatementParser(source, params, constants, isReadOnly);
            body = parser.parseScript();
            variableCount = parser.getVariableCount();
            assignedKeys = Set.copyOf(parser.assignedKeys);
        } catch (StackOverflowError _) {
            throw StoreException.ofIllegalArgument("a script is nested too deeply");
        }
    }

    public static Script compileScript(String source, JsonNode params) {
        return new Script(source, params, /* isReadOnly= */ false);
    }

    /** A condition changes only the maps and lists that it creates. */
    public static Predicate<IngestDocument> compileCondition(String source, JsonNode params) {
        Script script = new Script(source, params, /* isReadOnly= */ true);
        return document -> Values.requireBoolean(script.runBody(document).returnValue);
    }

    /** Returns the keys of {@code ctx} that the script sets by a literal name. */
    public Set<String> getAssignedKeys() {
        return assignedKeys;
    }

    public void processDocument(IngestDocument document) {
        var _ = runBody(document);
    }

    private Execution runBody(IngestDocument document) {
        Execution execution = new Execution(document, variableCount, constants, isReadOnly);
        try {
            body.execute(execution);
            return execution;
        } catch (StoreException failure) {
            throw failure;
        } catch (RuntimeException failure) {
            throw StoreException.ofIllegalArgument("a script threw " + failure);
        } catch (StackOverflowError _) {
            throw StoreException.ofIllegalArgument("a script or its regular expression recurses too deeply");
        } finally {
            execution.finishDocument();
        }
    }

    private void addConstants(JsonNode value) {
        if (value.isContainerNode()) {
            constants.add(value);
            value.forEach(this::addConstants);
        } else if (value.isTextual()) {
            constants.add(value.textValue());
        }
    }
}
