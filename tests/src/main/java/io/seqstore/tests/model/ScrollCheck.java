package io.seqstore.tests.model;

import io.seqstore.tests.history.LiveDocument;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A scroll whose pages must show the documents as they were when it was opened, whatever is written meanwhile. */
final class ScrollCheck {
    private static final int PAGE_SIZE = 100;
    private static final String KEEP_ALIVE = "10s";

    private final Recorder recorder;
    private List<LiveDocument> remainingHits = List.of();
    private @Nullable String scrollId;

    ScrollCheck(Recorder recorder) {
        this.recorder = recorder;
    }

    boolean isOpen() {
        return scrollId != null;
    }

    /** {@code searchPath} ends with a query string. */
    boolean openScroll(JsonClient client, String searchPath, ModelQuery query, List<LiveDocument> documents) {
        ModelSearch search = new ModelSearch(query, "@timestamp", true, PAGE_SIZE, ModelSearch.AGGREGATIONS.getFirst());
        remainingHits = search.findSortedMatches(documents);
        return checkPage(
                client,
                recorder.sendRequest(client, "POST", searchPath + "&scroll=" + KEEP_ALIVE, search.formatBody()));
    }

    boolean readNextPage(JsonClient client) {
        Exchange page = recorder.sendRequest(
                client,
                "POST",
                "/_search/scroll",
                Map.of("scroll", KEEP_ALIVE, "scroll_id", Objects.requireNonNull(scrollId)));
        // After a lost response the position is unknown. Status 404 means that the scroll has expired or lost a node.
        scrollId = null;
        return page.status() != 404 && checkPage(client, page);
    }

    private boolean checkPage(JsonClient client, Exchange page) {
        List<LiveDocument> expected = remainingHits.stream().limit(PAGE_SIZE).toList();
        if (!recorder.checkResponse(
                page, "scroll pages", body -> Differences.compareLists(expected, ModelSearch.parseHits(body)))) {
            return false;
        }
        remainingHits = remainingHits.subList(expected.size(), remainingHits.size());
        String nextScrollId = page.body().required("_scroll_id").asText();
        if (expected.isEmpty()) {
            recorder.sendRequest(client, "DELETE", "/_search/scroll", Map.of("scroll_id", nextScrollId));
        } else {
            scrollId = nextScrollId;
        }
        return true;
    }
}
