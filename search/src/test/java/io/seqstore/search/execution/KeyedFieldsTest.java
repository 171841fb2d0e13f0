package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.query.sort.Hit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that have no field of their own: flattened keys, paths past the field limit, and those that cannot be coerced. */
class KeyedFieldsTest extends LocalSearchTestBase {
    private static final List<String> DOCUMENTS = List.of(
            "{'text':'Disk is full','number':12,'ratio':0.5,'ok':true,'day':'2027-01-08','object':{'a':1}}",
            "{'text':['the disk','is full'],'number':-3,'day':'2026-01-08T10:00:00Z'}",
            "{'text':'','number':[100,7],'textual':'disk','ok':false}");

    /** Each query must count the same with and without types. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'match':{'text':'DISK'}} | 2
            {'match_phrase':{'text':'disk is full'}} | 1
            {'term':{'text.keyword':'the disk'}} | 1
            {'terms':{'text.keyword':['','is full','other']}} | 2
            {'prefix':{'text':'dis'}} | 2
            {'wildcard':{'text.keyword':'*full'}} | 2
            {'range':{'text.keyword':{'gt':'is full'}}} | 1
            {'range':{'text.keyword':{'lt':'a'}}} | 2
            {'term':{'number':7}} | 1
            {'terms':{'number':[-3,12]}} | 2
            {'range':{'number':{'lt':10}}} | 2
            {'range':{'ratio':{'gt':0.25}}} | 1
            {'term':{'ok':false}} | 1
            {'range':{'day':{'gte':'2026-06-01'}}} | 1
            {'exists':{'field':'text'}} | 3
            {'exists':{'field':'ratio'}} | 1
            {'exists':{'field':'object'}} | 1
            {'exists':{'field':'*a*'}} | 3
            {'exists':{'field':'tex'}} | 0
            {'query_string':{'query':'disk'}} | 3
            {'query_string':{'query':'100'}} | 1
            {'multi_match':{'query':'disk','fields':['textu*']}} | 1
            {'multi_match':{'query':'the disk','fields':['text.*']}} | 1
            """)
    void findsFieldsPastTheLimit(String query, long expectedCount) throws IOException {
        addShard(DOCUMENTS.toArray(String[]::new));
        assertThat(countHits(query)).isEqualTo(expectedCount);

        addShard(DOCUMENTS.toArray(String[]::new)).getHistory().setFieldLimit(0);
        assertThat(countHits(query)).isEqualTo(2 * expectedCount);
    }

    @Test
    void refusesToSortOrAggregatePastTheLimit() throws IOException {
        addShard(DOCUMENTS.toArray(String[]::new)).getHistory().setFieldLimit(0);

        for (String body : List.of("{'sort':'number'}", "{'aggs':{'a':{'terms':{'field':'text.keyword'}}}}")) {
            assertThatThrownBy(() -> runSearch(body)).hasMessageContaining("index.mapping.total_fields.limit");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'term':{'labels.a':'x'}} | 2
            {'term':{'labels.ab':'x'}} | 0
            {'term':{'labels.b.c':'1'}} | 1
            {'term':{'labels':'y'}} | 2
            {'range':{'labels.a':{'gt':'x'}}} | 1
            {'regexp':{'labels.a':'.*'}} | 2
            {'exists':{'field':'labels.ab'}} | 1
            {'exists':{'field':'labels.b'}} | 1
            {'exists':{'field':'labels.null'}} | 0
            {'query_string':{'query':'labels.\\\\*:1'}} | 1
            {'query_string':{'query':'1'}} | 1
            """)
    void findsFlattenedKeys(String query, long expectedCount) throws IOException {
        addFlattenedShard();

        assertThat(countHits(query)).isEqualTo(expectedCount);
    }

    @Test
    void sortsAndAggregatesOneFlattenedKey() throws IOException {
        addFlattenedShard();

        assertThat(countBuckets("null", "{'terms':{'field':'labels.a','missing':'none'}}"))
                .isEqualTo(Map.of("x", 2L, "z", 1L, "none", 1L));
        assertThat(runSearch("{'sort':{'labels.a':'desc'},'search_after':['y'],'size':1}")
                        .getHits())
                .extracting(hit -> hit.sortValues()[0].bytes().utf8ToString())
                .containsExactly("x");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'match':{'number':'unknown'}} | 1
            {'term':{'number':2}} | 1
            {'term':{'number':2.5}} | 1
            {'range':{'number':{'gte':0}}} | 2
            {'term':{'day.keyword':'unknown'}} | 1
            {'range':{'day':{'gte':'2027-01-01'}}} | 1
            {'exists':{'field':'number'}} | 3
            """)
    void findsAValueThatCannotBeCoercedUnderItsOwnType(String query, long expectedCount) throws IOException {
        addShard("{'number':2,'day':'2027-01-08'}", "{'number':'2.5'}", "{'number':'unknown','day':'unknown'}");

        assertThat(countHits(query)).isEqualTo(expectedCount);
    }

    @Test
    void excludesANegativeNumberBesideALongString() throws IOException {
        addShard("{'code':1}", "{'code':['-7','" + "word ".repeat(60) + "']}")
                .getHistory()
                .setFieldLimit(0);

        addShard("{'code':1}", "{'code':[-100000000000000000000,-100000000000000000000]}");
        assertThat(countHits("{'terms':{'code':[7,100000000000000000000]}}")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'query':'[500 TO 599]'", "'query':'>500 AND <600'", "'query':'word','fields':['*^2']"})
    void queriesAllFieldsOfAWideIndex(String members) throws IOException {
        String strings = IntStream.range(0, 8000)
                .mapToObj(number -> "'k" + number + "':'word'")
                .collect(Collectors.joining(","));
        addShard("{'first':1}", "{'code':503," + strings + "}").getHistory().setFieldLimit(1);

        assertThat(countHits("{'query_string':{" + members + "}}")).isOne();
    }

    @Test
    void disregardsTheKindsOfDeletedValues() throws IOException {
        TestIndex shard = addShard("{'code':1}", "{'code':'-7'}", "{'code':'100'}");
        shard.getHistory().setFieldLimit(0);
        assertThat(countHits("{'match':{'code':7}}")).isZero();

        shard.index("id-0", "{}");
        assertThat(countHits("{'match':{'code':7}}")).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            *               | 'query':'<nil>' | 1
            message         | 'query':'<nil>' | 1
            message,error.* | 'query':'<nil>' | 1
            message,error.* | 'query':'>3' | 0
            *               | 'query':'<nil>','fields':['message'] | 1
            *               | 'query':'<nil>','fields':['mess*','other'] | 1
            *               | 'query':'<nil>','default_field':'*' | 1
            *               | 'query':'<nil','default_field':'message' | 2
            *               | 'query':'message:<nil','fields':['other'] | 2
            """)
    void readsAWordInAngleBracketsAsText(String defaultFields, String members, long expectedCount) throws IOException {
        indexMetadata = createIndexMetadata(Map.of("index.query.default_field", defaultFields));
        addShard("{'message':'error is <nil>'}", "{'message':'all good'}");
        assertThat(countHits("{'query_string':{" + members + "}}")).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void emptyOperandMatchesNoValueOfAnotherType(int fieldLimit) throws IOException {
        addShard("{'flag':false,'size':0,'ratio':0.0,'day':'1970-01-01'}")
                .getHistory()
                .setFieldLimit(fieldLimit);
        assertThat(countHits("{'multi_match':{'query':''}}")).isZero();
        for (String field : List.of("flag", "size", "ratio", "day")) {
            assertThat(countHits("{'match':{'" + field + "':{'query':'','lenient':true}}}"))
                    .as(field)
                    .isZero();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'match':{'status':'404 500'}} | 2
            {'match':{'status':'[404, 500]'}} | 2
            `{'match':{'status':'404|500;timeout'}}` | 3
            {'query_string':{'query':'status:(404 timeout)','default_field':'ok'}} | 2
            {'match':{'status':{'query':'404 timeout','operator':'and'}}} | 0
            {'match':{'status':{'query':'404 500','minimum_should_match':2}}} | 0
            {'match':{'status':{'query':'404 500','lenient':true}}} | 0
            {'match_phrase':{'status':'404 500'}} | 0
            {'match':{'day':'2027-01-08 2027-01-09'}} | 2
            {'match':{'day':'2027-01-08 noon'}} | 0
            {'match':{'ok':'TRUE'}} | 1
            {'term':{'ok':{'value':'TRUE','case_insensitive':true}}} | 1
            """)
    void matchesEachWordThatFitsTheType(String query, long expectedCount) throws IOException {
        addShard("{'status':404,'day':'2027-01-08','ok':true}", "{'status':200}");
        addShard("{'status':500,'day':'2027-01-09','ok':false}", "{'status':'timeout','day':'never','ok':'maybe'}");
        assertThat(countHits(query)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type':'date','format':'yyyyMMdd' | 20270108 | 2027-01-08 | 1970-01-01
            'type':'date','format':'epoch_second' | 1799366400 | 2027-01-08 | 1970-01-21
            'type':'date','format':'dd-MM-yyyy' | 08-01-2027 | 2027-01-08 | 09-01-2027
            'type':'scaled_float','scaling_factor':10 | 1.23 | 1.2 | 1.3
            'type':'keyword','normalizer':'lowercase' | Web-31 | web-3* | web-4*
            'type':'keyword','normalizer':'lowercase' | Web-31 | WEB-31 | web
            'type':'keyword','null_value':'nil' | Web-31 | nil | web
            """)
    void allFieldsApplyTheTemplateOfAnUntypedPath(
            String definition, String value, String matchingQuery, String otherQuery) throws IOException {
        TestIndex shard = addShard();
        shard.getHistory()
                .addMapping(
                        Mapping.parse(("{'dynamic_templates':[{'all':{'match':'*','mapping':{" + definition + "}}}]}")
                                .replace('\'', '"')));
        shard.getHistory().setFieldLimit(0);
        shard.index("id", "{\"v\":[\"" + value + "\",null]}");

        for (String query : List.of(value, matchingQuery, otherQuery)) {
            assertThat(countHits("{'query_string':{'query':'" + query + "'}}"))
                    .as(query)
                    .isEqualTo(query.equals(otherQuery) ? 0 : 1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'analyzer':'whitespace'                                       | Abc          | abc          | 0
            'analyzer':'whitespace'                                       | Abc a-b      | Abc          | 1
            'analyzer':'whitespace'                                       | Abc a-b      | b            | 0
            'analyzer':'whitespace'                                       | Abc          | Ab*          | 1
            'analyzer':'english'                                          | failed runs  | running      | 1
            'analyzer':'english'                                          | failed runs  | \\"fail run\\" | 1
            'analyzer':'english'                                          | failed runs  | \\"run fail\\" | 0
            'analyzer':'standard','search_analyzer':'whitespace'          | Abc          | Abc          | 0
            'fields':{'stem':{'type':'text','analyzer':'english'}}        | runs         | running      | 1
            'type':'keyword','fields':{'lower':{'type':'keyword','normalizer':'lowercase'}} | Abc | ABC | 1
            'type':'date','format':'d-M-yyyy'                             | 8-1-2027     | 08-01-2027   | 1
            'type':'date','format':'d-M-yyyy'                             | 8-1-2027     | 09-01-2027   | 0
            'type':'date_nanos','format':'d-M-yyyy'                       | 2027-01-08   | 08-01-2027   | 1
            'type':'date','format':'d-MMMM-yyyy','locale':'de'            | 8-Mai-2027   | 08-Mai-2027  | 1
            'fields':{'day':{'type':'date','format':'d.M.yyyy'}}          | 8.1.2027     | 08.01.2027   | 1
            """)
    void allFieldsReadTheOperandByTheTemplateOfAnUntypedPath(
            String definition, String value, String operand, int expectedCount) throws IOException {
        TestIndex shard = addShard();
        String type = definition.startsWith("'type'") ? "" : "'type':'text',";
        shard.getHistory()
                .addMapping(Mapping.parse(
                        ("{'dynamic_templates':[{'all':{'match':'*','mapping':{" + type + definition + "}}}]}")
                                .replace('\'', '"')));
        shard.getHistory().setFieldLimit(0);
        shard.index("id", "{\"v\":\"" + value + "\"}");

        assertThat(countHits("{'query_string':{'query':'" + operand + "'}}")).isEqualTo(expectedCount);
    }

    @Test
    void indexesAnUntypedTextWithTheKeywordAnalyzer() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse("""
                {"dynamic_templates": [{"all": {"match": "*", "mapping": {"type": "text", "analyzer": "keyword"}}}]}"""));
        shard.getHistory().setFieldLimit(0);
        shard.index("id", "{\"v\":[\"\",\"-7\",\"" + "x".repeat(70_000) + "\",\"Disk full\"]}");

        assertThat(countHits("{'match':{'v':'Disk full'}}")).isOne();
        assertThat(countHits("{'match':{'v':'Disk'}}")).isZero();
        assertThat(countHits("{'multi_match':{'query':'Disk full'}}")).isOne();
        assertThat(countHits("{'multi_match':{'query':'Disk'}}")).isZero();
    }

    @Test
    void appliesThePositionGapOfAnUntypedPath() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse("""
                {"dynamic_templates": [{"all": {"match": "*", "mapping": {"position_increment_gap": 0}}}]}"""));
        shard.getHistory().setFieldLimit(1);
        shard.index("id", """
                {"typed": ["one two", "three"], "untyped": ["one two", "three"]}""");
        assertThat(countHits("{'match_phrase':{'typed':'two three'}}")).isOne();
        assertThat(countHits("{'match_phrase':{'untyped':'one two'}}")).isOne();
        assertThat(countHits("{'match_phrase':{'untyped':'two three'}}")).isOne();
    }

    @Test
    void allFieldsDropAStopWordThatEveryUntypedPathDrops() throws IOException {
        addUntypedShard("'analyzer':'english'", "{'v':'the disk is full'}");

        assertThat(countHits("{'query_string':{'query':'full AND disks'}}")).isOne();
        assertThat(countHits("{'query_string':{'query':'the AND disks'}}")).isOne();
    }

    /** A typed field of any shard keeps a clause in all shards, so an untyped path does too. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void allFieldsRequireATermThatAPathOfAnyShardKeeps(int shardCount) throws IOException {
        TestIndex shard = addUntypedShard("'analyzer':'stop'", "{'v':'the disk is full'}");
        String query = "{'query_string':{'query':'disk AND 500'}}";
        assertThat(countHits(query)).isOne();

        (shardCount == 1 ? shard : addUntypedShard("'analyzer':'stop'", "{}")).index("standard", "{\"other\":\"web\"}");

        assertThat(countHits(query)).isZero();
    }

    @Test
    void allFieldsReadAStringByTheKindsOfItsPathInOtherShards() throws IOException {
        addUntypedShard("", "{'code':'-7'}");
        assertThat(countHits("{'query_string':{'query':'7'}}")).isOne();

        addUntypedShard("", "{'code':1}");
        nodeCount = 2;

        assertThat(countHits("{'query_string':{'query':'7'}}")).isZero();
    }

    @Test
    void allFieldsKeepAStopWordBesideThePreviousRelease() throws IOException {
        addUntypedShard("'analyzer':'english'", "{'v':'the disk is full'}");
        hasPreviousRelease = true;

        assertThat(countHits("{'query_string':{'query':'the AND disks'}}")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangeReportsPathsWithoutMatchesOnlyToThePreviousRelease(boolean isMixed) throws IOException {
        addUntypedShard("", "{'code':1}");
        hasPreviousRelease = isMixed;

        QueryResult result = runSearch("{'query':{'query_string':{'query':'>500'}}}");

        assertThat(result.getFieldTypes().findFormat("_untyped#logs#code") != null)
                .isEqualTo(isMixed);
    }

    @Test
    void allFieldsScoreByTheBestUntypedPath() throws IOException {
        addShard("{'a':'disk','b':'full'}", "{'c':'disk full'}").getHistory().setFieldLimit(0);

        assertThat(runSearch("{'query':{'multi_match':{'query':'disk full'}}}").getHits())
                .extracting(Hit::document)
                .containsExactly(1, 0);
    }

    @Test
    void allFieldsWithoutLeniencyRefuseAPatternThatCanMatchAnUntypedNumber() throws IOException {
        addUntypedShard("", "{'code':503}");

        assertThatThrownBy(() -> countHits("{'query_string':{'query':'5*','lenient':false}}"))
                .hasMessageContaining("[code]");
    }

    @Test
    void indexesTheMultiFieldsAndCopiesOfAnIgnoredUntypedValue() throws IOException {
        addUntypedShard(
                "'type':'keyword','ignore_above':5,'copy_to':'copy','fields':{'stem':{'type':'text','analyzer':'english'}}",
                "{'v':'disk full'}");

        assertThat(countHits("{'match':{'v.stem':'disks'}}")).isOne();
        assertThat(countHits("{'query_string':{'query':'disks'}}")).isOne();
        assertThat(countHits("{'match':{'copy':'disk'}}")).isOne();
        assertThat(countHits("{'term':{'v':'disk full'}}")).isZero();
        assertThat(countHits("{'term':{'_ignored':'v'}}")).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'v':'disk','w':'full'}           | disk full
            {'v':-10000000000000000000000000} | 10000000000000000000000000
            """)
    void allFieldsMatchOnlyWhatSomeUntypedPathMatches(String source, String operand) throws IOException {
        addUntypedShard("", source);
        String query = "{'multi_match':{'query':'" + operand + "','operator':'and','fields':";
        assertThat(countHits(query + "['v','w']}}")).isZero();
        assertThat(countHits(query + "['*']}}")).isZero();
    }

    /** {@code definition} is the dynamic template of the path "v". */
    private TestIndex addUntypedShard(String definition, String source) throws IOException {
        TestIndex shard = addShard();
        String mapping = "{'dynamic_templates':[{'v':{'match':'v','mapping':{" + definition + "}}}]}";
        shard.getHistory().addMapping(Mapping.parse(mapping.replace('\'', '"')));
        shard.getHistory().setFieldLimit(0);
        shard.index("id", source.replace('\'', '"'));
        return shard;
    }

