package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.tests.history.LiveDocument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Documents that only one client writes. Their state is known exactly until a write has an unknown outcome. */
final class DocumentGroup {
    private static final int CLIENT_ID_COUNT = 100;
    private static final int MAX_ID_COUNT = 150;

    /** The value of the field {@code group} in each document. */
    final long number;

    /** Empty for default routing. */
    final String routing;

    /** Client-supplied and generated ids, live or not. */
    final List<String> ids = new ArrayList<>();

    final Map<String, LiveDocument> liveDocuments = new HashMap<>();

    /** The highest {@code _version} of any document or tombstone. */
    long maxVersionNumber;

    DocumentGroup(long number) {
        this.number = number;
        routing = ThreadLocalRandom.current().nextInt(3) == 0 ? "tenant-" + number : "";
        IntStream.range(0, CLIENT_ID_COUNT).forEach(index -> ids.add(number + "-" + index));
    }

    boolean acceptsGeneratedIds() {
        return ids.size() < MAX_ID_COUNT;
    }

    /** Returns the start of a bulk action or an {@code _mget} item. */
    ObjectNode createMetadata() {
        ObjectNode metadata = Json.MAPPER.createObjectNode();
        return routing.isEmpty() ? metadata : metadata.put("routing", routing);
    }
}
