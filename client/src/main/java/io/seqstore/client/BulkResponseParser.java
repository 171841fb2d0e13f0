package io.seqstore.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the items of a bulk response without building a tree. */
public final class BulkResponseParser {
    /** One item. Fields that {@code filter_path} removed are -1 or null. */
    public record ItemResult(
            int status,
            long seqNo,
            @Nullable String id,
            @Nullable String error) {
        /** A delete of an absent document has status 404 and no error. */
        public boolean isAcknowledged() {
            return error == null && (status / 100 == 2 || status == 404);
        }
    }

    private BulkResponseParser() {}

    /** Throws unless the response has exactly {@code expectedItemCount} items. */
    public static List<ItemResult> parseItems(byte[] body, int expectedItemCount) throws IOException {
        List<ItemResult> items = new ArrayList<>(expectedItemCount);
        try (JsonParser parser = RestClient.MAPPER.createParser(body)) {
            parser.nextToken();
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                parser.nextToken();
                while (field.equals("items") && parser.nextToken() == JsonToken.START_OBJECT) {
                    parser.nextFieldName();
                    parser.nextToken();
                    items.add(parseItem(parser));
                    parser.nextToken();
                }
                parser.skipChildren();
            }
        }
        if (items.size() != expectedItemCount) {
            throw new IllegalStateException(
                    "bulk response has " + items.size() + " items, expected " + expectedItemCount);
        }
        return items;
    }

    private static ItemResult parseItem(JsonParser parser) throws IOException {
        int status = -1;
        long seqNo = -1;
        String id = null;
        String error = null;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            switch (field) {
                case "status" -> status = parser.getIntValue();
                case "_seq_no" -> seqNo = parser.getLongValue();
                case "_id" -> id = parser.getValueAsString();
                case "error" -> {
                    JsonNode cause = parser.readValueAsTree();
                    error = cause.path("type").asText() + ": "
                            + cause.path("reason").asText();
                }
                default -> parser.skipChildren();
            }
        }
        return new ItemResult(status, seqNo, id, error);
    }
}
