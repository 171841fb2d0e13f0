package io.seqstore.node.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A document in a pipeline. A number that no processor changes keeps its text. Not thread-safe. */
public final class IngestDocument {
    private static final int BYTES_PER_NODE = 16;
    private static final int BYTES_PER_MEMBER = 48;

    /** Bounds recursion. The limits of a stored document are checked on the output. */
    private static final int MAX_VALUE_DEPTH = 200;

    private static final int MAX_PIPELINE_CALL_COUNT = 100;

    private static final ObjectWriter WRITER =
            Json.MAPPER.writer().with(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8);

    private final ObjectNode source;
    private final ObjectNode metadata = Json.MAPPER.createObjectNode();
    private final Instant ingestTime;
    private final long maxAddedBytes;
    private final LongConsumer scratchReserver;
    private final long initialBytes;

    /** An upper bound of the growth: it counts each new value, and only {@link #measureAddedBytes} deducts the replaced ones. */
    private long addedBytes;

    private long measuredAddedBytes;

    /** The heap of copied and parsed values, which stays reserved beside the scratch memory of each processor. */
    private long addedTreeBytes;

    /** The heap of the containers before the first of those values, or -1. A measurement deducts the values that are gone. */
    private long initialTreeBytes = -1;

    /** The results of the running {@code foreach} processors, which are not yet in the document. */
    private final Deque<JsonNode> detachedValues = new ArrayDeque<>(0);

    private boolean isDropped;
    private Environment environment = Environment.EMPTY;
    private final Set<String> calledPipelines = new HashSet<>();
    private int pipelineCallCount;

    /**
     * @param maxAddedBytes bounds what processors add, because each copy of a field can double the document
     * @param scratchReserver receives the bytes that one processor needs while it runs. Its status 429 ends the pipeline.
     */
    public IngestDocument(
            ObjectNode source,
            String indexName,
            @Nullable String id,
            @Nullable String routing,
            Instant ingestTime,
            long maxAddedBytes,
            LongConsumer scratchReserver) {
        this.scratchReserver = scratchReserver;
        this.source = source;
        this.ingestTime = ingestTime;
        this.maxAddedBytes = maxAddedBytes;
        metadata.put("_index", indexName).put("_id", id);
        if (routing != null) {
            metadata.put("_routing", routing);
        }
        metadata.putObject("_ingest").put("timestamp", ingestTime.toString());
        initialBytes = measureBytes(source, 0, Long.MAX_VALUE) + measureBytes(metadata, 0, Long.MAX_VALUE);
    }

