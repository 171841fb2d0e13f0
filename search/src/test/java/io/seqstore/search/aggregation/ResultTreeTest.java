package io.seqstore.search.aggregation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ResultTreeTest {
    @Test
    void keepsTheTextOfASource() throws IOException {
        String json = """
                {"top":{"hits":{"hits":[{"_source":{"a":1e99999999999,"a":-0.0,"é":1e3},"sort":[8.0E7,null,1]}]}}}""";
        assertThat(Json.MAPPER.writeValueAsString(ResultTree.parse(json.getBytes(UTF_8))))
                .isEqualTo(json);
    }
}
