package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of privileges, rate limits and the isolation of tenants. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KnownAccessBugsIT {
    private static final int MAX_SCROLL_COUNT = 16;
    private static final String LINE = "{'@timestamp':'2027-01-01T00:00:00Z'}";

    private SecuredNode node;
    private RestChecker admin;

    @BeforeAll
    void startNode(@TempDir Path directory) throws Exception {
        node = SecuredNode.start(
                TestCluster.builder(1)
                        .withSetting(
                                "path.repo", directory.resolve("repositories").toString())
                        .withSetting("search.max_open_scroll_context", Integer.toString(MAX_SCROLL_COUNT)),
                directory);
        admin = node.admin();
    }

    @AfterAll
    void stopNode() {
        node.close();
    }

    @Test
    void takesASnapshotOfATenantsLongSettingName() {
        RestChecker tenant = node.createTenant("configurer", "configured-*", "'create_index'");
        admin.sendRequest("PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}");
        String creation = "PUT /configured-%d {'settings':{'codec.%s':'value'}}";
        String snapshot = "PUT /_snapshot/backups/%s?wait_for_completion=true {'indices':'configured-*'}";
        tenant.sendRequest(creation.formatted(1, "k".repeat(100)));
        admin.checkStatus(snapshot.formatted("first"), 200);
        assertThat(tenant.exchangeRequest(creation.formatted(2, "k".repeat(49_990)))
                        .status())
                .isIn(200, 400);
        expectFailure("access-5", () -> admin.checkStatus(snapshot.formatted("second"), 200));
    }

    @Test
    void leavesScrollsForOthersBesideTheKeysOfOneTenant() {
        admin.sendRequest("POST /scrolled/_doc?refresh=true {}");
        RestChecker first = node.createTenant("first", "scrolled", "'read'");
        RestChecker second = node.createTenant("second", "scrolled", "'read'");
        RestChecker third = node.createTenant("third", "scrolled", "'read'");
        String request = "POST /scrolled/_search?scroll=1h";
        for (int keyNumber = 0; keyNumber < MAX_SCROLL_COUNT; keyNumber++) {
            RestChecker key = node.connectApiKey(first.sendRequest("POST /_security/api_key {'name':'scroller'}"));
            JsonResponse response;
            do {
                response = key.exchangeRequest(request);
            } while (response.isSuccessful());
            assertThat(response.status()).as(response.text()).isEqualTo(429);
            if (keyNumber == 0) {
                second.checkStatus(request, 200);
            }
        }
        expectFailure("access-7", () -> third.checkStatus(request, 200));
        admin.sendRequest("DELETE /_search/scroll/_all");
    }

    @Test
    void listsKeysBesideOneWithDeepMetadata() {
        RestChecker tenant = node.createTenant("nester", "none", "'read'");
        admin.checkStatus("GET /_security/api_key", 200);
        JsonResponse creation = tenant.exchangeRequest("POST /_security/api_key {'name':'deep','metadata':{'value':"
                + "[".repeat(998) + "]".repeat(998) + "}}");
        assertThat(creation.status()).isIn(200, 400);
        expectFailure("access-13", () -> admin.checkStatus("GET /_security/api_key", 200));
    }

    @Test
    void deletesByQueryInAnAddedBackingIndex() {
        RestChecker tenant = node.createTenant("deleter", "logs-added-eu", "'read','write'");
        admin.sendRequest("POST /logs-added-eu/_doc?refresh=true " + LINE);
        admin.sendRequest("POST /old/_doc?refresh=true " + LINE);
        String request = "POST /logs-added-eu/_delete_by_query {'query':{'match_all':{}}}";
        tenant.checkStatus(request, 200);
        admin.sendRequest(
                "POST /_data_stream/_modify {'actions':[{'add_backing_index':{'data_stream':'logs-added-eu','index':'old'}}]}");
        tenant.checkStatus("GET /logs-added-eu/_search", 200);
        expectFailure("access-14", () -> tenant.checkStatus(request, 200));
    }

    @Test
    void reportsTheRealPrivilegeOnABackingIndex() {
        String backingIndex = admin.sendRequest("POST /logs-asked-eu/_doc " + LINE)
                .required("_index")
                .asText();
        BiConsumer<RestChecker, String> checkAnswer = (user, name) -> {
            JsonNode answer = user.sendRequest("POST /_security/user/_has_privileges {'index':[{'names':['" + name
                    + "'],'privileges':['read']}]}");
            assertThat(answer.required("has_all_requested").asBoolean())
                    .isEqualTo(user.exchangeRequest("GET /" + name + "/_count").isSuccessful());
        };
        RestChecker streamReader = node.createTenant("stream-reader", "logs-asked-eu", "'read'");
        RestChecker indexReader = node.createTenant("index-reader", ".ds-logs-asked-*", "'read'");
        checkAnswer.accept(streamReader, "logs-asked-eu");
        expectFailure("access-15", () -> checkAnswer.accept(streamReader, backingIndex));
        expectFailure("access-15", () -> checkAnswer.accept(indexReader, backingIndex));
    }

    @Test
    void leavesShardsForOthersBesideOneIndex(@TempDir Path directory) throws Exception {
        try (SecuredNode ownNode = SecuredNode.start(TestCluster.builder(1).withHeap("1g"), directory)) {
            RestChecker first = ownNode.createTenant("first", "first-*", "'create_index'");
            RestChecker second = ownNode.createTenant("second", "logs-second-*", "'write'");
            second.checkStatus("POST /logs-second-eu/_doc " + LINE, 201);
            // With that backing index, this reaches the limit of 5,000 copies.
            first.exchangeRequest("PUT /first-1?wait_for_active_shards=0 {'settings':{'number_of_shards':4999}}");
            expectFailure("access-18", () -> second.checkStatus("POST /logs-second-us/_doc " + LINE, 201));
        }
    }
}
