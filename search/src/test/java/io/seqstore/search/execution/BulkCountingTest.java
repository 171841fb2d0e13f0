package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts that do not visit each document or term must equal those that do. */
class BulkCountingTest extends LocalSearchTestBase {
    /** An {@code exclude} that matches nothing makes the shard keep every term. */
    @ParameterizedTest
    @CsvSource({"1, 3000", "5, 3000", "70, 1300"})
    void prunedTermsGiveTheSameBucketsAndErrors(int segmentCount, int segmentSize) throws IOException {
        Random random = new Random(segmentCount);
        TestIndex shard = addShard();
        int documentCount = segmentCount * segmentSize;
        for (int id = 0; id < documentCount; id++) {
            int value = random.nextInt(1 + random.nextInt(8000));
            String name = (value % 3 == 0 ? "a-prefix-of-many-bytes-" : "n") + value;
            shard.index("id-" + id, "{\"id\":" + id + ",\"name\":\"" + name + "\"}");
            if ((id + 1) % segmentSize == 0) {
                shard.acquireView().close();
            }
        }
        for (String query : List.of("{'match_all':{}}", "{'range':{'id':{'gte':" + segmentSize / 3 + "}}}")) {
            for (String options : List.of(
                    "'size':1,'shard_size':1",
                    "'size':10",
                    "'size':900,'shard_size':900",
                    "'order':[{'_count':'desc'},{'_key':'desc'}]")) {
                String terms = "{'terms':{'field':'name.keyword'," + options;
                assertThat(runAggregation(query, terms + "}}"))
                        .isEqualTo(runAggregation(query, terms + ",'exclude':['absent']}}"));
            }
        }
    }

    @Test
    void countsPhrasesAndTermsOfTemplates() throws IOException {
        Random random = new Random(1);
        List<String> words = List.of("open", "close", "file", "socket", "failed", "for");
        List<String> templates = new ArrayList<>();
        for (int index = 0; index < 150; index++) {
            templates.add(String.join(
                    " ", random.ints(6, 0, words.size()).mapToObj(words::get).toList()));
        }
        TestIndex shard = addShard();
        List<String> messages = new ArrayList<>();
        for (int id = 0; id < 20_000; id++) {
            String message = templates.get(random.nextInt(templates.size())) + " " + random.nextInt(3000) + " end";
            shard.index("id-" + id, "{\"message\":\"" + message + "\"}");
            messages.add(message);
        }
        shard.acquireView().close();
        for (int id = 19_999; id >= 0; id -= 97) {
            shard.delete("id-" + id);
            messages.remove(id);
        }
        for (String first : words) {
            for (String phrase : List.of(first, first + " file", first + " failed for", first + " 7")) {
                long expected = messages.stream()
                        .filter(message -> message.contains(phrase + " "))
                        .count();
                assertThat(runAggregation(
                                        "{'match_phrase':{'message':'" + phrase + "'}}", "{'filter':{'match_all':{}}}")
                                .get("doc_count")
                                .asLong())
                        .as(phrase)
                        .isEqualTo(expected);
            }
        }
    }
}
