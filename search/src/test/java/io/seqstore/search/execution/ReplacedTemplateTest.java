package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An untyped value is queried by the dynamic templates that indexed it. */
class ReplacedTemplateTest extends LocalSearchTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'analyzer':'whitespace'                    | 'analyzer':'english'                      | Running     | Running       | 2
            'analyzer':'english'                       | 'analyzer':'standard'                     | failed runs | runs          | 2
            'analyzer':'english'                       | 'analyzer':'standard'                     | failed runs | running       | 1
            'analyzer':'whitespace'                    | 'analyzer':'english'                      | run         | running       | 1
            'analyzer':'english'                       | 'analyzer':'standard'                     | the disk    | the AND disk  | 2
            'analyzer':'english'                       | 'type':'keyword'                          | the disk    | the AND disk  | 1
            'analyzer':'english'                       | 'analyzer':'standard'                     | failed runs | NOT runs      | 0
            'type':'keyword'                           | 'type':'keyword','normalizer':'lowercase' | Web         | Web           | 2
            'type':'keyword','normalizer':'lowercase'  | 'type':'keyword'                          | Web         | We*           | 2
            'type':'scaled_float','scaling_factor':100 | 'type':'scaled_float','scaling_factor':1  | 1.23        | 1.23          | 2
            """)
    void findsTheValuesOfEachTemplate(
            String firstDefinition, String secondDefinition, String value, String operand, int expectedCount)
            throws IOException {
        TestIndex shard = addUntypedShard();
        for (String definition : new String[] {firstDefinition, secondDefinition}) {
            replaceTemplate(shard, definition);
            shard.index(definition, "{\"value\":\"" + value + "\"}");
        }

        for (String fields : new String[] {"*", "value", "val*"}) {
            assertThat(countHits("{'query_string':{'query':'" + operand + "','fields':['" + fields + "']}}"))
                    .as(fields)
                    .isEqualTo(expectedCount);
        }
    }

    @Test
    void findsAMultiFieldOfARemovedTemplate() throws IOException {
        TestIndex shard = addUntypedShard();
        replaceTemplate(shard, "'fields':{'stem':{'type':'text','analyzer':'english'}}");
        shard.index("id", "{\"value\":\"runs\"}");
        shard.getHistory().addMapping(Mapping.EMPTY);

        assertThat(countHits("{'multi_match':{'query':'running'}}")).isOne();
        assertThat(countHits("{'match':{'value.stem':'running'}}")).isOne();
        assertThat(countHits("{'exists':{'field':'*.stem'}}")).isOne();
    }

    @Test
    void readsADateByTheDetectedFormatsOfItsMappingVersion() throws IOException {
        TestIndex shard = addUntypedShard();
        shard.getHistory().addMapping(Mapping.parse("{\"dynamic_date_formats\":[\"dd-MM-yyyy\",\"dd.MM.yyyy\"]}"));
        shard.index("id", "{\"value\":\"08.01.2027\"}");
        shard.getHistory().addMapping(Mapping.EMPTY);

        assertThat(countHits("{'match':{'value':'08.01.2027'}}")).isOne();
    }

    @Test
    void countsTheClausesOfEachTemplateSeparately() throws IOException {
        TestIndex shard = addShard(IntStream.range(0, 500)
                .mapToObj(number -> "'k" + number + "':'word'")
                .collect(Collectors.joining(",", "{", "}")));
        shard.getHistory().setFieldLimit(500);
        for (int gap = 0; gap < 5; gap++) {
            replaceTemplate(shard, "'position_increment_gap':" + gap);
            shard.index("gap-" + gap, "{\"value\":\"word\"}");
        }

        SearchTask task = new SearchTask(new SearchTask.Budget(10 * BUDGET_BYTES), Duration.ofMinutes(1));
        assertThat(runSearch("{'query':{'multi_match':{'query':'word'}}}", task).getHits())
                .hasSize(6);
    }

    private int countHits(String query) throws IOException {
        return runSearch("{'query':" + query + "}").getHits().size();
    }

    private TestIndex addUntypedShard() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().setFieldLimit(0);
        return shard;
    }

    private static void replaceTemplate(TestIndex shard, String definition) {
        String mapping = "{'dynamic_templates':[{'value':{'match':'value','mapping':{" + definition + "}}}]}";
        shard.getHistory().addMapping(Mapping.parse(mapping.replace('\'', '"')));
    }
}
