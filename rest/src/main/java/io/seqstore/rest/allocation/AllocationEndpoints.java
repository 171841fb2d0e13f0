package io.seqstore.rest.allocation;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.allocation.AllocationExplainer;
import io.seqstore.controller.allocation.NodeReadiness;
import io.seqstore.controller.allocation.NodeSelector;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.state.Command;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.ReadinessQuery;
import io.seqstore.node.catalog.lifecycle.ReplicaExpansion;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.security.CertificateMonitor;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routes of this package. Reads fetch the newest committed metadata, because operators act on their answers. */
public final class AllocationEndpoints {
    private static final int MAX_LISTED_SHARDS = 100;

    private final ControllerClient controller;

    private final AdminService admin;
    private final CertificateMonitor certificates;
    private final ReadinessQuery readiness;

    private AllocationEndpoints(
            ControllerClient controller,
            AdminService admin,
            CertificateMonitor certificates,
            ReadinessQuery readiness) {
        this.readiness = readiness;
        this.admin = admin;
        this.certificates = certificates;
        this.controller = controller;
    }

    public static void register(
            Router router,
            ControllerClient controller,
            AdminService admin,
            CertificateMonitor certificates,
            ReadinessQuery readiness) {
        var endpoints = new AllocationEndpoints(controller, admin, certificates, readiness);
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET,POST", "/_cluster/allocation/explain")
                .acceptBody()
                .acceptParameters("include_yes_decisions")
                .handleAsync(request -> {
                    ObjectNode body = request.parseJsonBody();
                    return endpoints.renderLatest(
                            request, metadata -> ExplanationRenderer.renderExplanation(admin, metadata, body));
                });
        router.addRoute(Privilege.CLUSTER_ADMIN, "POST", "/_cluster/reroute")
                .acceptBody()
                .handleAsync(endpoints::rerouteShard);
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_cluster/safe_to_stop")
                .acceptParameters("nodes", "rack")
                .handleAsync(request -> controller
                        .changeVoters(null, null)
                        .thenCompose(membership -> endpoints.renderLatest(
                                request, metadata -> endpoints.renderStopSafety(metadata, membership, request))));
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_cluster/drain/{node}")
                .handleAsync(
                        request -> endpoints.renderLatest(request, metadata -> renderDrainStatus(metadata, request)));
        router.addRoute(Privilege.CLUSTER_ADMIN, "PUT,DELETE", "/_cluster/drain/{node}")
                .handleAsync(request -> request.getAuthorizer()
                        .executeCommand(
                                controller,
                                new Command.SetDraining(
                                        getNodeName(request),
                                        request.getMethod().equals("PUT")))
                        .thenApply(metadata -> RestResponse.ofJson(renderDrainStatus(metadata, request))));
        router.addRoute(Privilege.CLUSTER_ADMIN, "DELETE", "/_cluster/nodes/{node}")
                .handleAsync(endpoints::removeNode);
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_cluster/controllers")
                .handleAsync(request -> controller.changeVoters(null, null).thenApply(endpoints::renderMembership));
        router.addRoute(Privilege.CLUSTER_ADMIN, "PUT,DELETE", "/_cluster/controllers/{node}")
                .handleAsync(endpoints::changeVoters);
    }

    private CompletableFuture<RestResponse> renderLatest(
            RestRequest request, Function<ClusterMetadata, ObjectNode> renderer) {
        return controller
                .fetchLatestMetadata()
                .thenApplyAsync(
                        metadata -> LargeResponses.ofJson(request, 200, renderer.apply(metadata)),
                        Thread::startVirtualThread);
    }

    private CompletableFuture<RestResponse> rerouteShard(RestRequest request) {
        ObjectNode body = request.parseJsonBody();
        return controller
                .fetchLatestMetadata()
                .thenCompose(_ -> RerouteParser.parseCommand(admin, controller::getMetadata, body))
                .thenCompose(command -> request.getAuthorizer().executeCommand(controller, command))
                .thenApply(metadata -> RestResponse.ofAcknowledged());
    }

