package io.seqstore.tests.security;

import static io.seqstore.tests.harness.ReleaseBuild.PREVIOUS_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.SecuredNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** An API key has no more privileges, and no larger share of a node, than the user who created it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TenantKeysIT {
    private static final int MAX_SCROLL_COUNT = 16;
    private static final String KEY_CREATION = "POST /_security/api_key {'name':'key'}";

    private SecuredNode node;
    private RestChecker admin;

    @BeforeAll
    void startNode(@TempDir Path directory) throws Exception {
        node = SecuredNode.start(
                TestCluster.builder(1)
                        .withHeap("256m")
                        .withSetting("search.max_open_scroll_context", Integer.toString(MAX_SCROLL_COUNT)),
                directory);
        admin = node.admin();
        admin.sendRequest("POST /shared/_doc?refresh=true {}");
    }

    @AfterAll
    void stopNode() {
        node.close();
    }

    /** Parsed, the first body takes 50 times its size, and the second 13 times. */
    @Test
    void boundsTheHeapOfStoredAndDeletedKeys(@TempDir Path directory) throws Exception {
        String metadata =
                "{'value':[" + String.join(",", Collections.nCopies(158, "[".repeat(50) + "]".repeat(50))) + "]}";
        String role = "{'indices':[{'names':['logs-*'],'privileges':['read']}],'metadata':" + metadata + "}";
        String nestedCreation =
                "POST /_security/api_key {'name':'key','metadata':%s,'role_descriptors':{'a':%2$s,'b':%2$s,'c':%2$s}}"
                        .formatted(metadata, role);
        String patternCreation = "POST /_security/api_key {'name':'key','role_descriptors':{'a':{'indices':[{'names':["
                + "'a',".repeat(16_000) + "'logs-*'],'privileges':['read']}]}}}";
        try (SecuredNode ownNode = SecuredNode.start(TestCluster.builder(1).withHeap("256m"), directory)) {
            RestChecker tenant = ownNode.createTenant("tenant", "logs-*", "'read'");
            for (String creation : List.of(nestedCreation, patternCreation)) {
                for (int count = 0; count < 400; count++) {
                    JsonNode key = tenant.sendRequest(creation);
                    ownNode.connectApiKey(key).sendRequest("GET /logs-*/_count");
                    if (count < 300) {
                        tenant.sendRequest("DELETE /_security/api_key {'ids':[" + key.required("id") + "]}");
                    }
                }
                assertThat(tenant.sendRequest("DELETE /_security/api_key {'owner':true}")
                                .required("invalidated_api_keys"))
                        .hasSize(100);
            }
        }
    }

    @Test
    void limitsTheDepthOfMetadata() {
        RestChecker tenant = node.createTenant("nester", "none", "'read'");
        tenant.checkStatus(formatNestedCreation(998), 400);
        tenant.checkStatus(formatNestedCreation(100), 400);
        tenant.checkStatus(formatNestedCreation(99), 200);
        assertThat(admin.checkStatus("GET /_security/api_key", 200).text()).contains("[".repeat(99) + "]".repeat(99));
    }

    private static String formatNestedCreation(int arrayDepth) {
        return "POST /_security/api_key {'name':'deep','metadata':{'value':" + "[".repeat(arrayDepth)
                + "]".repeat(arrayDepth) + "}}";
    }

    @Test
    void followsTheCurrentRolesOfTheOwner() {
        RestChecker tenant = node.createTenant("narrowed", "shared", "'read','write'");
        RestChecker key = node.connectApiKey(tenant.sendRequest(KEY_CREATION));
        key.checkStatus("POST /shared/_doc {}", 201);

        admin.sendRequest("PUT /_security/role/narrowed {'indices':[{'names':['*'],'privileges':['read']}]}");
        key.checkStatus("POST /shared/_doc {}", 403);
        key.checkStatus("GET /other/_count", 403);
        key.checkStatus("GET /shared/_count", 200);

        admin.sendRequest("PUT /_security/user/narrowed {'password':'another password'}");
        key.checkStatus("GET /shared/_count", 200);
        admin.sendRequest("PUT /_security/user/narrowed {'roles':[]}");
        key.checkStatus("GET /shared/_count", 403);
    }

    @Test
    void deletesTheKeysOfATenantWithIt() {
        RestChecker key = node.connectApiKey(
                node.createTenant("deleted", "shared", "'read'").sendRequest(KEY_CREATION));
        key.checkStatus("GET /shared/_count", 200);

        admin.sendRequest("DELETE /_security/user/deleted");
        key.checkStatus("GET /shared/_count", 401);
        admin.checkResponse("GET /_security/api_key?username=deleted", 200, "{'api_keys':[]}");
        node.createTenant("deleted", "shared", "'read'");
        key.checkStatus("GET /shared/_count", 401);
    }

    @Test
    void keepsTheKeysThatAnAdministratorIssuedUntilTheirDeletionByUsername() {
        String creation = "POST /_security/api_key {'name':'issued','role_descriptors':{'role':{'cluster':['all']}}}";
        RestChecker key = node.connectApiKey(
                node.createUser("issuer", "{'cluster':['all']}").sendRequest(creation));
        RestChecker derivedKey = node.connectApiKey(key.sendRequest(creation));

        admin.sendRequest("DELETE /_security/user/issuer");
        key.checkStatus("GET /_nodes", 200);
        assertThat(admin.sendRequest("DELETE /_security/api_key {'username':'issuer'}")
                        .has("warnings"))
                .isFalse();
        key.checkStatus("GET /", 401);
        derivedKey.checkStatus("GET /", 401);
    }

    @Test
    void leavesScrollsAndPointsInTimeForOthers() {
        RestChecker first = node.createTenant("first", "shared", "'read'");
        RestChecker second = node.createTenant("second", "shared", "'read'");
        RestChecker third = node.createTenant("third", "shared", "'read'");
        for (String request : List.of("POST /shared/_search?scroll=1h", "POST /shared/_pit?keep_alive=1h")) {
            for (int keyNumber = 0; keyNumber < MAX_SCROLL_COUNT; keyNumber++) {
                RestChecker key = node.connectApiKey(first.sendRequest(KEY_CREATION));
                JsonResponse response;
                do {
                    response = key.exchangeRequest(request);
                } while (response.isSuccessful());
                assertThat(response.status()).as(response.text()).isEqualTo(429);
                if (keyNumber == 0) {
                    second.checkStatus(request, 200);
                }
            }
            third.checkStatus(request, 200);
        }
        admin.sendRequest("DELETE /_search/scroll/_all");
        admin.sendRequest("DELETE /_pit/_all");
    }

    @Test
    void closesOnlyTheScrollsAndPointsInTimeOfADeletedUser() {
        RestChecker deleted = node.createTenant("departing", "shared", "'read'");
        RestChecker remaining = node.createTenant("remaining", "shared", "'read'");
        for (RestChecker owner : List.of(
                deleted,
                node.connectApiKey(deleted.sendRequest(KEY_CREATION)),
                node.connectApiKey(remaining.sendRequest(KEY_CREATION)))) {
            owner.sendRequest("POST /shared/_search?scroll=1h");
            owner.sendRequest("POST /shared/_pit?keep_alive=1h");
        }

        remaining.sendRequest("DELETE /_security/api_key {'owner':true}");
        admin.sendRequest("DELETE /_security/user/departing");
        deleted.checkStatus("GET /", 401);
        // The node has run its listeners for the deletion before it applies a later change.
        admin.sendRequest("PUT /_security/role/after-deletion {}");

        admin.checkResponse("DELETE /_search/scroll/_all", 200, "{'num_freed':1}");
        admin.checkResponse("DELETE /_pit/_all", 200, "{'num_freed':1}");
    }

    /** The node has 16 MB for results, so eight shares of at least half of the remainder leave less than one result. */
    @Test
    void leavesBackgroundTasksForOthersAndReleasesThoseOfARevokedKey() {
        admin.sendRequest("POST /large/_doc?refresh=true {'payload':'" + "x".repeat(500_000) + "'}");
        String search = "POST /large/_async_search?keep_on_completion=true&wait_for_completion_timeout=1m";
        RestChecker other = node.createTenant("other", "large", "'read'");
        RestChecker tenant = node.createTenant("retainer", "large", "'read'");
        for (int keyNumber = 0; keyNumber < 8; keyNumber++) {
            RestChecker key = node.connectApiKey(tenant.sendRequest(KEY_CREATION));
            for (int count = 0; count < Math.max(1, 20 >> keyNumber); count++) {
                key.exchangeRequest(search);
            }
        }
        String oldestId = other.sendRequest(search).required("id").asText();

        // These exceed a quarter of the memory, which is the share beside the first tenant.
        admin.sendRequest("DELETE /_security/user/retainer");
        for (int count = 0; count < 11; count++) {
            other.sendRequest(search);
        }
        other.checkStatus("GET /_async_search/" + oldestId, 200);
    }

    @Test
    void deletesByUsernameAKeyFromBeforeTheFinalization(@TempDir Path directory) throws Exception {
        String previousBuild = ReleaseBuild.getClassPath(PREVIOUS_VERSION);
        try (SecuredNode ownNode = SecuredNode.start(TestCluster.builder(1).withClassPath(previousBuild), directory)) {
            String creation =
                    "POST /_security/api_key {'name':'laptop','role_descriptors':{'monitor':{'cluster':['monitor']}}}";
            RestChecker operator = ownNode.createUser("operator", "{'cluster':['all']}");
            String unownedId = operator.sendRequest(creation).required("id").asText();
            restartWithThisBuild(ownNode);
            RestChecker earlierKey = ownNode.connectApiKey(operator.sendRequest(creation));

            ownNode.cluster().stopNodes("node-1");
            ownNode.cluster().setClassPath("node-1", previousBuild);
            ownNode.startProcess();
            earlierKey.checkStatus("GET /_cluster/health", 200);

            restartWithThisBuild(ownNode);
            Polling.retryUntilSuccess(
                    "the finalization", () -> ownNode.admin().sendRequest("PUT /_cluster/feature_level/3"));
            RestChecker laterKey = ownNode.connectApiKey(operator.sendRequest(creation));
            JsonNode deletion = ownNode.admin().sendRequest("DELETE /_security/api_key {'username':'operator'}");
            laterKey.checkStatus("GET /_cluster/health", 401);
            earlierKey.checkStatus("GET /_cluster/health", 401);
            assertThat(deletion.path("warnings").toString()).contains(unownedId);
        }
    }

    @Test
    void handlesTheKeysThatRelease4Stored(@TempDir Path directory) throws Exception {
        try (SecuredNode ownNode = SecuredNode.start(
                TestCluster.builder(1).withClassPath(ReleaseBuild.getClassPath("0.4.0")), directory)) {
            RestChecker key = ownNode.connectApiKey(
                    ownNode.createTenant("tenant", "*", "'read'").sendRequest(formatNestedCreation(998)));
            ownNode.admin().sendRequest("DELETE /_security/user/tenant");
            key.checkStatus("GET /", 200);

            restartWithThisBuild(ownNode);
            ownNode.admin().checkStatus("GET /_security/api_key", 200);
            ownNode.admin().checkStatus("GET /_security/api_key?pretty&filter_path=api_keys.metadata", 200);
            key.checkStatus("GET /", 401);
            ownNode.createTenant("tenant", "*", "'read'");
            key.checkStatus("GET /", 401);
        }
    }

    private static void restartWithThisBuild(SecuredNode securedNode) throws Exception {
        securedNode.cluster().stopNodes("node-1");
        ReleaseBuild.selectThisBuild(securedNode.cluster(), "node-1");
        securedNode.startProcess();
    }
}
