package io.seqstore.node.ingest.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.node.ingest.CpuBudget;
import io.seqstore.node.ingest.IngestDocument;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One run of a script, with its limits. As in Painless, a map or list is stored by reference, so until the run ends the document can have
 * shared and circular parts. Not thread-safe.
 */
final class Execution {
    private static final Duration CPU_LIMIT = Duration.ofSeconds(1);
    private static final int STEPS_PER_CLOCK_CHECK = 256;
    private static final int MAX_DEPTH = 200;
    private static final int BYTES_PER_NODE = 64;
    private static final long MAX_ALLOCATED_BYTES = 64 << 20;
    private static final long RESERVATION_STEP_BYTES = 256 << 10;

    private static final Set<String> METADATA_NAMES = Set.of("_index", "_id", "_routing");

    /** Starts the member name of a map key that is not a string. It is no valid Unicode. */
    private static final String SCALAR_KEY_PREFIX = "\uDFFF\uD800";

    /** A script cannot catch it. */
    static final class LimitException extends StoreException {
        LimitException(String reason) {
            super(400, "script_exception", reason);
        }
    }

    final IngestDocument document;

    /** The local variables of the running function. */
    @Nullable
    Object[] variables;

    @Nullable
    Object returnValue;

    /** By identity. */
    private final Set<Object> constants;

    /** The maps and lists that the script has created or changed. The latter have a shallow copy of their original content. */
    private final IdentityHashMap<JsonNode, JsonNode> originalContents = new IdentityHashMap<>(4);

    /** By member name, the map keys that are not strings. */
    private final Map<String, JsonNode> scalarKeys = new HashMap<>();

    private final boolean isReadOnly;
    private @Nullable CpuBudget budget;
    private long stepCount;
    private long nextCheckStep = STEPS_PER_CLOCK_CHECK;
    private long allocatedBytes;
    private long reservedBytes;
    private int callDepth;
    private boolean hasStoredContainer;
    private long storedBytes;

    Execution(IngestDocument document, int variableCount, Set<Object> constants, boolean isReadOnly) {
        this.document = document;
        this.constants = constants;
        this.isReadOnly = isReadOnly;
        variables = new Object[variableCount];
    }

    /** A step is an iteration, a call, or work on about 64 characters. Short runs never read the clock. */
    void countSteps(long count) {
        stepCount += count;
        if (stepCount >= nextCheckStep) {
            nextCheckStep = stepCount + STEPS_PER_CLOCK_CHECK;
            if (budget == null) {
                budget = new CpuBudget(CPU_LIMIT);
            } else if (budget.isExhausted()) {
                throw new LimitException("a script was interrupted after " + CPU_LIMIT.toMillis() + " ms of CPU time");
            }
        }
    }

    void enterCall() {
        countSteps(1);
        if (callDepth == MAX_DEPTH) {
            throw new LimitException("a script nests more than " + MAX_DEPTH + " calls");
        }
        callDepth++;
    }

    void leaveCall() {
        callDepth--;
    }

    /** Precedes the creation of strings or nodes. Garbage counts too, since the script may still hold it. */
    void recordAllocation(long characterCount, long nodeCount) {
        countSteps(characterCount / 64 + nodeCount);
        allocatedBytes += 2 * characterCount + BYTES_PER_NODE * nodeCount;
        if (allocatedBytes > MAX_ALLOCATED_BYTES) {
            throw new LimitException("a script allocates more than " + MAX_ALLOCATED_BYTES + " bytes");
        }
        if (allocatedBytes > reservedBytes + RESERVATION_STEP_BYTES) {
            reservedBytes = allocatedBytes;
            document.reserveScratchMemory(reservedBytes + RESERVATION_STEP_BYTES);
        }
    }

    /** Precedes an operation that recurses over {@code value}, and returns the approximate length of its text. */
    long measureValue(JsonNode value) {
        return measureValue(value, 0);
    }

    private long measureValue(JsonNode value, int depth) {
        countSteps(1);
        if (depth > MAX_DEPTH) {
            throw new LimitException("a value contains itself, or is nested more than " + MAX_DEPTH + " levels deep");
        }
        long length = 8L + (value.isTextual() ? value.textValue().length() : 0);
        for (var member : value.properties()) {
            length += member.getKey().length();
        }
        for (JsonNode child : value) {
            length += measureValue(child, depth + 1);
        }
        return length;
    }

    ArrayNode createList() {
        return registerCreated(Values.NODES.arrayNode());
    }

