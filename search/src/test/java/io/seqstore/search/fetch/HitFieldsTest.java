package io.seqstore.search.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HitFieldsTest {
    private static final String MAPPING = """
            {"properties":{"spans":{"type":"nested","properties":{"events":{"type":"nested"}}}}}""";
    private static final String SOURCE = """
            {"id":1,"spans":[{"id":2,"events":[{"code":3},{"code":[4,5]}]},{"peer":{"port":6}},{"id":7}]}""";
    private static final IndexMetadata INDEX =
            new IndexMetadata(1, "logs", 0, IndexSettings.parse(Map.of()), List.of(new MappingVersion(MAPPING, 1000)));

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ["id","spans.id"]     | {"id":[1],"spans":[{"id":[2]},{"id":[7]}]}
            ["spans.peer.port"]   | {"spans":[{"peer.port":[6]}]}
            ["spans.events.code"] | {"spans":[{"events":[{"code":[3]},{"code":[4,5]}]}]}
            ["spans.*"]           | {"spans":[{"id":[2],"events":[{"code":[3]},{"code":[4,5]}]},{"peer.port":[6]},{"id":[7]}]}
            ["spans.absent"]      | {}
            """)
    void groupsFieldsByNestedObject(String patterns, String expectedJson) throws IOException {
        assertThat(readFields(MAPPING, SOURCE, patterns, 1000)).isEqualTo(expectedJson);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ["*"]            | {"id":[1],"labels.a":["2","x"],"late.b":[3,"y"],"late.b.keyword":["y"]}
            ["labels.*"]     | {"labels.a":["2","x"]}
            ["late.b","la*"] | {"late.b":[3,"y"],"labels.a":["2","x"],"late.b.keyword":["y"]}
            """)
    void readsFlattenedKeysAndFieldsPastTheLimit(String patterns, String expectedJson) throws IOException {
        String mapping = "{\"properties\":{\"labels\":{\"type\":\"flattened\"}}}";
        String source = """
                {"id":1,"labels":{"a":[2,"x"]},"late":[{"b":3},{"b":"y"}]}""";

        assertThat(readFields(mapping, source, patterns, 1)).isEqualTo(expectedJson);
    }

    @Test
    void omitsANumberThatTheDateFormatOfATemplateIgnored() throws IOException {
        String mapping = """
                {"dynamic_templates":[{"days":{"match":"a","mapping":{"type":"date","format":"yyyy-MM-dd"}}}]}""";
        assertThat(readFields(mapping, "{\"a\":[\"2027-01-08\",1799366400000,\"2027/01/09\"]}", "[\"a\"]", 1))
                .isEqualTo("{\"a\":[\"2027-01-08\",\"2027-01-09\"]}");
    }

    @Test
    void omitsAnIgnoredInteger() throws IOException {
        assertThat(readFields(
                        "{\"properties\":{\"a\":{\"type\":\"integer\"}}}", "{\"a\":[1,3000000000]}", "[\"a\"]", 1))
                .isEqualTo("{\"a\":[1]}");
    }

    private String readFields(String mapping, String source, String patterns, int fieldLimit) throws IOException {
        FetchOptions options =
                FetchOptions.parse(new JsonFields("search", Json.MAPPER.readTree("{\"fields\":" + patterns + "}")));
        try (TestIndex shard = new TestIndex(directory, mapping)) {
            shard.getHistory().setFieldLimit(fieldLimit);
            shard.index("a", source);
            try (SearchView view = shard.acquireView();
                    SearchTask task = new SearchTask(new SearchTask.Budget(10 << 20), Duration.ofMinutes(1));
                    QueryContext context = new QueryContext(view, INDEX, List::of, 0, task)) {
                return new HitFields(options, context)
                        .readFields(0, Json.MAPPER.readTree(source))
                        .toString();
            }
        }
    }
}
