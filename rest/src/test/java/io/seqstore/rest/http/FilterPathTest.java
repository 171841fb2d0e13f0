package io.seqstore.rest.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.Json;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilterPathTest {
    /** Cancellation is first checked after about 400,000 steps. Matching each name with each pattern would take 20 million. */
    @ParameterizedTest
    @ValueSource(strings = {"hits.", "*.", "**."})
    void looksUpANameAmongManyPatterns(String prefix) {
        FilterPath filter = FilterPath.parse(IntStream.range(0, 2000)
                .mapToObj(number -> prefix + "field" + number)
                .collect(joining(",")));
        ObjectNode response = Json.MAPPER.createObjectNode();
        ObjectNode hits = response.putObject("hits");
        IntStream.range(1998, 12_000).forEach(number -> hits.put("field" + number, 1));
        AtomicInteger checkCount = new AtomicInteger();

        Cancellation.createScope(checkCount::incrementAndGet)
                .run(() -> assertThat(filter.filterValue(response))
                        .isEqualTo("{\"hits\":{\"field1998\":1,\"field1999\":1}}"));

        assertThat(checkCount).hasValue(0);
    }
}
