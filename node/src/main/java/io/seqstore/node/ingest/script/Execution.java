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
import java.util.IdentityHashMap;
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

    private final Set<JsonNode> constantContainers;
    private final boolean isReadOnly;
    private @Nullable CpuBudget budget;
    private long stepCount;
    private long nextCheckStep = STEPS_PER_CLOCK_CHECK;
    private long allocatedBytes;
    private long reservedBytes;
    private int callDepth;
    private boolean hasStoredContainer;
    private @Nullable StoreException copyFailure;

    Execution(IngestDocument document, int variableCount, Set<JsonNode> constantContainers, boolean isReadOnly) {
        this.document = document;
        this.constantContainers = constantContainers;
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

    /** Returns {@code container} if the script may change it. */
    <T extends JsonNode> T requireMutable(T container) {
        if (isReadOnly || constantContainers.contains(container)) {
            throw StoreException.ofIllegalArgument("a condition must not change a value, nor a script its [params]");
        }
        return container;
    }

    /** Converts a value that is about to be stored in a map or list. */
    JsonNode toStoredNode(@Nullable Object value) {
        JsonNode node = Values.toNode(value);
        recordAllocation(0, 1);
        if (!isReadOnly && node.isTextual()) {
            // Each reference to a string can become a copy in the output.
            document.addBytes(node.textValue().length());
        }
        hasStoredContainer |= node.isContainerNode();
        return node;
    }

    /** Makes the document a tree again. A part that cannot be copied becomes null. */
    void finishDocument() {
        if (hasStoredContainer) {
            Set<JsonNode> visited = Collections.newSetFromMap(new IdentityHashMap<>());
            visited.add(document.getSource());
            copySharedChildren(document.getSource(), visited, 0);
            copySharedChildren(document.getMetadata(), visited, 0);
        }
        if (copyFailure != null) {
            throw copyFailure;
        }
    }

    private void copySharedChildren(JsonNode parent, Set<JsonNode> visited, int depth) {
        if (parent instanceof ObjectNode object) {
            object.properties().forEach(member -> member.setValue(copyIfShared(member.getValue(), visited, depth)));
        } else if (parent instanceof ArrayNode array) {
            for (int index = 0; index < array.size(); index++) {
                array.set(index, copyIfShared(array.get(index), visited, depth));
            }
        }
    }

    private JsonNode copyIfShared(JsonNode value, Set<JsonNode> visited, int depth) {
        if (!value.isContainerNode()) {
            return value;
        }
        if (depth < MAX_DEPTH && !constantContainers.contains(value) && visited.add(value)) {
            copySharedChildren(value, visited, depth + 1);
            return value;
        }
        try {
            document.addValueBytes(value);
            return value.deepCopy();
        } catch (StoreException failure) {
            copyFailure = failure;
            return NullNode.instance;
        }
    }
}
