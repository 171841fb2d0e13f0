package io.seqstore.client.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.client.ClientResponse;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** Sets one field of loaded documents with {@code _update}, and checks that no get misses an acknowledged update. */
final class UpdateWorkload implements Workload {
    private static final int CHECKED_KEY_COUNT = 1_000;

    private record Update(long seqNo, long revision) {}

    private static final Update NO_UPDATE = new Update(-1, -1);

    private final RunContext context;
    private final LoadedKeys loadedKeys;
    private final Map<Integer, Update> latestUpdates = new ConcurrentHashMap<>();

    UpdateWorkload(RunContext context) throws IOException {
        this.context = context;
        loadedKeys = new LoadedKeys(context);
    }

    @Override
    public int getDocumentsPerRequest() {
        return 1;
    }

    @Override
    public int executeRequest(RequestSender sender, RandomGenerator random, int documentCount) throws IOException {
        int key = loadedKeys.sampleKey(random);
        boolean answered =
                random.nextInt(100) < context.options().getPercent ? checkKey(sender, key) : updateKey(sender, key);
        return answered ? 1 : 0;
    }

    @Override
    public void verifyFinalState() throws IOException {
        loadedKeys.verifyDocumentCount();
        RequestSender sender = new RequestSender(context, 0);
        for (int key : latestUpdates.keySet().stream().limit(CHECKED_KEY_COUNT).toList()) {
            checkKey(sender, key);
        }
    }

    private boolean updateKey(RequestSender sender, int key) throws IOException {
        long revision = context.nextDocumentNumber().getAndIncrement();
        sender.addAscii("{\"doc\":{\"revision\":" + revision + "}}");
        String path = loadedKeys.getIndexPath() + "/_update/" + context.formatId(key) + "?retry_on_conflict=1000";
        ClientResponse response = sender.sendRequest("POST", path, 1, false);
        if (response == null) {
            return false;
        }
        Update update = new Update(response.parseJson().path("_seq_no").asLong(-1), revision);
        context.ledger().checkRange("_seq_no of an update", update.seqNo, 0, Long.MAX_VALUE);
        latestUpdates.merge(key, update, (first, second) -> first.seqNo > second.seqNo ? first : second);
        return true;
    }

    private boolean checkKey(RequestSender sender, int key) throws IOException {
        Update acknowledged = latestUpdates.getOrDefault(key, NO_UPDATE);
        ClientResponse response = sender.sendRequest("GET", loadedKeys.getDocumentPath(key), 1, false);
        if (response == null) {
            return false;
        }
        JsonNode document = response.parseJson();
        long seqNo = document.path("_seq_no").asLong(-1);
        long revision = document.at("/_source/revision").asLong(-1);
        if (seqNo < acknowledged.seqNo || (seqNo == acknowledged.seqNo && revision != acknowledged.revision)) {
            context.ledger().recordWrongAnswer("expected " + acknowledged + " or a later one, found " + document);
        }
        if (document.path("_source") instanceof ObjectNode source) {
            source.remove("revision");
        }
        context.checkDocument(document, key);
        return true;
    }
}
