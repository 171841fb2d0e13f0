package io.seqstore.tests.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.http.JsonResponse;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends requests and checks their responses. In all JSON given to it, a single quote stands for a double quote. */
public record RestChecker(JsonClient client) {
    /** Sends a {@code request} such as {@code PUT /index {'settings':{}}}, and requires a 2xx status. */
    public JsonNode sendRequest(String request) {
        return exchangeRequest(request).requireSuccess();
    }

    /** Requires {@code expectedStatus}, and a body with every field of {@code expectedJson}. Arrays must have equal lengths. */
    public JsonNode checkResponse(String request, int expectedStatus, String expectedJson) {
        JsonResponse response = checkStatus(request, expectedStatus);
        assertThat(containsFields(response.getJson(), parseJson(expectedJson)))
                .as("%s returned %s, expected %s", response.request(), response.text(), expectedJson)
                .isTrue();
        return response.getJson();
    }

    public void checkError(String request, int expectedStatus, String expectedText) {
        assertThat(checkStatus(request, expectedStatus).getJson().path("error").toString())
                .contains(expectedText);
    }

    /** Requires status 200 and exactly {@code expectedText}. */
    void checkText(String request, String expectedText) {
        assertThat(checkStatus(request, 200).text()).isEqualTo(expectedText.replace('\'', '"'));
    }

    public JsonResponse checkStatus(String request, int expectedStatus) {
        JsonResponse response = exchangeRequest(request);
        assertThat(response.status())
                .as("%s returned %s", response.request(), response.text())
                .isEqualTo(expectedStatus);
        assertThat(response.headers().firstValue("X-Elastic-Product")).contains("Elasticsearch");
        return response;
    }

    public long countDocuments(String indexExpression) {
        sendRequest("POST /" + indexExpression + "/_refresh");
        return sendRequest("GET /" + indexExpression + "/_count")
                .required("count")
                .asLong();
    }

    /** Stores searchable documents whose ids are their indices in {@code sources}. */
    public void indexDocuments(String index, List<String> sources) {
        String body = IntStream.range(0, sources.size())
                .mapToObj(id -> "{'index':{'_id':'" + id + "'}}\n" + sources.get(id) + "\n")
                .collect(Collectors.joining());
        assertThat(sendRequest("POST /" + index + "/_bulk?refresh=true " + body)
                        .required("errors")
                        .asBoolean())
                .isFalse();
    }

    public JsonResponse exchangeRequest(String request) {
        String[] parts = request.split("\\s", 3);
        return client.send(parts[0], parts[1], parts.length == 3 ? parts[2].replace('\'', '"') : null);
    }

    private static JsonNode parseJson(String json) {
        try {
            return Json.MAPPER.readTree(json.replace('\'', '"'));
        } catch (IOException failure) {
            throw new IllegalArgumentException(failure);
        }
    }

    private static boolean containsFields(JsonNode actual, JsonNode expected) {
        if (expected.isArray()) {
            return actual.isArray()
                    && actual.size() == expected.size()
                    && IntStream.range(0, expected.size())
                            .allMatch(i -> containsFields(actual.get(i), expected.get(i)));
        }
        return expected.isObject()
                ? actual.isObject()
                        && expected.propertyStream()
                                .allMatch(field -> containsFields(actual.path(field.getKey()), field.getValue()))
                : expected.equals(actual);
    }
}
