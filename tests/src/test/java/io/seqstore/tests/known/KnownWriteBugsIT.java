package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.rest.RestChecker;
import org.junit.jupiter.api.Test;

/** Open bugs of writes that wait for an operator. */
class KnownWriteBugsIT extends SharedNode {
    @Test
    void keepsABlockedLineOfAHeldBulkWithAnotherDestination() {
        rest.sendRequest("PUT /_data_stream/logs-blocked-default");
        rest.sendRequest("PUT /logs-blocked-default/_block/write");
        RestChecker javaClient = new RestChecker(
                cluster.getClient().withHeader("x-elastic-client-meta", "es=8.19.0,jv=25,hl=2,t=8.19.0"));
        rest.sendRequest("PUT /healthy");

        JsonNode response = javaClient.sendRequest("""
                POST /_bulk?timeout=5s
                {'create':{'_index':'logs-blocked-default'}}
                {'@timestamp':1}
                {'create':{'_index':'healthy'}}
                {}
                """);

        expectFailure(
                "open-7", () -> assertThat(response.findValuesAsText("status")).doesNotContain("403"));
    }

    @Test
    void keepsALaterWriteToTheIdThatAMissingPipelineWouldSet() {
        String[] items = {"{'index':{'pipeline':'sets-id'}}\n{'version':1}\n", "{'index':{'_id':'a'}}\n{'version':2}\n"
        };
        JsonNode response = rest.sendRequest("POST /ordered/_bulk " + items[0] + items[1]);
        rest.sendRequest("PUT /_ingest/pipeline/sets-id {'processors':[{'set':{'field':'_id','value':'a'}}]}");

        for (int index = 0; index < items.length; index++) {
            if (response.requiredAt("/items/" + index + "/index/status").asInt() == 429) {
                rest.sendRequest("POST /ordered/_bulk " + items[index]);
            }
        }

        int version =
                rest.sendRequest("GET /ordered/_source/a").required("version").asInt();
        expectFailure("last-1", () -> assertThat(version).isEqualTo(2));
    }
}
