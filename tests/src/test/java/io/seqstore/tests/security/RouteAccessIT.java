package io.seqstore.tests.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.settings.Settings;
import io.seqstore.rest.Server;
import io.seqstore.tests.harness.RouteCase;
import io.seqstore.tests.harness.SecuredNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every route as a restricted user, as that user's key, and after their revocation. A new route needs a row in {@link RouteCase#TABLE}. */
class RouteAccessIT {
    private static final List<String> FOREIGN_NAMES = List.of("foreign-index", "foreign-alias", "logs-foreign-eu");
    private static final String FOREIGN_SOURCE = "{'@timestamp':'2027-01-01T00:00:00Z','classified':'classified'}";

    @Test
    void coversEveryRoute(@TempDir Path directory) throws Exception {
        Settings settings = new Settings(Map.of(
                "path.data",
                directory.resolve("data").toString(),
                "path.runtime",
                directory.resolve("runtime").toString(),
                "node.processors",
                "1",
                "http.port",
                "0",
                "transport.port",
                "0"));
        try (Server server = Server.start(settings)) {
            assertThat(RouteCase.readCases().stream().map(RouteCase::getRouteName))
                    .as("the routes in %s", RouteCase.TABLE)
                    .containsExactlyInAnyOrderElementsOf(server.listRoutes());
        }
    }

    @Test
    void revealsAndChangesNothingOfAnotherTenant(@TempDir Path directory) throws Exception {
        try (SecuredNode node = SecuredNode.start(TestCluster.builder(1), directory)) {
            RestChecker admin = node.admin();
            Map<String, String> variables = createForeignObjects(admin);
            List<JsonNode> foreignState = fetchForeignState(admin, variables);
            admin.sendRequest("POST /own-index/_doc?refresh=true {'message':'line'}");
            RestChecker user = node.createTenant("tenant", "own-*", "'all'");
            RestChecker key = createUnrestrictedKey(node, user);
            SoftAssertions softly = new SoftAssertions();
            Map<String, RouteCase> casesByRequest = new HashMap<>();
            for (String name : FOREIGN_NAMES) {
                variables.putAll(Map.of("index", name, "name", name));
                RouteCase.readCases()
                        .forEach(routeCase -> casesByRequest.put(routeCase.formatRequest(variables), routeCase));
            }

            casesByRequest.forEach((request, routeCase) -> Stream.of(user, key).forEach(caller -> {
                JsonResponse response = caller.exchangeRequest(request);
                softly.assertThat(response.status())
                        .as("%s: %s", request, response.text())
                        .isIn(routeCase.expectedStatuses());
                softly.assertThat(response.text())
                        .as(request)
                        .doesNotContain(Stream.concat(FOREIGN_NAMES.stream(), Stream.of("classified"))
                                .filter(secret -> !request.contains(secret))
                                .toArray(String[]::new));
            }));

            RestChecker deletedKey = createUnrestrictedKey(node, user);
            deletedKey.sendRequest("DELETE /_security/api_key {'owner':true}");
            admin.sendRequest("PUT /_security/role/tenant {}");
            casesByRequest
                    .keySet()
                    .forEach(request -> softly.assertThat(
                                    key.exchangeRequest(request).status())
                            .as("the key of a user without privileges: %s", request)
                            .isEqualTo(user.exchangeRequest(request).status()));
            checkUnauthorized(softly, deletedKey, casesByRequest);

            admin.sendRequest("DELETE /_security/user/tenant");
            checkUnauthorized(softly, user, casesByRequest);
            checkUnauthorized(softly, key, casesByRequest);
            softly.assertThat(fetchForeignState(admin, variables)).isEqualTo(foreignState);
            softly.assertAll();
        }
    }

    private static void checkUnauthorized(
            SoftAssertions softly, RestChecker revoked, Map<String, RouteCase> casesByRequest) {
        casesByRequest.forEach((request, routeCase) -> softly.assertThat(
                        revoked.exchangeRequest(request).status())
                .as("after the revocation: %s", request)
                .isEqualTo(routeCase.target().startsWith("/_health/") ? 200 : 401));
    }

    /** Only its owner's roles restrict it. */
    private static RestChecker createUnrestrictedKey(SecuredNode node, RestChecker owner) {
        return node.connectApiKey(
                owner.sendRequest(
                        "POST /_security/api_key {'name':'key','role_descriptors':{'all':{'cluster':['all'],'indices':[{'names':['*'],'privileges':['all']}]}}}"));
    }

    /** Returns the values of the table's variables. A document and an async search have the same {@code id}. */
    private static Map<String, String> createForeignObjects(RestChecker admin) {
        admin.sendRequest("PUT /foreign-index {'aliases':{'foreign-alias':{}}}");
        admin.sendRequest("POST /foreign-index/_doc?refresh=true " + FOREIGN_SOURCE);
        admin.sendRequest("POST /_security/api_key {'name':'classified','role_descriptors':{'role':{}}}");
        String id = admin.sendRequest(
                        "POST /foreign-index/_async_search?keep_on_completion=true&wait_for_completion_timeout=1m")
                .required("id")
                .asText();
        for (String name : List.of("foreign-index", "logs-foreign-eu")) {
            admin.sendRequest("PUT /" + name + "/_create/" + id + "?refresh=true " + FOREIGN_SOURCE);
        }
        return new HashMap<>(Map.of(
                "id",
                id,
                "scroll_id",
                admin.sendRequest("POST /foreign-index/_search?scroll=1h&size=1")
                        .required("_scroll_id")
                        .asText(),
                "pit_id",
                admin.sendRequest("POST /foreign-index/_pit?keep_alive=1h")
                        .required("id")
                        .asText(),
                "fields",
                "*",
                "metrics",
                "docs",
                "nodes",
                "_local",
                "block",
                "write",
                "new_index",
                "own-000002"));
    }

    private static List<JsonNode> fetchForeignState(RestChecker admin, Map<String, String> variables) {
        return List.of(
                admin.sendRequest("GET /*foreign*"),
                admin.sendRequest("GET /_data_stream/*foreign*"),
                admin.sendRequest("GET /_security/api_key?username=admin"),
                admin.sendRequest("GET /*foreign*/_search?version=true").required("hits"),
                admin.sendRequest("GET /_async_search/" + variables.get("id")),
                admin.sendRequest("POST /_search {'pit':{'id':'" + variables.get("pit_id") + "'}}")
                        .required("hits"));
    }
}
