package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.MappingUpdates;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flattened fields beside dotted names in objects without subobjects. */
class FlattenedSiblingsTest extends LocalSearchTestBase {
    private static final Mapping LEVEL_3_MAPPING = Mapping.parse(toJson("""
            {'dynamic_templates':[{'maps':{'match_mapping_type':'object','mapping':{'type':'flattened'}}},
              {'strings':{'match_mapping_type':'string','mapping':{'type':'keyword'}}}],
             'properties':{'record':{'type':'passthrough','priority':1,'properties':{'error.type':{'type':'keyword'}}},
              'resource':{'type':'passthrough','priority':2}}}"""));
    private static final Mapping MAPPING = LEVEL_3_MAPPING.withTypedSiblings();

    private static final String MAP = "{'record':{'http':{'method':'GET','size':70}}}";
    private static final List<String> DOTTED_NAMES = List.of(
            "{'record':{'http.size':90,'http.method':'GET'}}",
            "{'record':{'http.size':1000,'http.method':'PUT'}}",
            "{'record.http.size':20000}");
    private static final String LARGE_SIZES = "{'range':{'http.size':{'gte':500}}}";

    static IntStream streamSeeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void keepsTypesInEveryOrderAndState(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        List<String> sources = new ArrayList<>(DOTTED_NAMES);
        sources.addAll(List.of(MAP, "{'resource':{'http':{'version':2}}}"));
        Collections.shuffle(sources, random);
        TestIndex shard = createShard(MAPPING);
        shard.getHistory().setColumns(seed % 2 == 0);
        if (seed % 4 < 2) {
            shard.keepTail();
        }
        for (String source : sources) {
            for (int copy = 0; copy < 10; copy++) {
                indexSource(shard, source);
            }
            if (random.nextBoolean()) {
                shard.acquireView().close();
            }
        }
        shard.reindexDocuments();
        checkTypedAnswers();
        shard.mergeSegments();
        shard.reopenIndex();
        checkTypedAnswers();

        TestIndex rebuilt = createShard(MAPPING);
        rebuilt.getHistory().setDynamicFields(shard.getHistory().getCatalog().getDynamicFields());
        sources.forEach(source -> IntStream.range(0, 10).forEach(_ -> indexSource(rebuilt, source)));
        shards.removeFirst().close();
        checkTypedAnswers();
    }

    private void checkTypedAnswers() throws IOException {
        assertThat(countHits(LARGE_SIZES)).isEqualTo(20);
        assertThat(runAggregation("{'match_all':{}}", "{'sum':{'field':'http.size'}}")
                        .get("value")
                        .asLong())
                .isEqualTo(211_600);
        assertThat(countBuckets("{'match_all':{}}", "{'terms':{'field':'http.method'}}"))
                .isEqualTo(Map.of("GET", 20L, "PUT", 10L));
        assertThat(countHits("{'term':{'http.version':2}}")).isEqualTo(10);
    }

    @Test
    void refusesAKeyUntilItIsIndexedUnderTheNewType() throws IOException {
        TestIndex shard = createShard(MAPPING, MAP);
        shard.acquireView().close();
        shard.reopenIndex();
        indexSource(shard, "{'record':{'http.size':90}}");

        assertThatThrownBy(() -> countHits(LARGE_SIZES)).hasMessageContaining("not yet indexed");
        assertThat(countHits("{'term':{'http.method':'GET'}}")).isOne();
        shard.reindexDocuments();
        assertThat(countHits("{'range':{'http.size':{'lt':100}}}")).isEqualTo(2);
        assertThat(countHits("{'term':{'record.http':70}}")).isOne();
        assertThat(countHits("{'term':{'record.http':90}}")).isZero();
        assertThat(shard.getHistory().getCatalog().listTypedSiblingPaths()).containsExactly("record.http.size");
    }

