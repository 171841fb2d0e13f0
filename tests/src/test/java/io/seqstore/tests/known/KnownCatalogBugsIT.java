package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of templates, mappings and restores. */
class KnownCatalogBugsIT extends SharedNode {
    @TempDir
    static Path repositoryRoot;

    @Override
    TestCluster.Builder createClusterBuilder() {
        return TestCluster.builder(1).withSetting("path.repo", repositoryRoot.toString());
    }

    @BeforeAll
    void registerRepository() {
        rest.sendRequest("PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}");
    }

    @Test
    void acceptsLinesAfterAStreamTemplateWithAnAlias() {
        String request =
                "PUT /_index_template/aliased {'index_patterns':['logs-aliased-*'],'data_stream':{},'template':%s}";
        rest.sendRequest(request.formatted("{}"));
        storeLine("logs-aliased-eu");
        assertThat(rest.exchangeRequest(request.formatted("{'aliases':{'all-logs':{}}}"))
                        .status())
                .isIn(200, 400);
        expectFailure("streams-7", () -> storeLine("logs-aliased-us"));
    }

    @Test
    void keepsANewerTemplateValidAtTheRestoreOfItsComponent() {
        rest.sendRequest("PUT /_component_template/base {'template':{'settings':{'number_of_shards':1}}}");
        rest.sendRequest("PUT /orders");
        createSnapshot("global", "{'indices':'orders','include_global_state':true}");
        rest.sendRequest("DELETE /orders");
        rest.sendRequest("""
                PUT /_component_template/base {'template':{'settings':{
                 'analysis':{'normalizer':{'lower':{'type':'custom','filter':['lowercase']}}}}}}""");
        rest.sendRequest("""
                PUT /_index_template/labeled {'index_patterns':['logs-labeled-*'],'data_stream':{},'composed_of':['base'],
                 'template':{'mappings':{'properties':{'label':{'type':'keyword','normalizer':'lower'}}}}}""");
        storeLine("logs-labeled-eu");
        restoreSnapshot("global", "{'include_global_state':true}");
        expectFailure("streams-9", () -> storeLine("logs-labeled-us"));
    }

    @Test
    void leavesTheWriteRoleWithTheLiveIndexOfAnAlias() {
        rest.sendRequest("PUT /app-v1 {'aliases':{'app':{}}}");
        rest.sendRequest("PUT /app-v2 {'aliases':{'app':{}}}");
        createSnapshot("alias", "{'indices':'app-*'}");
        rest.sendRequest("DELETE /app-v1");
        rest.checkResponse("POST /app/_doc {}", 201, "{'_index':'app-v2'}");
        restoreSnapshot("alias", "{'indices':'app-v1'}");
        expectFailure("streams-14", () -> rest.checkResponse("POST /app/_doc {}", 201, "{'_index':'app-v2'}"));
    }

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

    private void createSnapshot(String name, String body) {
        rest.checkResponse(
                "PUT /_snapshot/backups/" + name + "?wait_for_completion=true " + body,
                200,
                "{'snapshot':{'state':'SUCCESS'}}");
    }

    /** A refusal is correct too. */
    private void restoreSnapshot(String name, String body) {
        JsonResponse response =
                rest.exchangeRequest("POST /_snapshot/backups/" + name + "/_restore?wait_for_completion=true " + body);
        assertThat(response.status()).as(response.text()).isIn(200, 400);
    }

    private void storeLine(String target) {
        rest.checkStatus("POST /" + target + "/_doc {'@timestamp':'2027-01-01T00:00:00Z'}", 201);
    }
}