    ObjectNode createMap() {
        return registerCreated(Values.NODES.objectNode());
    }

    private <T extends JsonNode> T registerCreated(T container) {
        recordAllocation(0, 1);
        originalContents.put(container, NullNode.instance);
        return container;
    }

    /** Precedes each change of {@code container}, and returns it if the script may change it. */
    <T extends JsonNode> T requireMutable(T container) {
        if (!originalContents.containsKey(container)) {
            if (isReadOnly || constants.contains(container)) {
                throw StoreException.ofIllegalArgument(
                        "a condition must not change the document, nor a script its [params]");
            }
            JsonNode copy = container.isArray() ? Values.NODES.arrayNode() : Values.NODES.objectNode();
            replaceContent(copy, container);
            originalContents.put(container, copy);
        }
        return container;
    }

    private static void replaceContent(JsonNode container, JsonNode content) {
        if (container instanceof ArrayNode array) {
            array.removeAll().addAll((ArrayNode) content);
        } else {
            ((ObjectNode) container).removeAll().setAll((ObjectNode) content);
        }
    }

    /**
     * Returns the map that holds {@code key} of {@code map}. Only a string of the script or its {@code params} names metadata, so that a
     * key from a log line cannot change the index or id of its document.
     */
    @SuppressWarnings("ReferenceEquality")
    ObjectNode selectMap(ObjectNode map, @Nullable Object key) {
        return map == document.getSource()
                        && key instanceof String name
                        && METADATA_NAMES.contains(name)
                        && constants.contains(key)
                ? document.getMetadata()
                : map;
    }

    String toMemberName(@Nullable Object key) {
        if (key instanceof String name) {
            return name;
        }
        JsonNode scalar = Values.toNode(this, key);
        if (scalar.isContainerNode()) {
            throw Values.createTypeError(key, "a string, number or boolean as a key");
        }
        String name = SCALAR_KEY_PREFIX + scalar;
        if (scalarKeys.put(name, scalar) == null) {
            recordAllocation(name.length(), 2);
        }
        return name;
    }

    @Nullable
    Object toKey(String memberName) {
        JsonNode scalar = scalarKeys.get(memberName);
        return scalar == null ? memberName : Values.fromNode(scalar);
    }

    /** Converts a value that is about to be stored in a map or list, under a key of {@code keyLength} characters. */
    JsonNode toStoredNode(@Nullable Object value, int keyLength) {
        JsonNode node = Values.toNode(this, value);
        recordAllocation(0, 1);
        // Each reference to a string can become a copy in the output.
        storedBytes += BYTES_PER_NODE
                + keyLength
                + (node.isTextual() ? node.textValue().length() : 0);
        hasStoredContainer |= node.isContainerNode();
        return node;
    }

    JsonNode toStoredNode(@Nullable Object value) {
        return toStoredNode(value, 0);
    }

    /** Makes the document a tree again. If it cannot be stored, this undoes every change of the script and throws. */
    void finishDocument() {
        if (isReadOnly) {
            return;
        }
        try {
            if (hasStoredContainer) {
                document.measureAddedBytes();
            } else {
                document.addAttachedBytes(storedBytes);
            }
            if (!scalarKeys.isEmpty()) {
                rejectScalarKeys(document.getSource());
            }
        } catch (StoreException failure) {
            originalContents.forEach((container, content) -> {
                if (content.isContainerNode()) {
                    replaceContent(container, content);
                }
            });
            throw failure;
        }
        if (hasStoredContainer) {
            Set<JsonNode> visited = Collections.newSetFromMap(new IdentityHashMap<>());
            copyIfShared(document.getSource(), visited);
            copyIfShared(document.getMetadata(), visited);
        }
    }

    private void rejectScalarKeys(JsonNode value) {
        if (value.propertyStream().anyMatch(member -> scalarKeys.containsKey(member.getKey()))) {
            throw StoreException.ofIllegalArgument("a script stores a map with a key that is not a string");
        }
        value.forEach(this::rejectScalarKeys);
    }

    private JsonNode copyIfShared(JsonNode value, Set<JsonNode> visited) {
        if (value.isContainerNode() && (constants.contains(value) || !visited.add(value))) {
            return document.copyValue(value);
        }
        value.properties().forEach(member -> member.setValue(copyIfShared(member.getValue(), visited)));
        if (value instanceof ArrayNode array) {
            for (int index = 0; index < array.size(); index++) {
                array.set(index, copyIfShared(array.get(index), visited));
            }
        }
        return value;
    }
}