    private CompletableFuture<RestResponse> removeNode(RestRequest request) {
        String nodeName = getNodeName(request);
        return controller
                .fetchLatestMetadata()
                .thenApply(metadata -> metadata.getNode(nodeName))
                .thenCompose(_ -> controller.changeVoters(null, null))
                .thenCompose(membership -> {
                    if (membership.voters().stream()
                            .anyMatch(voter -> voter.name().equals(nodeName))) {
                        throw StoreException.ofIllegalArgument("node [" + nodeName
                                + "] is a voting controller: first call DELETE /_cluster/controllers/" + nodeName);
                    }
                    return request.getAuthorizer().executeCommand(controller, new Command.RemoveNode(nodeName));
                })
                .thenApplyAsync(metadata -> renderRemoval(metadata, nodeName));
    }

    private static RestResponse renderRemoval(ClusterMetadata metadata, String nodeName) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("acknowledged", true)
                .put("removed", metadata.findNode(nodeName) == null);
        ArrayNode keptCopies = body.putArray("kept_copies");
        metadata.getShardsOfNode(nodeName).stream()
                .limit(MAX_LISTED_SHARDS)
                .forEach(shard -> keptCopies.add(metadata.describeShard(shard.shardId())));
        return RestResponse.ofJson(body);
    }

    private CompletableFuture<RestResponse> changeVoters(RestRequest request) {
        return controller
                .fetchLatestMetadata()
                .thenCompose(metadata -> {
                    EntryConditions conditions = request.getAuthorizer().createConditions(metadata);
                    NodeMetadata node = metadata.getNode(getNodeName(request));
                    if (request.getMethod().equals("DELETE")) {
                        return controller.changeVoters(null, node.name(), conditions);
                    } else if (!node.isLive() || !node.descriptor().hasControllerRole()) {
                        throw StoreException.ofIllegalArgument(
                                "node [" + node.name() + "] is not a live node with the controller role");
                    }
                    return controller.changeVoters(node.getAddress(), null, conditions);
                })
                .thenApply(this::renderMembership);
    }

    private RestResponse renderMembership(ControllerMembership membership) {
        ObjectNode body = Json.MAPPER.createObjectNode().put("leader", membership.leaderName());
        ArrayNode voters = body.putArray("controllers");
        List<String> activeVoters = membership.listActiveVoters(controller.getMetadata());
        for (NodeAddress voter : membership.voters()) {
            voters.addObject()
                    .put("name", voter.name())
                    .put("transport_address", voter.endpoint().toString())
                    .put("live", activeVoters.contains(voter.name()));
        }
        return RestResponse.ofJson(body);
    }

    private static ObjectNode renderDrainStatus(ClusterMetadata metadata, RestRequest request) {
        NodeMetadata node = metadata.getNode(getNodeName(request));
        List<ShardMetadata> shards = metadata.getShardsOfNode(node.name());
        long blockedCount = shards.stream()
                .filter(shard -> ClusterHealth.ofShard(metadata, shard).relocatingShards() == 0
                        && !hasReplacement(metadata, shard, node)
                        && metadata.getNodes().stream()
                                .allMatch(target -> NodeSelector.findObstacle(target, shard) != null))
                .count();
        return Json.MAPPER
                .createObjectNode()
                .put("node", node.name())
                .put("draining", node.draining())
                .put("remaining_copies", shards.size())
                .put("copies_without_target", blockedCount);
    }

    /** The replacement of a copy that is not started is no relocation. */
    private static boolean hasReplacement(ClusterMetadata metadata, ShardMetadata shard, NodeMetadata node) {
        IndexMetadata index = metadata.getIndex(shard.shardId().indexId());
        return shard.assignedCopies().stream()
                        .map(copy -> metadata.getNode(copy.nodeName()))
                        .filter(holder -> !holder.equals(node) && holder.isLive() && !holder.draining())
                        .count()
                > ReplicaExpansion.computeNextReplicaCount(index, metadata);
    }

    /** Blocks. */
    private ObjectNode renderStopSafety(
            ClusterMetadata metadata, ControllerMembership membership, RestRequest request) {
        Set<String> nodeNames = new TreeSet<>();
        String rack = request.getParameter("rack");
        metadata.getNodes().stream()
                .filter(node -> node.rack().equals(rack))
                .forEach(node -> nodeNames.add(node.name()));
        if (rack != null && nodeNames.isEmpty()) {
            throw new StoreException(404, "resource_not_found_exception", "no such rack [" + rack + "]");
        }
        request.getListParameter("nodes")
                .forEach(name -> nodeNames.add(metadata.getNode(name).name()));
        if (nodeNames.isEmpty()) {
            throw StoreException.ofIllegalArgument("one of the parameters [nodes] and [rack] is required");
        }
        List<String> obstacles = metadata.getShards().stream()
                .map(shard -> AllocationExplainer.findStopObstacle(metadata, shard, nodeNames))
                .filter(Objects::nonNull)
                .toList();
        List<NodeAddress> voters = membership.voters();
        List<String> activeNames = membership.listActiveVoters(metadata);
        int remainingVoterCount = controller
                .getVoterLinks()
                .countMaxVotes(voters.stream()
                        .filter(voter -> activeNames.contains(voter.name()) && !nodeNames.contains(voter.name()))
                        .toList())
                .join();
        boolean keepsQuorum = remainingVoterCount > voters.size() / 2;
        boolean keepsReadyNode = readiness.keepsReadyNode(metadata, nodeNames).join();
        List<String> unlinkedNodes = findUnlinkedNodes(metadata, nodeNames);
        List<String> rejoinObstacles = certificates.listRejoinObstacles(metadata, nodeNames);
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put(
                        "safe",
                        keepsQuorum
                                && keepsReadyNode
                                && unlinkedNodes.isEmpty()
                                && obstacles.isEmpty()
                                && rejoinObstacles.isEmpty());
        nodeNames.forEach(body.putArray("nodes")::add);
        ArrayNode reasons = body.put("keeps_controller_quorum", keepsQuorum)
                .put("blocking_shard_count", obstacles.size())
                .putArray("reasons");
        rejoinObstacles.forEach(reasons::add);
        if (!keepsQuorum) {
            reasons.add("only " + remainingVoterCount + " of " + voters.size() + " controllers would remain connected");
        }
        if (!keepsReadyNode) {
            reasons.add("none of the remaining data nodes is ready");
        }
        if (!unlinkedNodes.isEmpty()) {
            reasons.add("the remaining data nodes " + unlinkedNodes + " do not reach each other");
        }
        obstacles.stream().limit(MAX_LISTED_SHARDS).forEach(reasons::add);
        return body;
    }

    /** Returns the two data nodes that would need their link and lack it, or none. A third could relay. Blocks. */
    private List<String> findUnlinkedNodes(ClusterMetadata metadata, Set<String> stoppedNodes) {
        List<String> remainingNodes = NodeReadiness.listRemainingNodes(metadata, stoppedNodes);
        boolean needsLink = remainingNodes.size() == 2
                && NodeReadiness.listRemainingNodes(metadata, Set.of()).size() > 2
                && metadata.streamShardsOfNode(remainingNodes.getFirst())
                        .anyMatch(
                                shard -> remainingNodes.stream().allMatch(name -> shard.findAssignedCopy(name) != null)
                                        && metadata.getIndex(shard.shardId().indexId())
                                                        .settings()
                                                        .getMinInSyncCopies()
                                                > 1);
        if (!needsLink) {
            return List.of();
        }
        List<NodeAddress> addresses = remainingNodes.stream()
                .map(name -> metadata.getNode(name).getAddress())
                .toList();
        return controller.getVoterLinks().areAllLinked(addresses).join() ? List.of() : remainingNodes;
    }

    private static String getNodeName(RestRequest request) {
        return request.getRequiredParameter("node");
    }
}
