package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mapping such as that of ECS has more fields than a query may have clauses, and few of them have values. */
class WideMappingTest extends LocalSearchTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'query_string':{'query':'disk AND web'}} | 2
            {'query_string':{'query':'web AND NOT full'}} | 1
            {'query_string':{'query':'disk AND #'}} | 0
            {'multi_match':{'query':'#','zero_terms_query':'all'}} | 3
            """)
    void fieldWithoutValuesTakesNoClauseButStillReadsTheText(String query, int expectedCount) throws IOException {
        Mapping mapping = Mapping.parse(IntStream.range(0, 5000)
                .mapToObj(number -> "\"f%d\":{\"type\":\"%s\"}".formatted(number, number % 2 == 0 ? "keyword" : "text"))
                .collect(Collectors.joining(",", "{\"properties\":{", "}}")));
        for (String source : new String[] {"{'f1':'disk full web'}", "{'f3':'disk ok','f2':'web'}", "{'f2':'other'}"}) {
            TestIndex shard = addShard();
            shard.getHistory().addMapping(mapping);
            shard.index("id", source.replace('\'', '"'));
        }

        assertThat(runSearch("{'query':" + query + "}").getTotalHits()).isEqualTo(expectedCount);
    }
}
