package io.seqstore.search.query.field;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UntypedPathsQueryTest {
    /** The check of the cancellation is also that of the timeout. */
    @Test
    void stopsAmongPathsWithoutMatchesWhenCancelled(@TempDir Path directory) throws IOException {
        IndexMetadata metadata =
                new IndexMetadata(1, "logs", 0, IndexSettings.parse(Map.of()), List.of(new MappingVersion("{}", 0)));
        try (TestIndex shard = new TestIndex(directory, "{}");
                SearchTask task = new SearchTask(new SearchTask.Budget(1 << 20), Duration.ofMinutes(1))) {
            shard.getHistory().setFieldLimit(0);
            shard.index("id", "{\"first\":\"disk\",\"second\":\"web\"}");
            try (SearchView view = shard.acquireView();
                    QueryContext context = new QueryContext(view, metadata, List::of, 0, task)) {
                UntypedPathsQuery query = new UntypedPathsQuery(context, 0, variants -> {
                    if (variants.isProbe()) {
                        return variants.fields().getLast().newTermQuery(new BytesRef("disk"));
                    }
                    if (variants.name().equals("first.keyword")) {
                        task.cancel();
                    }
                    return null;
                });

                assertThatThrownBy(() -> query.createWeight(view.getSearcher(), ScoreMode.COMPLETE, 1))
                        .hasMessageContaining("the search was cancelled");
            }
        }
    }
}
