package io.seqstore.client.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.client.ClientResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Gets loaded documents, singly or with {@code _mget}, and compares each source. */
final class GetWorkload implements AsyncWorkload {
    private static final String SOURCE_KEY = "\"_source\":";

    private final RunContext context;
    private final LoadedKeys loadedKeys;

    GetWorkload(RunContext context) throws IOException {
        this.context = context;
        loadedKeys = new LoadedKeys(context);
    }

    @Override
    public int getDocumentsPerRequest() {
        return context.options().idsPerGet;
    }

    @Override
    public CompletableFuture<Integer> startRequest(RequestSender sender, RandomGenerator random) {
        int[] keys = new int[getDocumentsPerRequest()];
        Arrays.setAll(keys, index -> loadedKeys.sampleKey(random));
        CompletableFuture<Optional<ClientResponse>> response;
        if (keys.length == 1) {
            response = sender.startRequest("GET", loadedKeys.getDocumentPath(keys[0]), 1, false);
        } else {
            sender.addAscii(Arrays.stream(keys)
                    .mapToObj(context::formatId)
                    .collect(Collectors.joining("\",\"", "{\"ids\":[\"", "\"]}")));
            response = sender.startRequest("POST", loadedKeys.getIndexPath() + "/_mget", keys.length, false);
        }
        return response.thenApply(received -> {
            received.ifPresent(documents -> checkResponse(documents, keys));
            return received.isPresent() ? keys.length : 0;
        });
    }

    @Override
    public void verifyFinalState() throws IOException {
        loadedKeys.verifyDocumentCount();
    }

    private void checkResponse(ClientResponse response, int[] keys) {
        if (hasExactSources(new String(response.body(), UTF_8), keys)) {
            return;
        }
        try {
            JsonNode body = response.parseJson();
            for (int index = 0; index < keys.length; index++) {
                context.checkDocument(
                        keys.length == 1 ? body : body.path("docs").path(index), keys[index]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether the response has the sources of {@code keys} verbatim and in order, which avoids parsing it. */
    private boolean hasExactSources(String response, int[] keys) {
        int position = 0;
        for (int key : keys) {
            String expected = SOURCE_KEY + context.documents().getDocument(key) + "}";
            position = response.indexOf(SOURCE_KEY, position);
            if (!response.startsWith(expected, position)) {
                return false;
            }
            position += expected.length();
        }
        return true;
    }
}
