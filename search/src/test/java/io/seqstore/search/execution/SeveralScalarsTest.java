package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.index.format.TokenHashWriter;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A field can index one of several scalars that a source has at its path. */
class SeveralScalarsTest extends LocalSearchTestBase {
    private static final int DOCUMENT_COUNT = TokenHashWriter.MIN_DOCUMENT_COUNT + 1000;
    private static final int SPECIAL_NUMBER = 1000;

    private TestIndex shard;

    @Test
    void searchesAndMergesTheMultiFieldOfAVariant() throws IOException {
        createShard("""
                {'dynamic_templates':[{'strings':{'match_mapping_type':'string',
                  'mapping':{'type':'keyword','fields':{'text':{'type':'text'}}}}}]}""");
        shard.index("first", "{\"a.b\":1}");
        addDocuments("user u%d", "{'a.b':[5,'user u1000']}");
        assertNoSourceIsRead("{'query_string':{'query':'u1000'}}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", " "})
    void hashesNoPathWithASpellingThatIsIgnored(String prefix) throws IOException {
        createShard("{'subobjects':false,'properties':{'a':{'type':'keyword'},'a.b':{'type':'text'}}}");
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            shard.index(
                    "id-" + number,
                    "{\"%s.b\":\"u%d\",\"%s\":{\"b\":\"u%d\"}}".formatted(prefix, number, prefix, number + 1));
        }
        assertNoSourceIsRead("{'match':{'" + prefix + ".b':'u1000'}}");
    }

    /** The segments of release 0.4.0 have such sources. The neighbors have the tokens u1001 and 71001. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'a.b':[5,VALUE]}",
                "{'a':{'b':'user u1001 71001 requested a page'},'a.b':VALUE}",
                "{'a.b':VALUE,'a':{'b':'user u1001 71001 requested a page'}}",
                "{'a.b':[VALUE,true,2.5]}",
                "{'a.b':[71001,'',VALUE,'']}",
                "{'a.b':['u1001 71001',VALUE,VALUE]}",
                "{'a':{'b':'user user user u1000'},'a.b':VALUE}",
                "{'a.b':VALUE,'a':{'b':'user u9000 71000 requested a longer text'}}"
            })
    void selectsTheIndexedScalarOfAHashedField(String source) throws IOException {
        String format = "user u%1$d 7%1$d requested a page";
        String value = format.formatted(SPECIAL_NUMBER);
        for (String field : List.of(
                "{'type':'text','fields':{'keyword':{'type':'keyword'}}}",
                "{'type':'keyword','fields':{'keyword':{'type':'keyword'}}}")) {
            createShard("{'properties':{'a.b':" + field + "}}");
            addDocuments(format, "{'a.b':'" + value + "'}");
            shard.getHistory()
                    .replaceSource(
                            SPECIAL_NUMBER,
                            source.replace("VALUE", "'" + value + "'").replace('\'', '"'));
            for (int round = 0; round < 2; round++) {
                assertThat(countHits("{'term':{'a.b.keyword':'" + value + "'}}"))
                        .isOne();
                assertThat(shard.getHistory().takeFieldReadCount()).isPositive();
                assertThat(countHits("{'match_phrase':{'a.b':'" + value + "'}}"))
                        .isOne();
                assertThat(countHits("{'regexp':{'a.b':'.*71001( .*)?'}}")).isOne();
                assertThat(countHits("{'regexp':{'a.b':'.*71000( .*)?'}}")).isOne();
                shard.delete("id-5");
                shard.acquireView().close();
                shard.mergeSegments();
            }
            shards.removeLast().close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"[71001,'u1000']", "['u1000',71001]", "['','u1000']"})
    void selectsAScalarThatHasOnlyHashedTokens(String array) throws IOException {
        createShard("{'properties':{'a.b':{'type':'text'}}}");
        // A shape is hashed once enough tokens have it.
        int shapeCount = 100;
        for (int number = 0; number < shapeCount; number++) {
            shard.index("user-" + number, "{\"a.b\":\"u2" + (100 + number) + "\"}");
        }
        addDocuments("7%d", "{'a.b':'u1000'}");
        shard.getHistory().replaceSource(shapeCount + SPECIAL_NUMBER, ("{'a.b':" + array + "}").replace('\'', '"'));

        assertThat(countHits("{'match':{'a.b':'u1000'}}")).isOne();
        assertThat(shard.getHistory().takeFieldReadCount()).isPositive();
        assertThat(countHits("{'match':{'a.b':'71001'}}")).isOne();
    }

    /** As in segments of release 0.4.0. One string adds only a token that a neighbor has, so only the mapping tells them apart. */
    @ParameterizedTest
    @CsvSource({"u1000, u1000 u1001, 1", "u1000 u1001, u1000, 2"})
    void ignoresAStringThatDiffersOnlyInTheTokenOfANeighbor(String indexed, String ignored, long expectedHitCount)
            throws IOException {
        for (String norms : List.of("true", "false")) {
            String field = "'a.b':{'type':'text','norms':" + norms + "}";
            createShard("{'properties':{" + field + "}}");
            addDocuments("u%d", "{'a.b':'" + indexed + "'}");
            String mapping = "{'subobjects':false,'properties':{'a':{'type':'keyword'}," + field + "}}";
            shard.getHistory().replaceFirstMapping(Mapping.parse(mapping.replace('\'', '"')));
            shard.getHistory()
                    .replaceSource(SPECIAL_NUMBER, "{\"a\":{\"b\":\"%s\"},\"a.b\":\"%s\"}".formatted(ignored, indexed));

            assertThat(countHits("{'match':{'a.b':'u1001'}}")).isEqualTo(expectedHitCount);
            assertThat(shard.getHistory().takeFieldReadCount()).isPositive();
            shard.delete("id-5");
            shard.acquireView().close();
            shard.mergeSegments();
            assertThat(countHits("{'match':{'a.b':'u1001'}}")).isEqualTo(expectedHitCount);
            shards.removeLast().close();
        }
    }

    private void createShard(String mapping) throws IOException {
        shard = new TestIndex(Files.createTempDirectory(directory, "shard"), mapping.replace('\'', '"'), 64 << 20);
        shards.add(shard);
    }

    /** Adds one segment. */
    private void addDocuments(String valueFormat, String specialSource) {
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            String source =
                    number == SPECIAL_NUMBER ? specialSource : "{'a.b':'" + valueFormat.formatted(number) + "'}";
            shard.index("id-" + number, source.replace('\'', '"'));
        }
        shard.acquireView().close();
    }

    /** {@code query} has one hit, before and after a merge. */
    private void assertNoSourceIsRead(String query) throws IOException {
        assertThat(countHits(query)).isOne();
        shard.delete("id-5");
        shard.acquireView().close();
        shard.mergeSegments();
        assertThat(countHits(query)).isOne();
        assertThat(shard.getHistory().takeFieldReadCount()).isZero();
    }

    private long countHits(String query) throws IOException {
        return runSearch("{'track_total_hits':true,'query':" + query + "}").getTotalHits();
    }
}
