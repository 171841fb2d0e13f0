package io.seqstore.tests.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.history.LiveDocument;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The model accepts a correct response, and reports each part of it that is changed. */
class ModelTest {
    private static final String SOURCE = """
            {"group":1,"value":7,"@timestamp":1000,"labels":{"owner":"w1"}}""";
    private static final String METADATA = "\"_id\":\"a\",\"_version\":2,\"_seq_no\":3,\"_primary_term\":4";
    private static final String SEARCH_RESPONSE = """
            {"hits":{"total":{"value":1},"hits":[{%s,"_source":%s}]},
             "aggregations":{"top":{"buckets":[{"key":1,"doc_count":1,"sum":{"value":7.0}}]}}}
            """.formatted(METADATA, SOURCE);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "value":1}    | "value":2}    | total
            "_seq_no":3   | "_seq_no":2   | position 0
            w1            | w2            | position 0
            "doc_count":1 | "doc_count":2 | bucket 1
            7.0           | 6.0           | bucket 1
            "key":1       | "key":9       | bucket 9
            """)
    void detectsAWrongSearchResponse(String correctText, String wrongText, String expectedKey) throws IOException {
        ModelSearch search = ModelSearch.summarizeGroups(List.of(1L));
        List<LiveDocument> documents = List.of(createDocument());
        assertThat(search.findDifference(documents, parseObject(SEARCH_RESPONSE)))
                .isNull();
        assertThat(search.findDifference(documents, parseObject(SEARCH_RESPONSE.replace(correctText, wrongText))))
                .contains(expectedKey + ": expected=");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            index  | {}                                            | {}                  | updated | 3
            index  | {"version":2,"version_type":"external_gte"}   | {}                  | updated | 2
            index  | {"version":2,"version_type":"external"}       | {}                  | version_conflict_engine_exception |
            create | {}                                            | {}                  | version_conflict_engine_exception |
            update | {}                                            | {"doc":{"group":1}} | noop    |
            update | {}                                            | {"doc":{"value":8}} | updated | 3
            delete | {"if_seq_no":3,"if_primary_term":4}           |                     | deleted | 3
            """)
    void detectsAWrongWriteResult(String action, String options, String body, String result, Long versionNumber)
            throws IOException {
        DocumentGroup group = new DocumentGroup(1);
        group.liveDocuments.put("a", createDocument());
        ModelWrite write = new ModelWrite(
                group, action, parseObject(options).put("_id", "a"), body == null ? null : parseObject(body));
        ObjectNode item =
                parseObject("{" + METADATA + "}").put("result", result).put("_version", versionNumber);

        assertThat(write.applyResult(item.deepCopy().put("result", "created"))).isNotNull();
        if (versionNumber != null) {
            assertThat(write.applyResult(item.deepCopy().put("_version", versionNumber + 1)))
                    .isNotNull();
        }
        assertThat(write.applyResult(item)).isNull();
    }

    private static LiveDocument createDocument() throws IOException {
        return new LiveDocument("a", "", 2, 3, 4, parseObject(SOURCE));
    }

    private static ObjectNode parseObject(String json) throws IOException {
        return Json.MAPPER.readValue(json, ObjectNode.class);
    }
}
