package io.seqstore.tests.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.SecuredNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Which indices a role reaches, and what the indices of one tenant cannot do to the others. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TenantIndicesIT {
    private static final String LINE = "{'@timestamp':'2027-01-01T00:00:00Z'}";

    private SecuredNode node;
    private RestChecker admin;

    @BeforeAll
    void startNode(@TempDir Path directory) throws Exception {
        node = SecuredNode.start(
                TestCluster.builder(1)
                        .withSetting("indices.lifecycle.poll_interval", "230ms")
                        .withSetting(
                                "path.repo", directory.resolve("repositories").toString()),
                directory);
        admin = node.admin();
        admin.sendRequest("PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}");
    }

    @AfterAll
    void stopNode() {
        node.close();
    }

    @Test
    void reportsAWriteThroughAnAliasByItsWriteIndex() {
        RestChecker tenant = node.createTenant("appender", "appended*", "'create_doc','read'");
        admin.sendRequest("PUT /earlier-member {'aliases':{'appended':{}}}");
        admin.sendRequest("PUT /appended-1 {'aliases':{'appended':{'is_write_index':true}}}");

        tenant.checkStatus("POST /appended/_doc {}", 201);
        tenant.checkStatus("GET /appended/_count", 403);
        tenant.checkResponse(
                "POST /_security/user/_has_privileges {'index':[{'names':['appended'],'privileges':['create_doc','read']}]}",
                200,
                "{'index':{'appended':{'create_doc':true,'read':false}}}");
    }

    @Test
    void takesASnapshotOfTheLongestSettingName() {
        RestChecker tenant = node.createTenant("configurer", "configured-*", "'manage'");
        String settings = "{'settings':{'codec.%s':'value'}}";
        tenant.checkStatus("PUT /configured-1 " + settings.formatted("k".repeat(31_000)), 200);
        tenant.checkStatus("PUT /configured-2 " + settings.formatted("k".repeat(49_990)), 400);
        tenant.checkStatus("PUT /configured-1/_settings " + settings.formatted("k".repeat(49_990)), 400);
        admin.checkResponse(
                "PUT /_snapshot/backups/configured?wait_for_completion=true {'indices':'configured-*'}",
                200,
                "{'snapshot':{'state':'SUCCESS'}}");
    }

    @Test
    void readsAndTakesSnapshotsOfALongerNameThatRelease4Stored(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withSetting("path.repo", directory.toString())
                .withClassPath(ReleaseBuild.getClassPath("0.4.0"))
                .start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest("PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}");
            rest.sendRequest("PUT /long {'settings':{'codec." + "k".repeat(49_990) + "':'value'}}");
            rest.checkStatus("PUT /_snapshot/backups/first?wait_for_completion=true", 500);
            cluster.stopNodes("node-1");
            ReleaseBuild.selectThisBuild(cluster, "node-1");
            cluster.startNodes("node-1");
            cluster.waitForGreen();

            rest.checkResponse(
                    "PUT /_snapshot/backups/second?wait_for_completion=true", 200, "{'snapshot':{'state':'SUCCESS'}}");
            rest.checkStatus("GET /_snapshot/backups/*", 200);
            rest.checkStatus("GET /long/_settings?flat_settings&pretty", 200);
            rest.checkStatus("PUT /long/_settings {'number_of_replicas':0}", 200);
        }
    }

    /** An administrator stores the settings that release 0.2.0 accepted from a tenant. The placeholder is the tenth of the second. */
    @Test
    void rollsOverToNoNameOfAnotherTenant() {
        admin.sendRequest(
                "PUT /_ilm/policy/each {'policy':{'phases':{'hot':{'actions':{'rollover':{'max_docs':1}}}}}}");
        admin.sendRequest(
                "PUT /_template/rolled {'index_patterns':'*-rolled-*','settings':{'lifecycle.name':'each','lifecycle.rollover_alias':'writes'}}");
        for (int digit = 0; digit < 10; digit++) {
            admin.sendRequest("PUT /_security/role/digit-%d {'indices':[{'names':['t%<d-*'],'privileges':['all']}]}"
                    .formatted(digit));
        }
        String prefix = admin.sendRequest("PUT /" + URLEncoder.encode("<t{now{S}}-rolled-000001>", UTF_8)
                        + " {'aliases':{'writes':{'is_write_index':true}}}")
                .required("index")
                .asText()
                .substring(0, 3);

        Polling.waitUntil("the policy has rolled over three times", () -> {
            admin.sendRequest("POST /writes/_doc {}");
            return admin.sendRequest("GET /_alias/writes").size() > 3;
        });

        assertThat(admin.sendRequest("GET /*-rolled-*/_alias").fieldNames())
                .toIterable()
                .allMatch(name -> name.startsWith(prefix));
    }

    @Test
    void listsADeeplyNestedMapping() {
        node.createTenant("nester", "nested", "'create_index'")
                .sendRequest("PUT /nested {'mappings':{'_meta':{'value':" + "[".repeat(997) + "]".repeat(997) + "}}}");
        admin.checkStatus("GET /_mapping", 200);
        admin.checkStatus("GET /_mapping?pretty", 200);
    }

    @Test
    void deletesByQueryInAnAddedBackingIndex() {
        RestChecker tenant = node.createTenant("deleter", "logs-deleted-eu", "'read','write'");
        admin.sendRequest("POST /logs-deleted-eu/_doc?refresh=true " + LINE);
        admin.sendRequest("POST /imported/_doc?refresh=true " + LINE);
        String deletion = "POST /logs-deleted-eu/_delete_by_query?refresh=true {'query':{'match_all':{}}}";
        tenant.checkResponse(deletion, 200, "{'deleted':1}");

        admin.sendRequest(
                "POST /_data_stream/_modify {'actions':[{'add_backing_index':{'data_stream':'logs-deleted-eu','index':'imported'}}]}");

        tenant.checkResponse("GET /logs-deleted-eu/_search", 200, "{'hits':{'total':{'value':1}}}");
        tenant.checkResponse(deletion, 200, "{'deleted':1}");
    }

    @Test
    void reachesAnAddedIndexThroughItsDataStream() {
        RestChecker tenant = node.createUser(
                "snapshotter",
                "{'cluster':['manage'],'indices':[{'names':['logs-added-eu'],'privileges':['read','write']}]}");
        admin.sendRequest("POST /logs-added-eu/_doc?refresh=true " + LINE);
        admin.sendRequest("POST /old/_doc?refresh=true " + LINE);
        admin.sendRequest(
                "POST /_data_stream/_modify {'actions':[{'add_backing_index':{'data_stream':'logs-added-eu','index':'old'}}]}");
        String twoHits = "{'hits':{'total':{'value':2}}}";
        String scrollPage = "POST /_search/scroll {'scroll':'1m','scroll_id':%s}"
                .formatted(tenant.sendRequest("POST /logs-added-eu/_search?scroll=1m&size=1")
                        .required("_scroll_id"));
        String pointInTimeSearch = "POST /_search {'pit':{'id':%s}}"
                .formatted(tenant.sendRequest("POST /logs-added-eu/_pit?keep_alive=1m")
                        .required("id"));

        tenant.checkResponse(scrollPage, 200, twoHits);
        tenant.checkResponse(pointInTimeSearch, 200, twoHits);
        tenant.sendRequest("PUT /_snapshot/backups/added?wait_for_completion=true {'indices':'logs-added-eu'}");
        String deletion = "POST /logs-added-eu/_delete_by_query {'query':{'match_all':{}}}";
        node.createTenant("writer", "logs-added-eu", "'write'").checkStatus(deletion, 403);
        tenant.checkResponse(deletion, 200, "{'deleted':2}");

        admin.sendRequest(
                "POST /_data_stream/_modify {'actions':[{'remove_backing_index':{'data_stream':'logs-added-eu','index':'old'}}]}");
        tenant.checkStatus(scrollPage, 403);
        tenant.checkStatus(pointInTimeSearch, 403);
    }

    @Test
    void reportsThePrivilegeThatARequestNeeds() {
        String backingIndex = admin.sendRequest("POST /logs-asked-eu/_doc " + LINE)
                .required("_index")
                .asText();
        admin.sendRequest("PUT /aliased {'aliases':{'alias':{}}}");
        List<String> patterns = List.of("logs-asked-eu", ".ds-logs-asked-*", "aliased", "alias", "logs-*");
        for (String pattern : patterns) {
            RestChecker user = node.createTenant("reader-" + patterns.indexOf(pattern), pattern, "'read'");
            for (String name : List.of("logs-asked-eu", backingIndex, "aliased", "alias")) {
                assertThat(hasReadPrivilege(user, name))
                        .as("name=%s with a role for %s", name, pattern)
                        .isEqualTo(
                                user.exchangeRequest("GET /" + name + "/_count").isSuccessful());
            }
            assertThat(hasReadPrivilege(user, ".ds-logs-asked-*")).as(pattern).isEqualTo(pattern.equals("logs-*"));
        }
    }

    private static boolean hasReadPrivilege(RestChecker user, String name) {
        JsonNode answer = user.sendRequest(
                "POST /_security/user/_has_privileges {'index':[{'names':['" + name + "'],'privileges':['read']}]}");
        return answer.required("has_all_requested").asBoolean();
    }
}
