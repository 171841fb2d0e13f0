package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import org.junit.jupiter.api.Test;

/** Open bugs of mappings. */
class KnownCatalogBugsIT extends SharedNode {
    @Test
    void putsListedFieldsIntoTwoIndices() throws Exception {
        createIndex("source", "{}", createWideSource(60));
        JsonNode mappings = rest.sendRequest("GET /source/_mapping?list_dynamic_fields=true")
                .requiredAt("/source/mappings");
        // The target must have no field set with these fields.
        try (TestCluster targetCluster = TestCluster.start(1)) {
            RestChecker target = new RestChecker(targetCluster.getClient());
            target.sendRequest("PUT /first");
            target.sendRequest("PUT /second");
            JsonResponse response = target.client().put("/first,second/_mapping", mappings);
            target.client().put("/first/_mapping", mappings).requireSuccess();
            expectFailure(
                    "streams-13",
                    () -> assertThat(response.status()).as(response.text()).isEqualTo(200));
        }
    }
}