    /** Parses one JSON value. A duplicate key is an error unless allowed, because a tree would silently lose one value. */
    public static JsonNode parseJson(byte[] bytes, int offset, int length, boolean allowsDuplicateKeys) {
        // Jackson would take a NUL among the first bytes for a sign of UTF-16 or UTF-32.
        for (int position = offset; position < offset + Math.min(length, Integer.BYTES); position++) {
            if (bytes[position] == 0) {
                throw StoreException.ofIllegalArgument("invalid JSON: it contains a NUL character");
            }
        }
        try (JsonParser parser = Json.MAPPER.createParser(bytes, offset, length)) {
            parser.configure(JsonParser.Feature.STRICT_DUPLICATE_DETECTION, !allowsDuplicateKeys);
            JsonNode value = parser.nextToken() == null ? null : Json.readExactTree(parser);
            if (value == null || parser.nextToken() != null) {
                throw StoreException.ofIllegalArgument("expected exactly one JSON value");
            }
            return value;
        } catch (JsonProcessingException e) {
            throw StoreException.ofIllegalArgument("invalid JSON: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Keeps a supplementary character as four bytes, where Jackson's default is two escapes of six. */
    public static byte[] encodeJson(JsonNode value) throws JsonProcessingException {
        return WRITER.writeValueAsBytes(value);
    }

    /** Returns the text of a scalar, or the JSON of a container. */
    public static String toText(JsonNode value) {
        return value instanceof POJONode pojo && pojo.getPojo() instanceof RawValue number
                ? String.valueOf(number.rawValue())
                : value.isContainerNode() ? value.toString() : value.asText();
    }

    public static boolean isNumber(JsonNode value) {
        return value.isNumber() || value.isPojo();
    }

    /** Unlike {@link JsonNode#equals}, it ignores how a number is held. As in Java, an integer equals no decimal. */
    public static boolean isEqual(JsonNode left, JsonNode right) {
        return left.equals(
                (first, second) -> ((isNumber(first) && isNumber(second))
                                ? toNumber(first).equals(toNumber(second))
                                : first.equals(second))
                        ? 0
                        : 1,
                right);
    }

    /** Returns a {@code Long}, a {@code Double}, or a {@code BigDecimal} for an integer beyond 64 bits. */
    public static Number toNumber(JsonNode number) {
        if (number.isInt() || number.isLong()) {
            return number.longValue();
        }
        String text = toText(number);
        if (!text.chars().allMatch(character -> character == '-' || Character.isDigit(character))) {
            return Double.parseDouble(text);
        }
        BigDecimal integer = new BigDecimal(text);
        return integer.unscaledValue().bitLength() < Long.SIZE ? (Number) integer.longValue() : integer;
    }

    public ObjectNode getSource() {
        return source;
    }

    /** Returns {@code _index}, {@code _id}, {@code _routing} and {@code _ingest}. */
    public ObjectNode getMetadata() {
        return metadata;
    }

    public @Nullable String findMetadataText(String name) {
        return metadata.hasNonNull(name) ? toText(metadata.get(name)) : null;
    }

    public boolean isDropped() {
        return isDropped;
    }

    public long getAddedBytes() {
        return Math.min(addedBytes, maxAddedBytes);
    }

    public void setEnvironment(Environment newEnvironment) {
        environment = newEnvironment;
    }

    Environment getEnvironment() {
        return environment;
    }

    /** Runs a pipeline on behalf of another. */
    void callPipeline(String name, Pipeline pipeline) {
        if (++pipelineCallCount > MAX_PIPELINE_CALL_COUNT || !calledPipelines.add(name)) {
            throw StoreException.ofIllegalArgument("pipeline [" + name + "] calls itself, or follows "
                    + MAX_PIPELINE_CALL_COUNT + " other calls of pipelines");
        }
        try {
            pipeline.runCalled(name, this);
        } finally {
            calledPipelines.remove(name);
        }
    }

    Instant getIngestTime() {
        return ingestTime;
    }

    void markDropped() {
        isDropped = true;
    }

    /** Returns a missing node if the path has no value. */
    JsonNode findValue(FieldPath path) {
        return getChild(findParent(path), path.names().getLast());
    }

    JsonNode requireValue(FieldPath path) {
        JsonNode value = findValue(path);
        if (value.isMissingNode()) {
            throw StoreException.ofIllegalArgument("field [" + path.text() + "] is not present");
        }
        return value;
    }

    /** Creates missing parents. {@code value} must not be part of another tree. */
    void setValue(FieldPath path, JsonNode value) {
        addValueBytes(value);
        attachValue(path, value);
    }

    /** The target can lie below the field, so the field is removed first. It returns if the target cannot be set. */
    void moveValue(FieldPath path, FieldPath target) {
        JsonNode value = requireValue(path);
        JsonNode parent = findParent(path);
        removeValue(path);
        try {
            attachValue(target, value);
        } catch (StoreException e) {
            if (parent instanceof ArrayNode array) {
                array.insert(Integer.parseInt(path.names().getLast()), value);
            } else {
                attachValue(path, value);
            }
            throw e;
        }
    }

    /** As {@link #setValue}, for parts that were already in the document. */
    void attachValue(FieldPath path, JsonNode value) {
        JsonNode parent = path.isMetadata() ? metadata : source;
        for (String name : path.names().subList(0, path.names().size() - 1)) {
            parent = parent instanceof ObjectNode object && !object.has(name)
                    ? object.putObject(name)
                    : getChild(parent, name);
        }
        String name = path.names().getLast();
        if (parent instanceof ObjectNode object) {
            object.set(name, value);
        } else if (parent instanceof ArrayNode array && !getChild(array, name).isMissingNode()) {
            array.set(Integer.parseInt(name), value);
        } else {
            throw StoreException.ofIllegalArgument(
                    "cannot set field [" + path.text() + "]: one of its parents is not an object");
        }
    }

    /** Does nothing if the path has no value. */
    void removeValue(FieldPath path) {
        JsonNode parent = findParent(path);
        String name = path.names().getLast();
        if (parent instanceof ObjectNode object) {
            object.remove(name);
        } else if (parent instanceof ArrayNode array && !getChild(array, name).isMissingNode()) {
            array.remove(Integer.parseInt(name));
        }
    }

    public void reserveScratchMemory(long byteCount) {
        scratchReserver.accept(addedTreeBytes + byteCount);
    }

    /** Returns a copy of a value, after reserving its containers. It shares the scalars. */
    public JsonNode copyValue(JsonNode value) {
        reserveTreeBytes(measureContainerBytes(value));
        return value.deepCopy();
    }

    /** As {@link #parseJson}, for the text of a value, whose own reservation covers a dense tree. */
    JsonNode parseValue(byte[] text, boolean allowsDuplicateKeys) {
        reserveTreeBytes(
                Json.estimateTreeBytes(text, 0, text.length) - (long) Json.TREE_BYTES_PER_JSON_BYTE * text.length);
        return parseJson(text, 0, text.length, allowsDuplicateKeys);
    }

    private void reserveTreeBytes(long byteCount) {
        if (byteCount > 0) {
            initialTreeBytes = initialTreeBytes < 0 ? measureTreeBytes() : initialTreeBytes;
            reserveScratchMemory(byteCount);
            addedTreeBytes += byteCount;
        }
    }

    private long measureTreeBytes() {
        return measureContainerBytes(source)
                + measureContainerBytes(metadata)
                + detachedValues.stream()
                        .mapToLong(IngestDocument::measureContainerBytes)
                        .sum();
    }

    private static long measureContainerBytes(JsonNode value) {
        if (!value.isContainerNode()) {
            return 0;
        }
        long byteCount = Json.TREE_BYTES_PER_CONTAINER
                + (long) value.size() * (value.isObject() ? BYTES_PER_MEMBER : Long.BYTES);
        for (JsonNode child : value) {
            byteCount += measureContainerBytes(child);
        }
        return byteCount;
    }

    /** Throws once the processors have added too much. */
    public void addBytes(long byteCount) {
        addedBytes += byteCount;
        checkAddedBytes(0);
    }

    /** Precedes the creation of a value of at least {@code byteCount} bytes, and throws if it could not be added. */
    void checkAddedBytes(long byteCount) {
        if (addedBytes + byteCount > maxAddedBytes) {
            throw StoreException.ofIllegalArgument(
                    "the pipeline adds more than " + maxAddedBytes + " bytes to the document");
        }
    }

    void addValueBytes(JsonNode value) {
        addBytes(measureBytes(value, 0, maxAddedBytes - addedBytes));
    }

    /** Counts bytes that are already in the document, where they may have replaced others. Throws if it has grown too much. */
    public void addAttachedBytes(long byteCount) {
        addedBytes += byteCount;
        if (addedBytes > maxAddedBytes) {
            measureAddedBytes();
        }
    }

    /** Called between processors. A measurement follows the addition of a part of the limit, so its cost is amortized. */
    void deductReplacedBytes() {
        if (addedBytes - measuredAddedBytes > maxAddedBytes / 16) {
            measureAddedBytes();
        }
    }

    /** Throws if the document contains itself or has grown too much. A shared part counts at each of its positions. */
    public void measureAddedBytes() {
        long maxBytes = initialBytes + maxAddedBytes;
        long totalBytes = measureBytes(source, 0, maxBytes) + measureBytes(metadata, 0, maxBytes);
        for (JsonNode value : detachedValues) {
            totalBytes += measureBytes(value, 0, maxBytes);
        }
        addedBytes = Math.max(0, totalBytes - initialBytes);
        checkAddedBytes(0);
        measuredAddedBytes = addedBytes;
        if (addedTreeBytes > 0) {
            addedTreeBytes = Math.clamp(measureTreeBytes() - initialTreeBytes, 0, addedTreeBytes);
        }
    }

    /** Counts {@code value} as a part of the document while {@code action} runs. */
    void runWithDetachedValue(JsonNode value, Runnable action) {
        detachedValues.push(value);
        try {
            action.run();
        } finally {
            detachedValues.pop();
        }
    }

    /** Stops once the result exceeds {@code maxBytes}. */
    private static long measureBytes(JsonNode value, int depth, long maxBytes) {
        if (!value.isContainerNode()) {
            return (long) BYTES_PER_NODE + (value.isInt() ? 0 : toText(value).length());
        }
        if (depth > MAX_VALUE_DEPTH) {
            throw StoreException.ofIllegalArgument(
                    "a value contains itself, or is nested more than " + MAX_VALUE_DEPTH + " levels deep");
        }
        long byteCount = BYTES_PER_NODE;
        for (Map.Entry<String, JsonNode> member : value.properties()) {
            byteCount += member.getKey().length();
        }
        for (Iterator<JsonNode> children = value.elements(); byteCount <= maxBytes && children.hasNext(); ) {
            byteCount += measureBytes(children.next(), depth + 1, maxBytes - byteCount);
        }
        return byteCount;
    }

    private JsonNode findParent(FieldPath path) {
        JsonNode node = path.isMetadata() ? metadata : source;
        for (int depth = 0; depth < path.names().size() - 1; depth++) {
            node = getChild(node, path.names().get(depth));
        }
        return node;
    }

    private static JsonNode getChild(JsonNode parent, String name) {
        return parent.isArray() && name.matches("\\d{1,9}") ? parent.path(Integer.parseInt(name)) : parent.path(name);
    }
}
