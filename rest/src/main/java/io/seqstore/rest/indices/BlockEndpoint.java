package io.seqstore.rest.indices;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.WriteBlocks;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** {@code PUT /INDEX/_block/write}. */
public final class BlockEndpoint {
    private final MetadataAccess metadataAccess;
    private final WriteBlocks writeBlocks;

    public BlockEndpoint(MetadataAccess metadataAccess, WriteBlocks writeBlocks) {
        this.metadataAccess = metadataAccess;
        this.writeBlocks = writeBlocks;
    }

    public void register(Router router) {
        router.addRoute(Privilege.ADMIN, "PUT", "/{index}/_block/{block}")
                .acceptParameters(IndexParameters.CHANGE_PARAMETERS)
                .handleBlocking(this::addBlock);
    }

    private RestResponse addBlock(RestRequest request) {
        String block = request.getRequiredParameter("block");
        if (!block.equals("write")) {
            throw StoreException.ofIllegalArgument("block [" + block + "] is not supported; only [write] is");
        }
        Duration timeout = IndexParameters.getTimeout(request);
        List<IndexMetadata> indices = new ArrayList<>();
        metadataAccess.commitChanges(metadata -> {
            indices.clear();
            indices.addAll(
                    IndexParameters.createResolver(metadata, request).resolveIndices(request.getParameter("index")));
            indices.forEach(RestoreBlock::requireRestored);
            return indices.stream()
                    .filter(index -> !index.settings().get(IndexSettings.BLOCKS_WRITE))
                    .<MetadataChange>map(index -> new MetadataChange.UpdateSettings(
                            index.indexId(), Map.of(IndexSettings.BLOCKS_WRITE.key(), "true"), List.of()))
                    .toList();
        });
        Set<Long> settledIds = writeBlocks.waitUntilSettled(
                indices.stream().map(IndexMetadata::indexId).toList(), timeout);
        boolean isAcknowledged = settledIds.size() == indices.size();
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("acknowledged", isAcknowledged)
                .put("shards_acknowledged", isAcknowledged);
        ArrayNode results = body.putArray("indices");
        for (IndexMetadata index : indices) {
            results.addObject().put("name", index.name()).put("blocked", settledIds.contains(index.indexId()));
        }
        return RestResponse.ofJson(body);
    }
}
