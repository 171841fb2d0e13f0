package io.seqstore.rest.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.settings.Setting;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.catalog.lifecycle.Finalizer;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import java.util.LinkedHashMap;
import java.util.Map;

/** Shows the progress of an upgrade, and finalizes it. */
public final class FeatureLevelEndpoints {
    private static final Setting<Integer> LEVEL = Setting.ofInt("level", 1, 1, Integer.MAX_VALUE);

    private FeatureLevelEndpoints() {}

    public static void register(Router router, ControllerClient controller, Finalizer finalizer) {
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_cluster/feature_level")
                .handleAsync(_ -> controller.fetchLatestMetadata().thenApplyAsync(FeatureLevelEndpoints::renderLevels));
        router.addRoute(Privilege.CLUSTER_ADMIN, "PUT", "/_cluster/feature_level/{level}")
                .handleBlocking(request -> {
                    int level = LEVEL.parseValue(request.getRequiredParameter("level"));
                    return renderLevels(finalizer.finalizeLevel(level, request.getAuthorizer()));
                });
    }

    static ObjectNode renderRelease(Release release) {
        return Json.MAPPER
                .createObjectNode()
                .put("release", release.version())
                .put("min_feature_level", release.minFeatureLevel())
                .put("max_feature_level", release.maxFeatureLevel());
    }

    private static RestResponse renderLevels(ClusterMetadata metadata) {
        ObjectNode response = Json.MAPPER
                .createObjectNode()
                .put("feature_level", FeatureLevels.getClusterLevel(metadata))
                .put("finalizable_level", FeatureLevels.getFinalizableLevel(metadata));
        ArrayNode releases = response.putArray("releases");
        Map<Release, ArrayNode> nodesByRelease = new LinkedHashMap<>();
        metadata.getNodes()
                .forEach(node -> nodesByRelease
                        .computeIfAbsent(
                                node.descriptor().release(),
                                release -> releases.addObject()
                                        .<ObjectNode>setAll(renderRelease(release))
                                        .putArray("nodes"))
                        .add(node.name()));
        return RestResponse.ofJson(response);
    }
}
