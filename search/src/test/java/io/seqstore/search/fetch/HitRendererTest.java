package io.seqstore.search.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.search.execution.QueryPhase;
import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.execution.SearchState;
import io.seqstore.search.execution.TestSlices;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HitRendererTest {
    private static final IndexMetadata INDEX =
            new IndexMetadata(1, "logs", 0, IndexSettings.parse(Map.of()), List.of(new MappingVersion("{}", 1000)));
    private static final String HIGHLIGHT_ALL = "{'highlight':{'fields':{'*':{}}}}";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"{'match':{'text':'disk'}}", "{'query_string':{'query':'disk'}}"})
    void highlightsAFieldPastTheLimit(String query) throws IOException {
        assertThat(renderHit("{'text':'disk full'}", query, HIGHLIGHT_ALL)
                        .at("/highlight/text/0")
                        .asText())
                .isEqualTo("<em>disk</em> full");
    }

    @Test
    void highlightsASloppyPhraseWhoseTermAlsoOccursOutsideIt() throws IOException {
        assertThat(renderHit(
                                "{'text':'disk error on main data disk full'}",
                                "{'match_phrase':{'text':{'query':'error disk full','slop':3}}}",
                                "{'highlight':{'fields':{'text':{}}}}")
                        .at("/highlight/text/0")
                        .asText())
                .isEqualTo("disk <em>error</em> on main data <em>disk</em> <em>full</em>");
    }

    @Test
    void highlightsAMatchAtTheEndOfALongValue() throws IOException {
        assertThat(renderHit(
                                "{'text':'" + "a ".repeat(60_000) + "disk'}",
                                "{'match':{'text':'disk'}}",
                                "{'highlight':{'fields':{'text':{}}}}")
                        .at("/highlight/text/0")
                        .asText())
                .endsWith("<em>disk</em>");
    }

    @Test
    void highlightsFragmentsOfAValueWithVeryManyMatches() throws IOException {
        assertThat(renderHit(
                                "{'text':'" + "a ".repeat(100_000) + "'}",
                                "{'match':{'text':'a'}}",
                                "{'highlight':{'fields':{'text':{}}}}")
                        .at("/highlight/text"))
                .hasSize(5);
    }

    @Test
    void readsEveryValueOfARepeatedKey() throws IOException {
        JsonNode hit = renderHit(
                "{'text':'disk','text':'full'}",
                "{'match':{'text':'disk'}}",
                "{'fields':['text'],'highlight':{'fields':{'text':{}}}}");
        assertThat(hit.at("/fields/text")).hasToString("[\"disk\",\"full\"]");
        assertThat(hit.at("/highlight/text/0").asText()).isEqualTo("<em>disk</em>");
    }

    @Test
    void readsAFlattenedFieldByName() throws IOException {
        assertThat(renderHit("{'labels':{'app':'web'}}", "{'match_all':{}}", "{'fields':['labels']}")
                        .at("/fields/labels/0/app")
                        .asText())
                .isEqualTo("web");
    }

    @Test
    void chargesTheFragmentsThatItDiscards() {
        assertThatThrownBy(() -> renderHit(
                        "{'text':'" + "a ".repeat(40_000) + "'}",
                        "{'match':{'text':'a'}}",
                        "{'highlight':{'pre_tags':['" + "x".repeat(256)
                                + "'],'post_tags':['y'],'fields':{'text':{}}}}"))
                .hasMessageContaining("search.memory_limit");
    }

    @Test
    void highlightsAnUntypedPathByItsOwnAnalyzerInAQueryOnAllFields() throws IOException {
        JsonNode hit = renderHit(
                "{'spaced':'Abc abc'}", "{'query_string':{'query':'Abc'}}", "{'highlight':{'fields':{'*':{}}}}");

        assertThat(hit.path("highlight")).isEqualTo(parseJson("{'spaced':['<em>Abc</em> abc']}"));
    }

    private JsonNode renderHit(String source, String query, String options) throws IOException {
        String mapping = """
                {"properties": {"labels": {"type": "flattened"}},
                 "dynamic_templates": [{"spaced": {"match": "spaced", "mapping": {"type": "text", "analyzer": "whitespace"}}}]}""";
        try (TestIndex shard = new TestIndex(directory, mapping)) {
            shard.getHistory().setFieldLimit(0);
            shard.index("id", source.replace('\'', '"'));
            StoredDocument document = new StoredDocument(
                    new Operation(0, OperationType.INDEX, "id", null, 1, Operation.NO_SEQ_NO, new RequestId(0, 0), 0),
                    1,
                    shard.getSource(0).getBytes(UTF_8));
            try (SearchView view = shard.acquireView();
                    SearchTask task = new SearchTask(new SearchTask.Budget(10 << 20), Duration.ofMinutes(1));
                    QueryContext context = new QueryContext(view, INDEX, List::of, 0, task)) {
                SearchSource search = SearchSource.parse(parseJson("{'query':" + query + "}"), 0);
                QueryPhase phase =
                        new QueryPhase(search, new SearchState(new FieldTypes(), null, Integer.MAX_VALUE), task);
                new TestSlices(0).searchShard(phase, 0, view, INDEX, _ -> List.of(document));
                List<byte[]> hits = new ArrayList<>();
                new HitRenderer(
                                FetchOptions.parse(new JsonFields("search", parseJson(options))),
                                search.query(),
                                context)
                        .renderHits(phase.getResult().getHits(), _ -> List.of(document), (_, json) -> hits.add(json));
                return Json.MAPPER.readTree(hits.getFirst());
            }
        }
    }

    private static JsonNode parseJson(String text) throws IOException {
        return Json.MAPPER.readTree(text.replace('\'', '"'));
    }
}
