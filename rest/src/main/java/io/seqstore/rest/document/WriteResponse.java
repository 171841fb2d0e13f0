package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.rest.http.CompressedBody;
import io.seqstore.rest.http.FilterPath;
import io.seqstore.rest.http.RequestBody;
import io.seqstore.rest.http.RestResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Renders the results of one write request, with its {@code filter_path} applied.
 *
 * @param pipelineDuration of the whole request so far, or null if no item had a pipeline
 */
record WriteResponse(
        WriteItems items,
        BulkResults results,
        String filterPath,
        boolean isRefreshForced,
        @Nullable Duration pipelineDuration) {
    private static final int EXPECTED_RESULT_BYTES = 190;

    /** Failures cost their sender almost nothing, so their response must not keep much memory while it is unread. */
    private static final int MAX_UNCOMPRESSED_FAILURE_BYTES = 512 << 10;

    private static final int ACTION_COUNT = WriteAction.values().length;
    private static final int OUTCOME_COUNT = WriteOutcome.values().length;

    private record RecentTemplate(long indexId, WriteResults.CopyCounts copyCounts, ResultTemplate template) {}

    private record RecentFailure(WriteHeader header, StoreException failure, String json) {
        boolean matchesItem(WriteHeader otherHeader, StoreException other) {
            return header.equals(otherHeader)
                    && failure.getStatus() == other.getStatus()
                    && failure.getType().equals(other.getType())
                    && failure.getReason().equals(other.getReason());
        }
    }

    RestResponse renderSingleResult() {
        if (results.hasFailures()) {
            if (results.getFailure(0).getStatus() == BulkWrite.DROPPED_STATUS) {
                return RestResponse.ofJson(renderDrop(items.getHeader(0)));
            }
            throw results.getFailure(0);
        }
        JsonOutput output = new JsonOutput(2 * EXPECTED_RESULT_BYTES);
        ResultTemplate.getTemplate(createKey(0, null))
                .appendResult(output, results, 0, items.getHeader(0).item().id());
        return output.toResponse(ResultTemplate.getStatus(results.getOutcome(0)), true);
    }

    /** What a bulk response says about all its items. */
    static final class Summary {
        private boolean hasFailure;
        private boolean hasSuccess;
        private boolean hasRenderedItem;
        private @Nullable StoreException retryableFailure;
        private @Nullable Duration pipelineDuration;
        private final ClientType clientType;

        Summary(ClientType clientType) {
            this.clientType = clientType;
        }

        void addResults(WriteResponse response) {
            BulkResults results = response.results;
            pipelineDuration = response.pipelineDuration;
            hasFailure = hasFailure
                    || (results.hasFailures()
                            && IntStream.range(0, results.getItemCount())
                                    .anyMatch(i -> results.getOutcome(i) == WriteOutcome.FAILED
                                            && results.getFailure(i).getStatus() != BulkWrite.DROPPED_STATUS));
            boolean needsEveryFailure = hasFailure && clientType == ClientType.SYSLOG_NG;
            for (int i = 0; i < results.getItemCount() && (!hasSuccess || needsEveryFailure); i++) {
                if (results.getOutcome(i) != WriteOutcome.FAILED) {
                    hasSuccess = true;
                    continue;
                }
                // A 503 wins over a 429, because a 429 promises that nothing was applied.
                StoreException failure = results.getFailure(i);
                if (failure.getStatus() >= 500
                        || (failure.getStatus() == 429
                                && (retryableFailure == null || RejectionPolicy.isDeferral(retryableFailure)))) {
                    retryableFailure = failure;
                }
            }
        }

        /**
         * Appends what precedes {@code items}. Shippers search the response for substrings, so it has no whitespace and {@code errors}
         * comes last. Several discard failed items but retry a failed request, so this throws if no item succeeded and one can be retried.
         */
        void appendOpening(JsonOutput output, String filterPath, long startNanos) {
            if (!hasSuccess
                    && retryableFailure != null
                    && !(clientType == ClientType.JAVASCRIPT_BULK_HELPER && retryableFailure.getStatus() == 429)) {
                throw retryableFailure;
            }
            if (retryableFailure != null && clientType == ClientType.SYSLOG_NG) {
                // It would take status 200 for the success of every item.
                throw StoreException.ofUnavailableShard(
                        "only a part of the bulk is stored: " + retryableFailure.getReason());
            }
            FilterPath filter = FilterPath.parse(filterPath);
            output.appendRaw("{");
            if (filter.enterField("took").includesValue()) {
                output.appendRaw("\"took\":")
                        .appendNumber(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            }
            if (filter.enterField("errors").includesValue()) {
                output.appendRaw((filter.enterField("took").includesValue() ? "," : "") + "\"errors\":" + hasFailure);
            }
        }

        /** {@code ingest_took} comes last, because a later slice can be the first that has a pipeline. */
        String getClosing(String filterPath) {
            String closing = hasRenderedItem ? "]" : "";
            FilterPath filter = FilterPath.parse(filterPath);
            if (pipelineDuration == null || !filter.enterField("ingest_took").includesValue()) {
                return closing + "}";
            }
            return closing + (hasRenderedItem || hasOpeningField(filter) ? "," : "") + "\"ingest_took\":"
                    + pipelineDuration.toMillis() + "}";
        }
    }

    private static boolean hasOpeningField(FilterPath filter) {
        return filter.enterField("took").includesValue()
                || filter.enterField("errors").includesValue();
    }

    /** Renders a bulk that has only these items. */
    RestResponse renderBulkResults(Summary summary, RequestBody requestBody, long startNanos) {
        summary.addResults(this);
        int itemBytes = filterPath.isEmpty()
                ? EXPECTED_RESULT_BYTES
                        + items.getHeader(0).target().getIndexName().length()
                : 32;
        JsonOutput output = new JsonOutput(64 + Math.min(items.getItemCount(), 1 << 16) * Math.min(itemBytes, 256));
        summary.appendOpening(output, filterPath, startNanos);
        appendItems(output, summary);
        RestResponse response = output.appendRaw(summary.getClosing(filterPath)).toResponse(200, true);
        if (!summary.hasFailure || response.length() <= MAX_UNCOMPRESSED_FAILURE_BYTES) {
            return response;
        }
        CompressedBody remainder = new CompressedBody(requestBody);
        output.copyTo(remainder);
        return new JsonOutput(0).toResponse(200, true).withRemainder(remainder);
    }

    /** Appends the items that the filter keeps. The first of the whole response opens the array. */
    void appendItems(JsonOutput output, Summary summary) {
        FilterPath filter = FilterPath.parse(filterPath);
        FilterPath itemFilter = filter.enterField("items").withCache();
        byte[] comma = {','};
        byte[] separator = summary.hasRenderedItem
                ? comma
                : ((hasOpeningField(filter) ? "," : "") + "\"items\":[").getBytes(UTF_8);
        RecentTemplate[] recentTemplates = new RecentTemplate[ACTION_COUNT * OUTCOME_COUNT];
        RecentFailure recentFailure = null;
        for (int i = 0; i < items.getItemCount(); i++) {
            WriteHeader header = items.getHeader(i);
            if (results.getOutcome(i) == WriteOutcome.FAILED) {
                StoreException failure = results.getFailure(i);
                if (recentFailure == null || !recentFailure.matchesItem(header, failure)) {
                    recentFailure = new RecentFailure(header, failure, renderFailure(header, failure, itemFilter));
                }
                if (!recentFailure.json.isEmpty()) {
                    output.appendRaw(separator).appendRaw(recentFailure.json);
                    separator = comma;
                }
                continue;
            }
            ResultTemplate template = selectTemplate(i, header, recentTemplates);
            if (!template.isEmpty()) {
                template.appendResult(
                        output.appendRaw(separator), results, i, header.item().id());
                separator = comma;
            }
        }
        summary.hasRenderedItem = separator.length == comma.length;
    }

    /** {@code recentTemplates} has one entry per action and outcome, so that a mixed bulk rarely uses the shared cache. */
    private ResultTemplate selectTemplate(int itemIndex, WriteHeader header, RecentTemplate[] recentTemplates) {
        int slot = header.action().ordinal() * OUTCOME_COUNT
                + results.getOutcome(itemIndex).ordinal();
        long indexId = header.target().getIndex().indexId();
        WriteResults.CopyCounts copyCounts = results.getCopyCounts(itemIndex);
        RecentTemplate recent = recentTemplates[slot];
        if (recent == null || recent.indexId != indexId || !recent.copyCounts.equals(copyCounts)) {
            recent = new RecentTemplate(
                    indexId, copyCounts, ResultTemplate.getTemplate(createKey(itemIndex, header.action())));
            recentTemplates[slot] = recent;
        }
        return recent.template;
    }

    private ResultTemplate.Key createKey(int itemIndex, @Nullable WriteAction bulkAction) {
        IndexMetadata index = items.getHeader(itemIndex).target().getIndex();
        return new ResultTemplate.Key(
                bulkAction,
                index.name(),
                results.getOutcome(itemIndex),
                results.getCopyCounts(itemIndex),
                isRefreshForced,
                filterPath);
    }

    private static ObjectNode renderDrop(WriteHeader header) {
        ObjectNode result = Json.MAPPER
                .createObjectNode()
                .put("_index", header.target().getIndexName())
                .put("_id", Objects.requireNonNullElse(header.item().id(), "auto-generated"))
                .put("_version", -3)
                .put("result", "noop");
        result.putObject("_shards").put("total", 0).put("successful", 0).put("failed", 0);
        return result;
    }

    private static String renderFailure(WriteHeader header, StoreException failure, FilterPath itemFilter) {
        if (failure.getStatus() == BulkWrite.DROPPED_STATUS) {
            return ResultTemplate.renderBulkItem(
                    header.action(), renderDrop(header).put("status", 200), itemFilter);
        }
        ObjectNode result = Json.MAPPER
                .createObjectNode()
                .put("_index", header.target().getIndexName())
                .put("_id", header.item().id())
                .put("status", failure.getStatus());
        result.putObject("error").put("type", failure.getType()).put("reason", failure.getReason());
        return ResultTemplate.renderBulkItem(header.action(), result, itemFilter);
    }
}