    @Test
    void indexesAsLevel3UntilALaterVersionGivesThePathAType() throws IOException {
        TestIndex shard = createShard(LEVEL_3_MAPPING, MAP, DOTTED_NAMES.get(1));
        shard.getHistory().addMapping(MAPPING);
        shard.reindexDocuments();
        assertThat(shard.getHistory().getCatalog().getVariants("http.size")).isEmpty();

        indexSource(shard, DOTTED_NAMES.get(2));
        shard.reindexDocuments();
        assertThat(countHits(LARGE_SIZES)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comparesNumbersPastTheLimitAndAfterALostQuorum(boolean hasQuorum) throws IOException {
        TestIndex shard = createShard(MAPPING, "{'record':{'http':{'method':'GET'}}}");
        shard.acquireView().close();
        shard.getHistory().setQuorum(hasQuorum);
        shard.getHistory().setFieldLimit(hasQuorum ? 1 : 10);
        DOTTED_NAMES.forEach(source -> indexSource(shard, source));
        if (hasQuorum) {
            assertThat(countHits(LARGE_SIZES)).isEqualTo(2);
            assertThat(countHits("{'term':{'http.method':'GET'}}")).isEqualTo(2);
            shard.reindexDocuments();
        } else {
            assertThatThrownBy(() -> countHits(LARGE_SIZES)).hasMessageContaining("not yet indexed");
        }

        shard.getHistory().setQuorum(true);
        shard.getHistory().setFieldLimit(10);
        shard.reindexDocuments();
        assertThat(countHits(LARGE_SIZES)).isEqualTo(2);
        assertThat(countBuckets("{'match_all':{}}", "{'terms':{'field':'http.method'}}"))
                .isEqualTo(Map.of("GET", 2L, "PUT", 1L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAMapWhoseKeysWereIndexedAsUntyped(boolean indexesAfterUpdate) throws IOException {
        TestIndex shard = createShard(MAPPING, MAP);
        shard.getHistory().setFieldLimit(0);
        shard.getHistory().setQuorum(false);
        if (!indexesAfterUpdate) {
            shard.acquireView().close();
        }
        shard.getHistory()
                .addMapping(MAPPING.merge(
                        Json.MAPPER.readTree(toJson("{'properties':{'record.http':{'type':'flattened'}}}"))));
        String query = "{'term':{'record.http':'GET'}}";
        assertThatThrownBy(() -> countHits(query)).hasMessageContaining("not yet indexed");

        shard.getHistory().setQuorum(true);
        shard.reindexDocuments();
        assertThat(countHits(query)).isOne();
    }

    @Test
    void keepsSiblingsDynamicThroughARestatedMappingAndARestore() throws IOException {
        TestIndex shard = createShard(MAPPING, MAP, DOTTED_NAMES.getFirst());
        shard.reindexDocuments();
        MappedFields catalog = shard.getHistory().getCatalog();
        JsonNode rendered = catalog.toMappingJson();
        assertThat(rendered.has(Mapping.TYPED_SIBLINGS)).isFalse();
        Mapping updated =
                MappingUpdates.applyUpdate(MAPPING, catalog.getDynamicFields().listVariants(), rendered);
        assertThat(updated.hasTypedSiblings()).isTrue();
        assertThat(updated.getField("record.http.size")).isNull();

        DynamicFieldsBuilder restored = new DynamicFieldsBuilder(new MappedFields(MAPPING, DynamicFields.EMPTY, 0));
        Mapping.parse(MAPPING.toRestorableJson(catalog.getDynamicFields()))
                .getRestoredFields()
                .forEach(restored::addRecordedField);
        assertThat(restored.build().getFields())
                .isEqualTo(catalog.getDynamicFields().getFields());
        JsonNode marked = Json.MAPPER.createObjectNode().put(Mapping.TYPED_SIBLINGS, true);
        assertThatThrownBy(() -> Mapping.compose(List.of(marked))).hasMessageContaining("not supported");
        assertThatThrownBy(() -> LEVEL_3_MAPPING.merge(marked)).hasMessageContaining("not supported");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'host.name':'web'}", "{'host':{'name':'web'}}"})
    void hidesAShortNameOnlyWhileAShardHasTheKey(String attributes) throws IOException {
        TestIndex first =
                createShard(LEVEL_3_MAPPING, "{'record':" + attributes + "}", "{'resource':{'host':{'arch':'arm'}}}");
        first.acquireView().close();
        assertThat(countHits("{'term':{'host.name':'web'}}")).isOne();
        assertThat(countHits("{'exists':{'field':'host.name'}}")).isOne();
        assertThat(countHits("{'exists':{'field':'host'}}")).isEqualTo(2);
        assertThat(countHits("{'exists':{'field':'host.n*'}}")).isOne();
        try (SearchView view = first.acquireView()) {
            assertThat(view.getFieldVariants("host.name").getFirst().getName()).isEqualTo("record.host.name");
        }

        TestIndex second = createShard(LEVEL_3_MAPPING);
        second.getHistory().setDynamicFields(first.getHistory().getCatalog().getDynamicFields());
        second.index("resource", toJson("{'resource':{'host':{'name':'db'}}}"));
        assertThat(countBuckets("{'match_all':{}}", "{'terms':{'field':'host.name'}}"))
                .isEqualTo(Map.of("db", 1L));
        assertThat(countHits("{'exists':{'field':'host.n*'}}")).isOne();
        second.delete("resource");
        assertThat(countHits("{'term':{'host.name':'web'}}")).isOne();
    }

    @Test
    void indexesAKeyThatExtendsAnExplicitSibling() throws IOException {
        createShard(LEVEL_3_MAPPING, "{'record':{'error':{'type.code':'full'}}}");
        assertThat(countHits("{'term':{'error.type.code':'full'}}")).isOne();
    }

    private TestIndex createShard(Mapping mapping, String... sources) throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(mapping);
        List.of(sources).forEach(source -> indexSource(shard, source));
        return shard;
    }

    private static void indexSource(TestIndex shard, String source) {
        shard.index("id-" + shard.getHistory().getMaxSeqNo(), toJson(source));
    }

    private static String toJson(String text) {
        return text.replace('\'', '"');
    }

    private long countHits(String query) throws IOException {
        return runSearch("{'query':" + query + "}").getTotalHits();
    }
}
