package io.seqstore.tests.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Replays the cases in {@code src/test/resources/api-cases}. A case has {@code setup} requests, then a {@code request}
 * whose response must have {@code expected_status} and, at each JSON pointer in {@code expect}, the given value. A setup
 * request can {@code save} values of its response, for which later bodies write <code>"${NAME}"</code>.
 */
class ApiCasesIT {
    private static final Path CASE_DIRECTORY = Path.of("src/test/resources/api-cases");
    private static final JsonNode ABSENT = TextNode.valueOf("<absent>");

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(3);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @TestFactory
    List<DynamicTest> replaysCases() throws IOException {
        List<DynamicTest> tests = new ArrayList<>();
        try (Stream<Path> files = Files.list(CASE_DIRECTORY)) {
            for (Path file : files.sorted().toList()) {
                Json.MAPPER
                        .readTree(file.toFile())
                        .forEach(testCase -> tests.add(DynamicTest.dynamicTest(
                                testCase.required("name").asText(), () -> replayCase(testCase))));
            }
        }
        return tests;
    }

    private static void replayCase(JsonNode testCase) {
        String name = testCase.required("name").asText();
        Map<String, JsonNode> variables = new HashMap<>();
        try {
            for (JsonNode request : testCase.path("setup")) {
                JsonResponse response = sendRequest(request, variables);
                assertThat(response.status())
                        .as("%s: %s", name, response.text())
                        .isEqualTo(request.path("expected_status").asInt(response.status()));
                request.path("save")
                        .forEachEntry((variable, pointer) -> variables.put(
                                "\"${" + variable + "}\"", response.getJson().at(pointer.asText())));
            }
            for (int repetition = 0; repetition < testCase.path("repeat_count").asInt(1); repetition++) {
                JsonResponse response = sendRequest(testCase.required("request"), variables);
                assertThat(response.status())
                        .as("%s: %s", name, response.text())
                        .isEqualTo(testCase.required("expected_status").asInt());
                for (JsonNode expectation : testCase.path("expect")) {
                    JsonNode actual = response.getJson()
                            .at(expectation.required("pointer").asText());
                    assertThat(expectation
                                    .required("equals")
                                    .equals(ApiCasesIT::compareScalars, actual.isMissingNode() ? ABSENT : actual))
                            .as("%s: %s in %s", name, expectation, response.text())
                            .isTrue();
                }
            }
        } finally {
            testCase.path("teardown").forEach(request -> sendRequest(request, variables));
        }
    }

    private static int compareScalars(JsonNode left, JsonNode right) {
        return left.isNumber() && right.isNumber()
                ? left.decimalValue().compareTo(right.decimalValue())
                : left.equals(right) ? 0 : 1;
    }

    private static JsonResponse sendRequest(JsonNode request, Map<String, JsonNode> variables) {
        JsonNode body = request.path("body");
        String text = body.isTextual() ? body.asText() : body.toString();
        for (Map.Entry<String, JsonNode> variable : variables.entrySet()) {
            text = text.replace(variable.getKey(), variable.getValue().toString());
        }
        return cluster.getClient()
                .send(
                        request.required("method").asText(),
                        request.required("path").asText(),
                        body.isMissingNode() || body.isNull() ? null : text);
    }
}
