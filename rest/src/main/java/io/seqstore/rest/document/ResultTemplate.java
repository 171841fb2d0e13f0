package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.common.Json;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.node.write.BulkResults;
import io.seqstore.rest.http.FilterPath;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of a successful write result, as constant fragments around the values that differ between items. The template is
 * serialized from a filtered tree, so every form of {@code filter_path} is rendered at full speed.
 *
 * @param fragments one more than {@code slots}; none if the filter removes the whole result
 */
record ResultTemplate(byte[][] fragments, Slot[] slots) {
    private static final long MAX_CACHED_BYTES = 2 << 20;
    private static final LoadingCache<Key, ResultTemplate> CACHE = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_BYTES)
            .<Key, ResultTemplate>weigher((key, template) -> 1024 + key.filterPath.length())
            .build(ResultTemplate::compileTemplate);

    /** A value that differs between items. Its placeholder is its ordinal, a control character that JSON never contains. */
    enum Slot {
        ID,
        VERSION,
        SEQ_NO,
        PRIMARY_TERM;

        private RawValue createPlaceholder(String quote) {
            return new RawValue(quote + (char) ordinal() + quote);
        }
    }

    /** @param bulkAction null for the response to a single write */
    record Key(
            @Nullable WriteAction bulkAction,
            String indexName,
            WriteOutcome outcome,
            WriteResults.CopyCounts copyCounts,
            boolean isRefreshForced,
            String filterPath) {}

    static ResultTemplate getTemplate(Key key) {
        return CACHE.get(key);
    }

    static int getStatus(WriteOutcome outcome) {
        return outcome == WriteOutcome.CREATED ? 201 : outcome == WriteOutcome.NOT_FOUND ? 404 : 200;
    }

    /** Returns the filtered element of {@code items} for {@code result}, or an empty string. */
    static String renderBulkItem(WriteAction action, ObjectNode result, FilterPath itemFilter) {
        JsonNode item = Json.MAPPER.createObjectNode().set(action.name().toLowerCase(Locale.ROOT), result);
        return Objects.toString(itemFilter.filterValue(item), "");
    }

    private static ResultTemplate compileTemplate(Key key) {
        ObjectNode result = Json.MAPPER
                .createObjectNode()
                .put("_index", key.indexName)
                .putRawValue("_id", Slot.ID.createPlaceholder("\""))
                .putRawValue("_version", Slot.VERSION.createPlaceholder(""))
                .put("result", key.outcome.name().toLowerCase(Locale.ROOT));
        if (key.isRefreshForced) {
            result.put("forced_refresh", true);
        }
        boolean isStored = key.outcome != WriteOutcome.NOOP;
        result.putObject("_shards")
                .put("total", isStored ? key.copyCounts.totalCount() : 0)
                .put("successful", isStored ? key.copyCounts.inSyncCount() : 0)
                .put("failed", 0);
        result.putRawValue("_seq_no", Slot.SEQ_NO.createPlaceholder(""))
                .putRawValue("_primary_term", Slot.PRIMARY_TERM.createPlaceholder(""));
        FilterPath filter = FilterPath.parse(key.filterPath);
        String json = key.bulkAction == null
                ? Objects.toString(filter.filterValue(result), "{}")
                : renderBulkItem(
                        key.bulkAction, result.put("status", getStatus(key.outcome)), filter.enterField("items"));
        Slot[] allSlots = Slot.values();
        return new ResultTemplate(
                Arrays.stream(json.split("[\\x00-\\x1F]"))
                        .filter(fragment -> !fragment.isEmpty())
                        .map(fragment -> fragment.getBytes(UTF_8))
                        .toArray(byte[][]::new),
                json.chars()
                        .filter(character -> character < allSlots.length)
                        .mapToObj(ordinal -> allSlots[ordinal])
                        .toArray(Slot[]::new));
    }

    boolean isEmpty() {
        return fragments.length == 0;
    }

    /** @param explicitId null if the id was generated */
    void appendResult(JsonOutput output, BulkResults results, int itemIndex, @Nullable String explicitId) {
        for (int i = 0; i < slots.length; i++) {
            output.appendRaw(fragments[i]);
            switch (slots[i]) {
                case ID -> {
                    if (explicitId == null) {
                        output.appendGeneratedId(results.getRequestId(itemIndex), results.getResultIndex(itemIndex));
                    } else {
                        output.appendEscaped(explicitId);
                    }
                }
                case VERSION -> output.appendNumber(results.getVersion(itemIndex));
                case SEQ_NO -> output.appendNumber(results.getSeqNo(itemIndex));
                case PRIMARY_TERM -> output.appendNumber(results.getTerm(itemIndex));
            }
        }
        output.appendRaw(fragments[slots.length]);
    }
}
