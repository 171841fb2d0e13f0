package io.seqstore.rest.document;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.column.LineSplitter;
import io.seqstore.rest.http.RequestBody;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits and validates a bulk body in one pass. A malformed action line fails the request, because the lines after it
 * cannot be interpreted. Every other problem fails only its item. A body whose items need too much memory is returned in
 * slices, of which the caller holds one at a time.
 */
final class BulkParser {
    /** An item's share of the bookkeeping and of the response. */
    static final int MEMORY_BYTES_PER_ITEM = 400;

    /** An error quotes its input twice, in a response buffer that grows by doubling. */
    private static final int MEMORY_BYTES_PER_QUOTED_BYTE = 8;

    /** No valid value of a parameter is longer, and the error of each item would quote it. */
    private static final int MAX_DEFAULT_LENGTH = 1024;

    private static final int MAX_ACTION_LINE_BYTES = 64 * 1024;
    /** An id is held as a string, in its shard request and in the response. */
    private static final int MEMORY_BYTES_PER_ID_CHARACTER = 4;

    private static final int RESERVATION_STEP_BYTES = 100_000;
    private static final long MAX_SLICE_BYTES = 64 << 20;

    /** Each missing target costs a controller transaction, and those of one slice run together. */
    static final int MAX_SLICE_TARGET_COUNT = 1000;

    private static final Map<String, WriteAction> ACTIONS = Map.of(
            "index",
            WriteAction.INDEX,
            "create",
            WriteAction.CREATE,
            "update",
            WriteAction.UPDATE,
            "delete",
            WriteAction.DELETE);
    /** An update is atomic on its primary, so it never needs {@code retry_on_conflict}. */
    private static final Set<String> OTHER_FIELD_NAMES =
            Set.of("_index", "_id", "_type", "op_type", "retry_on_conflict");

    private final RequestBody body;
    private final Function<String, @Nullable String> parameters;
    private final byte[] bytes;
    private final int end;
    private final int maxDocumentBytes;
    private final long memoryBytesPerItem;
    private final long maxSliceBytes;
    private ActionLineCache recentLines;
    private WriteItems items;
    private int position;
    private int earlierItemCount;
    private long sliceBytes;
    private long reservedBytes;
    private boolean hasAttemptCount;

    /** @param parameters the request's parameters, which are the defaults of its items */
    BulkParser(RequestBody body, Function<String, @Nullable String> parameters, int maxDocumentBytes) {
        this.body = body;
        this.parameters = parameters;
        bytes = body.getArray();
        position = body.getOffset();
        end = position + body.getLength();
        recentLines = new ActionLineCache(bytes, end);
        items = new WriteItems(bytes, maxDocumentBytes);
        this.maxDocumentBytes = maxDocumentBytes;
        // The largest body takes half of the limit.
        maxSliceBytes = Math.min(MAX_SLICE_BYTES, body.getMemoryLimitBytes() / 4);
        long defaultsLength = 0;
        for (String name : List.of("index", "routing", "pipeline", "require_alias", "require_data_stream")) {
            int length = requireNonNullElse(parameters.apply(name), "").length();
            if (length > MAX_DEFAULT_LENGTH) {
                throw StoreException.ofIllegalArgument(
                        "[" + name + "] has " + length + " characters, more than the limit of " + MAX_DEFAULT_LENGTH);
            }
            defaultsLength += length;
        }
        memoryBytesPerItem = MEMORY_BYTES_PER_ITEM + MEMORY_BYTES_PER_QUOTED_BYTE * defaultsLength;
    }

    /** Validates every action line, reserves the memory of the largest slice, and returns the first. */
    WriteItems parseFirstSlice() {
        fillSlice();
        if (items.getItemCount() == 0) {
            throw WriteHeader.createValidationError("the bulk request has no items");
        }
        if (!hasNextSlice()) {
            return items;
        }
        while (hasNextSlice()) {
            parseNextSlice();
        }
        position = body.getOffset();
        return parseNextSlice();
    }

    /** Returns whether an action line has the member {@code attempts}. */
    boolean hasAttemptCount() {
        return hasAttemptCount;
    }

    boolean hasNextSlice() {
        return position < end;
    }

    /** Does not fail after {@link #parseFirstSlice}. The last slice can be empty. */
    WriteItems parseNextSlice() {
        earlierItemCount += items.getItemCount();
        recentLines = new ActionLineCache(bytes, end);
        items = new WriteItems(bytes, maxDocumentBytes);
        sliceBytes = 0;
        fillSlice();
        return items;
    }

    private void fillSlice() {
        LineSplitter splitter = new LineSplitter(bytes, position, end);
        while (position < end
                && sliceBytes <= maxSliceBytes
                && items.getTargets().size() < MAX_SLICE_TARGET_COUNT) {
            if (bytes[position] == '\n') {
                position++;
            } else {
                parseItem(splitter);
            }
        }
        items.setSplitSources(splitter.build());
    }

    private void addSliceBytes(long byteCount) {
        sliceBytes += byteCount;
        if (sliceBytes - reservedBytes >= RESERVATION_STEP_BYTES) {
            body.reserveMemory(sliceBytes - reservedBytes);
            reservedBytes = sliceBytes;
        }
    }

    private void parseItem(LineSplitter splitter) {
        WriteHeader header = recentLines.matchLine(position);
        if (header != null) {
            position = recentLines.getMatchEnd();
        } else {
            header = parseActionLine();
            if (header == null) {
                return;
            }
        }
        if (header.action() == WriteAction.DELETE) {
            items.addItem(header, 0, 0);
        } else {
            parseSource(header, splitter);
        }
        String id = header.item().id();
        addSliceBytes(memoryBytesPerItem + (id == null ? 0 : (long) MEMORY_BYTES_PER_ID_CHARACTER * id.length()));
    }

