package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DifferingMappingsTest extends LocalSearchTestBase {
    @Test
    void refusesACompositeOverAddressesAndKeywords() throws IOException {
        addIndex("ip");
        addIndex("keyword");
        assertThatThrownBy(
                        () -> runAggregation("null", "{'composite':{'sources':[{'a':{'terms':{'field':'client'}}}]}}"))
                .hasMessageContaining("[ip] and [keyword]");
    }

    @Test
    void skipsTheFilterOfAnotherIndex() throws IOException {
        addIndex("ip");
        assertThat(runSearch(
                                "{'query':{'bool':{'filter':[{'terms':{'_index':['other']}},{'term':{'client':'none'}}]}}}")
                        .getTotalHits())
                .isZero();
    }

    private void addIndex(String type) throws IOException {
        TestIndex shard = addShard();
        shard.getHistory().addMapping(Mapping.parse("{\"properties\":{\"client\":{\"type\":\"" + type + "\"}}}"));
        shard.index("id", "{\"client\":\"10.0.0.1\"}");
    }
}
