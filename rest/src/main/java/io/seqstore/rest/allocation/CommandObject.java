package io.seqstore.rest.allocation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.Set;

/** A JSON object with a fixed set of field names. Its errors name {@code description} and the field. */
record CommandObject(String description, JsonNode json, Set<String> allowedFields) {
    CommandObject {
        for (var field : json.properties()) {
            if (!allowedFields.contains(field.getKey())) {
                throw StoreException.ofIllegalArgument(
                        "field [" + field.getKey() + "] of " + description + " is not supported");
            }
        }
    }

    String getString(String field) {
        if (!json.path(field).isTextual()) {
            throw StoreException.ofIllegalArgument(description + " requires the string field [" + field + "]");
        }
        return json.path(field).textValue();
    }

    /** Returns the shard that the fields {@code index} and {@code shard} name. */
    ShardMetadata getShard(ClusterMetadata metadata) {
        IndexMetadata index = metadata.getIndex(getString("index"));
        JsonNode number = json.path("shard");
        if (!number.isInt() || number.intValue() < 0 || number.intValue() >= index.getShardCount()) {
            throw StoreException.ofIllegalArgument(description
                    + " requires the field [shard] with an integer from 0 to " + (index.getShardCount() - 1));
        }
        return metadata.getShard(new ShardId(index.indexId(), number.intValue()));
    }
}