    private void parseSource(WriteHeader header, LineSplitter splitter) {
        int start = splitter.skipByteOrderMark(Math.min(position, end));
        try {
            int lineEnd = splitter.validateDocument(start);
            items.addItem(header, start, lineEnd - start - (bytes[lineEnd - 1] == '\r' ? 1 : 0));
            position = lineEnd + 1;
        } catch (StoreException invalid) {
            items.addFailure(header, invalid);
            position = body.findLineEnd(start) + 1;
        }
    }

    /** Returns null for a blank line. */
    private @Nullable WriteHeader parseActionLine() {
        int start = position;
        position = body.findLineEnd(start) + 1;
        if (position - start > MAX_ACTION_LINE_BYTES) {
            throw createMalformedLineError("it exceeds " + MAX_ACTION_LINE_BYTES + " bytes");
        }
        try (JsonParser parser = Json.MAPPER.createParser(bytes, start, position - 1 - start)) {
            JsonToken first =
                    parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION).nextToken();
            if (first == null) {
                return null;
            }
            if (first == JsonToken.START_ARRAY) {
                throw createMalformedLineError("found a JSON array; send one object per line");
            }
            String actionName = first == JsonToken.START_OBJECT ? parser.nextFieldName() : null;
            WriteAction action = actionName == null ? null : ACTIONS.get(actionName);
            if (action == null || parser.nextToken() != JsonToken.START_OBJECT) {
                throw createMalformedLineError(
                        "expected an object under [create], [delete], [index] or [update], found key [" + actionName
                                + "]; a document must be on the line directly after its action");
            }
            Map<String, String> fields = new HashMap<>();
            int idOffset = readFields(parser, fields);
            skipOtherMembers(parser, actionName);
            if (parser.nextToken() != null) {
                throw createMalformedLineError("expected a line feed after action [" + actionName + "]");
            }
            WriteHeader header = createHeader(action, fields);
            if (header.failure() != null) {
                addSliceBytes((long) MEMORY_BYTES_PER_QUOTED_BYTE * (position - start));
            } else if (position < end) {
                recentLines.addLine(header, start, idOffset < 0 ? -1 : start + idOffset + 1, position);
            }
            return header;
        } catch (IOException failure) {
            throw createMalformedLineError(
                    failure instanceof JsonProcessingException invalid
                            ? invalid.getOriginalMessage()
                            : failure.toString());
        }
    }

    /** winston-elasticsearch adds a retry count after the action. A second action, or a misplaced field of the first, is an error. */
    private void skipOtherMembers(JsonParser parser, @Nullable String actionName) throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            if (ACTIONS.containsKey(name) || name.startsWith("_") || isActionField(name)) {
                throw createMalformedLineError(
                        "expected the end of the line after action [" + actionName + "], found key [" + name + "]");
            }
            hasAttemptCount |= name.equals("attempts");
            parser.nextToken();
            parser.skipChildren();
        }
    }

    private static boolean isActionField(String name) {
        return OTHER_FIELD_NAMES.contains(name) || WriteHeader.OPTION_NAMES.contains(name);
    }

    /**
     * Reads an action's fields, omitting nulls and empty objects. No structured value is supported, so its key is stored
     * with a suffix that makes it unknown.
     *
     * @return the offset in the line of the opening quote of {@code _id}, or -1
     */
    private static int readFields(JsonParser parser, Map<String, String> fields) throws IOException {
        int idOffset = -1;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken value = parser.nextToken();
            long valueOffset = parser.currentTokenLocation().getByteOffset();
            if (value.isStructStart()) {
                if (parser.skipChildren().currentTokenLocation().getByteOffset() != valueOffset + 1
                        || !name.equals("dynamic_templates")) {
                    fields.put(name + ": " + value.asString() + "...", "");
                }
            } else if (value != JsonToken.VALUE_NULL) {
                fields.put(name.equals("_routing") ? "routing" : name, parser.getText());
                if (value == JsonToken.VALUE_STRING && name.equals("_id")) {
                    idOffset = (int) valueOffset;
                }
            }
        }
        return idOffset;
    }

    private WriteHeader createHeader(WriteAction action, Map<String, String> fields) {
        String indexName = fields.getOrDefault("_index", requireNonNullElse(parameters.apply("index"), ""));
        for (String name : fields.keySet()) {
            if (!isActionField(name)) {
                StoreException failure =
                        StoreException.ofIllegalArgument("bulk action parameter [" + name + "] is not supported");
                return WriteItems.createFailedHeader(action, indexName, fields.get("_id"), failure);
            }
        }
        String operationType = fields.get("op_type");
        WriteAction selectedAction = operationType == null ? action : ACTIONS.get(operationType);
        if (selectedAction == null
                || (selectedAction != action
                        && (action != WriteAction.INDEX || selectedAction != WriteAction.CREATE))) {
            StoreException failure =
                    StoreException.ofIllegalArgument("[op_type] [" + operationType + "] contradicts the action");
            return WriteItems.createFailedHeader(action, indexName, fields.get("_id"), failure);
        }
        return items.createHeader(
                selectedAction,
                indexName,
                fields.get("_id"),
                name -> fields.containsKey(name) ? fields.get(name) : parameters.apply(name));
    }

    private StoreException createMalformedLineError(String problem) {
        return StoreException.ofIllegalArgument(
                "malformed action line of bulk item " + (earlierItemCount + items.getItemCount() + 1) + ": " + problem);
    }
}