    @Test
    void matchesAWordBesideANegativeNumberInAVariant() throws IOException {
        addShard("{'v':true}", "{'v':['-7','hello']}");
        assertThat(countHits("{'terms':{'v':[7,'hello']}}")).isOne();
    }

    @Test
    void matchesTheNumericStringsOfAVariantExactly() throws IOException {
        addShard("{'flag':true,'size':1}", "{'flag':'.7','size':'-1e400'}");
        assertThat(countHits("{'term':{'flag':7}}")).isZero();
        assertThat(countHits("{'match':{'size':'-1e400 hello'}}")).isOne();
    }

    @ParameterizedTest
    @CsvSource({"standard,0", "standard,1", "whitespace,0", "whitespace,1"})
    void matchesANegativeNumberInTextWithoutAKeyword(String analyzer, int fieldLimit) throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse("""
                {"dynamic_templates":[{"strings":{"match_mapping_type":"string",
                  "mapping":{"type":"text","analyzer":"%s"}}}]}""".formatted(analyzer)));
        shard.getHistory().setFieldLimit(fieldLimit);
        for (String value : List.of("true", "\"-7\"", "\"exit -7\"", "\"7\"")) {
            shard.index(value, "{\"v\":" + value + "}");
        }
        assertThat(countHits("{'match':{'v':-7}}")).isEqualTo(2);
        assertThat(countHits("{'match':{'v':7}}")).isEqualTo(analyzer.equals("standard") ? 2 : 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'range':{'v':{'gt':400}}} | 1
            {'range':{'v':{'lt':-400}}} | 1
            {'range':{'v':{'gte':1,'lte':2}}} | 0
            {'range':{'v':{'gt':1180591620717411303424}}} | 0
            {'query_string':{'query':'>400'}} | 1
            {'query_string':{'query':'1180591620717411303424'}} | 1
            {'term':{'v':1180591620717411303424}} | 1
            {'terms':{'v':[0,-1180591620717411303425]}} | 1
            {'exists':{'field':'v'}} | 2
            """)
    void comparesIntegersBeyond64BitsAsNumbers(String query, long expectedCount) throws IOException {
        for (int fieldLimit : new int[] {1, 0}) {
            addShard("{'v':1180591620717411303424}", "{'v':-1180591620717411303425}")
                    .getHistory()
                    .setFieldLimit(fieldLimit);
            assertThat(countHits(query)).as("fieldLimit=%d", fieldLimit).isEqualTo(expectedCount * shards.size());
        }
    }

    private void addFlattenedShard() throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse("{\"properties\":{\"labels\":{\"type\":\"flattened\"}}}"));
        shard.getHistory().setFieldLimit(0);
        for (String labels : List.of("{'a':'x','ab':'y','null':null}", "{'a':['z','x']}", "{'b':{'c':1},'d':'y'}")) {
            shard.index(labels, ("{'labels':" + labels + "}").replace('\'', '"'));
        }
    }

    private long countHits(String query) throws IOException {
        return runSearch("{'query':" + query + "}").getTotalHits();
    }
}
