package io.seqstore.tests.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import io.seqstore.tests.http.JsonResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** Bulk bodies of unusual size or form. The nodes have a heap of 256 MB. */
class BulkApiIT extends SharedCluster {
    @Test
    void storesAMillionItemsOfOneBody() {
        first.checkText(
                "POST /million/_bulk?filter_path=errors " + "{'index':{}}\n{}\n".repeat(1_000_000), "{'errors':false}");
        first.sendRequest("DELETE /million");
    }

    @Test
    void storesABodyOfTinyItemsInOrder() {
        int itemCount = 260_000;
        String body = IntStream.range(0, itemCount)
                .mapToObj(i -> i % 1000 == 0 ? "{'index':{'_id':'a'}}\n{'n':" + i + "}\n" : "{'index':{}}\n{}\n")
                .collect(Collectors.joining());
        first.checkError("POST /tiny/_bulk " + body + "{'unknown':{}}\n", 400, "item 260001");
        first.checkStatus("GET /tiny", 404);

        JsonNode response = first.checkResponse(
                "POST /tiny/_bulk?refresh=true " + body + "{'index':{}}\ninvalid\n", 200, "{'errors':true}");

        JsonNode items = response.required("items");
        assertThat(items.size()).isEqualTo(itemCount + 1);
        assertThat(IntStream.rangeClosed(0, itemCount)
                        .filter(i -> items.get(i).path("index").has("error")))
                .containsExactly(itemCount);
        assertThat(items.get(259_000).at("/index/_version").asInt()).isEqualTo(260);
        second.checkResponse("GET /tiny/_doc/a", 200, "{'_source':{'n':259000}}");
        second.checkResponse("GET /tiny/_count", 200, "{'count':" + (itemCount - 259) + "}");
        first.checkText("POST /tiny/_bulk?filter_path=errors,items.*.error " + body, "{'errors':false}");
    }

    @Test
    void sendsAResponseThatExceedsTheHeap() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(first.client().getBaseUrl() + "/refused/_bulk?pipeline=" + "p".repeat(1024)))
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString("{\"index\":{}}\n{}\n".repeat(500_000)))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<InputStream> response = client.send(request, HttpResponse.BodyHandlers.ofInputStream());

            assertThat(response.statusCode()).isEqualTo(200);
            assertThat(response.body().transferTo(OutputStream.nullOutputStream()))
                    .isGreaterThan(500_000_000);
        }
        first.checkStatus("PUT /refused/_doc/1 {}", 201);
    }

    @Test
    void answersForMoreThanAThousandIndices() {
        String body = IntStream.range(0, 1500)
                .mapToObj(i -> "{'delete':{'_index':'absent-" + i + "','_id':'1'}}\n")
                .collect(Collectors.joining());

        JsonNode response = first.sendRequest("POST /_bulk " + body + "{'index':{'_index':'present'}}\n{}\n");

        assertThat(response.findValuesAsText("status"))
                .hasSize(1501)
                .containsOnly("404", "201")
                .endsWith("201");
    }

    @Test
    void acceptsTheActionLinesOfLoggingLibraries() {
        first.checkResponse("""
                POST /logs-library-default/_bulk {'index':{'op_type':'create','_id':'1'}}
                {}
                {'index':{'op_type':'create','_id':'1'}}
                {}
                {'index':{},'attempts':0}
                {}
                {'index':{'_id':'2'}}
                {}
                {'index':{'_id':'2'}}
                {}
                {'index':{'op_type':'delete','_id':'1'}}
                {}
                """, 200, """
                {'items':[{'create':{'status':201}},{'create':{'status':409}},{'index':{'status':201}},
                          {'index':{'status':201}},{'index':{'status':409}},{'index':{'status':400}}]}""");
        first.checkError("POST /library/_bulk {'index':{},'_id':'1'}\n{}\n", 400, "found key [_id]");
        first.checkError("POST /library/_bulk {'index':{},'delete':{}}\n{}\n", 400, "found key [delete]");
    }

    @Test
    void storesADocumentAfterAByteOrderMarkOrWithAnUnpairedSurrogate() {
        first.checkResponse(
                "POST /text/_bulk?refresh=true {'index':{'_id':'1'}}\n\uFEFF{'m':'first'}\n{'index':{'_id':'2'}}\n{'\\uddfd':1,'a\\ud83d':2,'\\ud83d\\ude00':3,'m':'ok'}\n",
                200,
                "{'errors':false}");

        second.checkText("GET /text/_source/1", "{'m':'first'}");
        second.checkText("GET /text/_source/2", "{'\\ufffd':1,'a\\ufffd':2,'\\ud83d\\ude00':3,'m':'ok'}");
        second.checkResponse("GET /text/_search?q=m:ok&_source=m", 200, "{'hits':{'hits':[{'_source':{'m':'ok'}}]}}");
    }

    @Test
    void decodesZstdAndBothFormsOfDeflate() throws IOException {
        byte[] body = "{\"index\":{}}\n{\"m\":\"text\"}\n".repeat(5000).getBytes(UTF_8);
        byte[] zstd = Zstd.compress(body);

        postEncodedBulk("zstd", zstd).requireSuccess();
        postEncodedBulk("deflate", deflateBytes(body, true)).requireSuccess();
        postEncodedBulk("deflate", deflateBytes(body, false)).requireSuccess();

        assertThat(postEncodedBulk("zstd", Arrays.copyOf(zstd, zstd.length - 1)).status())
                .isEqualTo(400);
        assertThat(postEncodedBulk("zstd", body).status()).isEqualTo(400);
        assertThat(postEncodedBulk("zstd", Zstd.compress(new byte[100 << 20])).status())
                .isEqualTo(413);
        assertThat(first.countDocuments("encoded")).isEqualTo(15_000);
    }

    @Test
    void refusesBytesAfterTheLastCompleteCompressedStream() throws IOException {
        byte[] body = "{\"delete\":{\"_index\":\"members\",\"_id\":\"1\"}}\n".getBytes(UTF_8);
        ByteArrayOutputStream gzip = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(gzip)) {
            output.write(body);
        }
        Map.of("gzip", gzip.toByteArray(), "zstd", Zstd.compress(body), "deflate", deflateBytes(body, false))
                .forEach((encoding, stream) -> {
                    byte[] twoStreams = ByteBuffer.allocate(2 * stream.length)
                            .put(stream)
                            .put(stream)
                            .array();
                    for (int length = stream.length + 1; length < twoStreams.length; length++) {
                        assertThat(postEncodedBulk(encoding, Arrays.copyOf(twoStreams, length))
                                        .status())
                                .as("%s with %s of %s bytes", encoding, length, twoStreams.length)
                                .isEqualTo(400);
                    }
                    assertThat(postEncodedBulk(encoding, twoStreams)
                                    .getJson()
                                    .path("items")
                                    .size())
                            .isEqualTo(encoding.equals("deflate") ? 0 : 2);
                });
    }

    private JsonResponse postEncodedBulk(String encoding, byte[] body) {
        return first.client()
                .withHeader("Content-Encoding", encoding)
                .withHeader("Content-Type", "application/json")
                .post("/encoded/_bulk", body);
    }

    private static byte[] deflateBytes(byte[] bytes, boolean isRaw) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, isRaw);
                OutputStream output = new DeflaterOutputStream(compressed, deflater)) {
            output.write(bytes);
        }
        return compressed.toByteArray();
    }
}
