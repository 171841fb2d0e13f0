package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.MappingUpdates;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Values that are indexed after the mapping or the field limit of their operation has changed. */
class MappingChangeTest extends LocalSearchTestBase {
    private static final String TEMPLATES = """
            'dynamic_templates':[{'labels':{'path_match':'labels','mapping':{'type':'flattened'}}},
              {'payload':{'path_match':'payload','mapping':{'enabled':false}}}]""";

    @Test
    void findsAValueBelowAnObjectThatWasMappedConcurrently() throws IOException {
        TestIndex shard = createShard(TEMPLATES, "{'labels':{'zone':'west'}}");
        putMapping(shard, TEMPLATES + ",'properties':{'labels.app':{'type':'keyword'}}");
        assertThat(countHits("{'term':{'labels.zone':'west'}}")).isOne();
    }

    @Test
    void appliesNoLaterNullValue() throws IOException {
        putMapping(createShard("", "{'user':null}"), "'properties':{'user':{'type':'keyword','null_value':'none'}}");
        assertThat(countHits("{'term':{'user':'none'}}")).isZero();
    }

    @Test
    void appliesObjectTemplatesPastTheLimit() throws IOException {
        createShard(TEMPLATES, "{'labels':{'app':'Web-Shop'},'payload':{'token':'abc'}}")
                .getHistory()
                .setFieldLimit(0);
        assertThat(countHits("{'term':{'labels.app':'Web-Shop'}}")).isOne();
        assertThat(countHits("{'match':{'payload.token':'abc'}}")).isZero();
    }

    @Test
    void refusesACopyTargetUntilItsSourceIsIndexedAgain() throws IOException {
        TestIndex shard = createShard("", "{'city':'oslo'}");
        shard.getHistory().setFieldLimit(0);
        shard.acquireView().close();
        putMapping(shard, "'properties':{'city':{'type':'keyword','copy_to':'all'},'all':{'type':'text'}}");
        assertThatThrownBy(() -> countHits("{'match':{'all':'oslo'}}")).hasMessageContaining("not yet indexed");
    }

    @Test
    void refusesIgnoredPathsAndCopyTargetsWithoutAQuorum() throws IOException {
        createShard("""
                'dynamic_templates':[{'user':{'path_match':'user',
                  'mapping':{'dynamic':'strict','properties':{'name':{'type':'text','copy_to':'all'}}}}}]""", "{'user':{'name':'ada','age':1}}").getHistory().setQuorum(false);
        for (String query : List.of("{'match':{'all':'ada'}}", "{'exists':{'field':'_ignored'}}")) {
            assertThatThrownBy(() -> countHits(query)).hasMessageContaining("not yet indexed");
        }
    }

    @Test
    void staysSettledWithAFlattenedVariantThatIsNotTheType() throws IOException {
        TestIndex shard = addShard("{'labels':0}", "{'labels':{'app':'shop'}}");
        shard.getHistory().setFieldLimit(1);
        putMapping(shard, TEMPLATES);
        shard.index("text", "{\"labels\":\"none\"}");
        try (SearchView view = shard.acquireView()) {
            assertThat(view.getFields().unsettledSegments()).isEmpty();
        }
    }

    @Test
    void listsTheMembersOfAnObjectThatAlsoHasAScalar() throws IOException {
        try (SearchView view =
                addShard("{'error':{'code':500}}", "{'error':'timeout'}").acquireView()) {
            assertThat(view.getCatalog()
                            .toMappingJson()
                            .at("/properties/error/properties/code/type")
                            .asText())
                    .isEqualTo("long");
        }
    }

    @Test
    void keepsIndexingAPathWithScalarsAndMembersAfterAnUpdate() throws IOException {
        String source = "{'app':'web','app.name':'shop'}";
        TestIndex shard = addShard(source);
        shard.acquireView().close();
        shard.getHistory()
                .addMapping(MappingUpdates.applyUpdate(
                        Mapping.EMPTY,
                        shard.getHistory().getCatalog().getDynamicFields().listVariants(),
                        Json.MAPPER.readTree("{\"dynamic\":false}")));
        shard.index("later", source.replace('\'', '"'));

        assertThat(countHits("{'term':{'app.keyword':'web'}}")).isEqualTo(2);
        assertThat(countHits("{'term':{'app.name.keyword':'shop'}}")).isEqualTo(2);
    }

    @Test
    void listsNoFieldWhoseLaterValuesAreNotIndexed() throws IOException {
        TestIndex shard = addShard("{'code':7}");
        putMapping(shard, "'dynamic':false");
        try (SearchView view = shard.acquireView()) {
            assertThat(view.getCatalog().toMappingJson().has("properties")).isFalse();
        }
    }

    @Test
    void keepsTheDateFormatsOfAScalarAtAnExplicitObject() throws IOException {
        createShard("'properties':{'start':{'subobjects':'true'}}", "{'start':'2027-01-08'}");
        assertThat(countHits("{'range':{'start':{'gte':'2027/01/01'}}}")).isOne();
    }

    private TestIndex createShard(String mappingMembers, String source) throws IOException {
        TestIndex shard = addShard();
        putMapping(shard, mappingMembers);
        shard.index("id", source.replace('\'', '"'));
        return shard;
    }

    private static void putMapping(TestIndex shard, String members) {
        shard.getHistory().addMapping(Mapping.parse("{" + members.replace('\'', '"') + "}"));
    }

    private long countHits(String query) throws IOException {
        return runSearch("{'query':" + query + "}").getTotalHits();
    }
}
