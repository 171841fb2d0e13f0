package io.seqstore.rest.document;

import io.seqstore.common.ShardId;
import io.seqstore.rest.http.CompressedBody;
import io.seqstore.rest.http.RequestBody;
import io.seqstore.rest.http.RestResponse;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Writes a bulk that is too large to hold at once, one slice after the other. The results of finished slices are kept only as
 * compressed JSON. One thread uses it at a time. See journal/352-bulks-of-tiny-items.md.
 */
final class SlicedBulk {
    private final BulkParser parser;
    private final RequestWriter writer;
    private final Executor workers;
    private final CompressedBody renderedItems;
    private final WriteResponse.Summary summary;
    private final Set<ShardId> writtenShardIds = new HashSet<>();

    SlicedBulk(
            BulkParser parser,
            RequestWriter writer,
            WriteResponse.Summary summary,
            RequestBody body,
            Executor workers) {
        this.summary = summary;
        this.parser = parser;
        this.writer = writer;
        this.workers = workers;
        renderedItems = new CompressedBody(body);
    }

    /** Writes {@code slice} and all later ones. */
    CompletableFuture<RestResponse> writeSlices(WriteItems slice, long startNanos) {
        return writer.writeItems(slice)
                .thenComposeAsync(
                        response -> {
                            summary.addResults(response);
                            writtenShardIds.addAll(response.results().getShardIds());
                            JsonOutput output = new JsonOutput(4096);
                            response.appendItems(output, summary);
                            output.copyTo(renderedItems);
                            if (parser.hasNextSlice()) {
                                return writeSlices(parser.parseNextSlice(), startNanos);
                            }
                            return writer.refreshShards(() -> writtenShardIds, response.filterPath())
                                    .thenApply(filterPath -> renderResponse(filterPath, startNanos));
                        },
                        workers);
    }

    private RestResponse renderResponse(String filterPath, long startNanos) {
        JsonOutput opening = new JsonOutput(64);
        summary.appendOpening(opening, filterPath, startNanos);
        new JsonOutput(2).appendRaw(summary.getClosing(filterPath)).copyTo(renderedItems);
        return opening.toResponse(200, true).withRemainder(renderedItems);
    }
}
