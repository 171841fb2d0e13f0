package io.seqstore.rest.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.node.Node;
import io.seqstore.node.admin.CopyCounts;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.rest.http.HttpLimits;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Listings;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.indices.DataStreamEndpoints;
import io.seqstore.rest.indices.IndexParameters;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Node information, node statistics and index statistics. A node's name is also its id. */
public record StatisticsEndpoints(Node node, Catalog catalog, NodeStatistics nodeStatistics) {

    private static final String USAGE_SECTION = "usage";
    private static final long NODE_INFO_BYTES = 2048;

    public void register(Router router) {
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_cluster/stats")
                .acceptParameters("timeout")
                .handleBlocking(request -> ClusterStatistics.renderStatistics(
                        request,
                        node,
                        catalog.getMetadataAccess().fetchConfirmedMetadata().join(),
                        nodeStatistics));
        router.addRoute(
                        Privilege.AUTHENTICATED,
                        "GET",
                        "/_nodes",
                        "/_nodes/http",
                        "/_nodes/{nodes}",
                        "/_nodes/{nodes}/http")
                .acceptParameters("timeout", Listings.LOCAL_PARAMETER)
                .handleBlocking(this::getNodeInfo);
        router.addRoute(
                        Privilege.CLUSTER_MONITOR,
                        "GET",
                        "/_nodes/stats",
                        "/_nodes/stats/{metrics}",
                        "/_nodes/{nodes}/stats",
                        "/_nodes/{nodes}/stats/{metrics}")
                .acceptParameters("timeout", Listings.LOCAL_PARAMETER)
                .handleBlocking(this::getNodeStatistics);
        router.addRoute(
                        Privilege.MONITOR,
                        "GET",
                        "/_stats",
                        "/_stats/{metrics}",
                        "/{index}/_stats",
                        "/{index}/_stats/{metrics}")
                .acceptParameters(IndexOptions.PARAMETERS)
                .acceptParameters("level")
                .handleBlocking(this::getIndexStatistics);
        router.addRoute(Privilege.MONITOR, "GET", "/_data_stream/_stats", "/_data_stream/{name}/_stats")
                .acceptParameters(IndexOptions.PARAMETERS)
                .handleBlocking(this::getDataStreamStatistics);
    }

    private RestResponse getNodeInfo(RestRequest request) {

        List<NodeMetadata> nodes = selectNodes(request);
        LargeResponses.reserveMemory(request, NODE_INFO_BYTES * nodes.size());
        int maxContentBytes = HttpLimits.from(node.getSettings()).maxContentBytes();
        Map<String, ObjectNode> details = new HashMap<>();
        for (NodeMetadata member : nodes) {
            ObjectNode info = Json.MAPPER
                    .createObjectNode()
                    .put("version", node.getSettings().get(InfoEndpoints.COMPATIBLE_VERSION))
                    .put("build_flavor", "default")
                    .put("build_type", "seqstore")
                    .put("build_hash", "unknown")
                    .put("index_version", 0)
                    .put("transport_version", 0)
                    .putPOJO("component_versions", Map.of());
            info.putObject("http")
                    .put("publish_address", member.descriptor().httpEndpoint().toString())
                    .putPOJO("bound_address", List.of())
                    .put("max_content_length_in_bytes", maxContentBytes);
            info.set(
                    "seqstore",
                    FeatureLevelEndpoints.renderRelease(member.descriptor().release()));
            details.put(member.name(), info);
        }
        return renderNodes(nodes, details, List.of());
    }

    private RestResponse getNodeStatistics(RestRequest request) throws IOException {
        List<String> omittedSections = listOmittedSections(request, NodeStatistics.SECTIONS);
        List<NodeMetadata> nodes = selectNodes(request);
        LargeResponses.reserveMemory(request, NodeStatistics.REPORT_BYTES * nodes.size());
        return renderNodes(nodes, nodeStatistics.fetchStatistics(nodes), omittedSections);
    }

    private static List<String> listOmittedSections(RestRequest request, List<String> sections) {
        List<String> requested = request.getListParameter("metrics");
        if (requested.isEmpty() || requested.contains("_all")) {
            return List.of();
        }
        if (!sections.containsAll(requested)) {
            throw StoreException.ofIllegalArgument(
                    "metrics " + requested + " are not all supported; expected any of " + sections);
        }
        return sections.stream().filter(section -> !requested.contains(section)).toList();
    }

    List<NodeMetadata> selectNodes(RestRequest request) {
        List<String> patterns = Arrays.stream(request.getParameter("nodes", "*").split(","))
                .map(selector -> switch (selector) {
                    case "_all" -> "*";
                    case "_local" -> node.getName();
                    case "_master" -> requireNonNullElse(node.getController().getLeaderName(), "");

                    default -> selector;
                })
                .toList();
        ClusterMetadata local = catalog.getMetadataAccess().getMetadata();
        // A node knows itself without a quorum.
        ClusterMetadata metadata = patterns.equals(List.of(node.getName())) && local.findNode(node.getName()) != null
                ? local
                : Listings.fetchMetadata(catalog.getMetadataAccess(), request);
        for (String selector : request.getListParameter("nodes")) {
            if (patterns.contains(selector)
                    && !selector.startsWith("-")
                    && metadata.getNodes().stream().noneMatch(member -> Wildcards.matches(selector, member.name()))) {
                throw StoreException.ofIllegalArgument(
                        "[" + selector + "] matches no node name, and other node selectors are not supported");
            }
        }
        return metadata.getNodes().stream()
                .filter(member -> member.isReachable() && Wildcards.isSelected(patterns, member.name()))
                .toList();
    }

    private RestResponse renderNodes(
            List<NodeMetadata> nodes, Map<String, ObjectNode> details, List<String> omittedSections) {
        ObjectNode response = Json.MAPPER.createObjectNode();
        response.putObject("_nodes")
                .put("total", nodes.size())
                .put("successful", details.size())
                .put("failed", nodes.size() - details.size());
        ObjectNode descriptions = response.put(
                        "cluster_name", node.getSettings().get(NodeSettings.CLUSTER_NAME))
                .putObject("nodes");
        for (NodeMetadata member : nodes) {
            ObjectNode detail = details.get(member.name());
            if (detail != null) {
                addNode(descriptions, member).setAll(detail.remove(omittedSections));
            }
        }
        return RestResponse.ofJson(response);
    }

    /** Adds the description of {@code member} to {@code nodes}, and returns it. */
    static ObjectNode addNode(ObjectNode nodes, NodeMetadata member) {
        return nodes.putObject(member.name())
                .put("name", member.name())
                .put("transport_address", member.transportEndpoint().toString())
                .put("host", member.transportEndpoint().host())
                .put("ip", member.transportEndpoint().host())
                .putPOJO("roles", listRoles(member))
                .putPOJO("attributes", Map.of("rack", member.rack()));
    }

    /** Returns Elasticsearch's names for the roles, in which a controller is a master. */
    public static List<String> listRoles(NodeMetadata member) {
        return Stream.of("data", "master")
                .filter(role -> role.equals("data")
                        ? member.descriptor().hasDataRole()
                        : member.descriptor().hasControllerRole())
                .toList();
    }

    private RestResponse getIndexStatistics(RestRequest request) {
        String level = request.getChoiceParameter("level", "indices", "cluster", "shards");
        List<String> omittedSections = listOmittedSections(
                request, List.of("docs", "shard_stats", "store", "indexing", "merges", USAGE_SECTION));
        Catalog.ResolvedIndices resolved = IndexParameters.resolveIndices(catalog, request);
        IndexParameters.reserveCopyReports(request, resolved.indices());
        // The name of an index is resolved without the controllers.
        CompletableFuture<Boolean> quorum = catalog.getMetadataAccess().confirmQuorum();
        List<CopyStatistics> copies =
                node.getAdminService().getCopyStatistics(resolved.indices()).join();
        boolean isConfirmed = !omittedSections.contains(USAGE_SECTION) && quorum.join();
        ClusterMetadata latest = catalog.getMetadataAccess().getMetadata();
        UsageReport report = resolved.indices().stream().allMatch(index -> latest.findIndex(index.indexId()) != null)
                ? UsageReport.ofCopies(latest, isConfirmed, copies)
                : UsageReport.ofCopies(resolved.metadata(), /* isConfirmed= */ false, copies);
        ObjectNode response = createResponse(resolved.metadata(), resolved.indices(), copies);
        ObjectNode totals = response.putObject("_all");
        addTotals(totals, copies, omittedSections);
        if (!omittedSections.contains(USAGE_SECTION)) {
            report.addUsage(totals, resolved.indices());
        }
        if (level.equals("cluster")) {
            return RestResponse.ofJson(response);
        }
        ObjectNode descriptions = response.putObject("indices");
        for (IndexMetadata index : resolved.indices()) {
            descriptions.set(
                    index.name(),
                    LargeResponses.deferNode(
                            () -> renderIndex(index, report, level.equals("shards"), omittedSections)));
        }
        return LargeResponses.ofJson(request, 200, response);
    }

    private RestResponse getDataStreamStatistics(RestRequest request) {
        ClusterMetadata metadata =
                catalog.getMetadataAccess().fetchConfirmedMetadata().join();
        Map<String, List<IndexMetadata>> indicesByStream = new TreeMap<>();
        for (String name : DataStreamEndpoints.selectDataStreams(metadata, request)) {
            IndexGroup stream = requireNonNull(IndexGroup.ENTRIES.findValue(metadata, name));
            indicesByStream.put(
                    name,
                    stream.listIndexNames().stream().map(metadata::getIndex).toList());
        }
        List<IndexMetadata> indices =
                indicesByStream.values().stream().flatMap(List::stream).toList();
        IndexParameters.reserveCopyReports(request, indices);
        LargeResponses.reserveElements(request, 4L * indicesByStream.size());
        List<CopyStatistics> copies =
                node.getAdminService().getCopyStatistics(indices).join();
        UsageReport report = UsageReport.ofCopies(metadata, /* isConfirmed= */ true, copies);
        ObjectNode response = createResponse(metadata, indices, copies)
                .put("data_stream_count", indicesByStream.size())
                .put("backing_indices", indices.size())
                .put(
                        "total_store_size_bytes",
                        copies.stream().mapToLong(CopyStatistics::storeBytes).sum());
        ArrayNode streams = response.putArray("data_streams");
        indicesByStream.forEach((name, backingIndices) -> {
            // The Java client refuses a data stream without maximum_timestamp.
            ObjectNode stream = streams.addObject()
                    .put("data_stream", name)
                    .put("backing_indices", backingIndices.size())
                    .put("maximum_timestamp", DerivedIndices.UNMEASURED);
            stream.put(
                    "store_size_bytes", report.addUsage(stream, backingIndices).storeBytes());
        });
        return LargeResponses.ofJson(request, 200, response);
    }

    private static ObjectNode createResponse(
            ClusterMetadata metadata, List<IndexMetadata> indices, List<CopyStatistics> copies) {
        return Json.MAPPER
                .createObjectNode()
                .putPOJO(
                        "_shards",
                        new CopyCounts(
                                CopyCounts.countCopies(indices),
                                copies.size(),
                                countSilentCopies(metadata, indices, copies)));
    }

    /** Counts the started copies that did not report, and so are missing from the sums. */
    private static int countSilentCopies(
            ClusterMetadata metadata, List<IndexMetadata> indices, List<CopyStatistics> copies) {
        long reportedCount = copies.stream()
                .filter(copy -> IndexArchive.findArchive(metadata, copy.status().shardId()) != null
                        || metadata.isCopyStarted(
                                metadata.getShard(copy.status().shardId()), copy.nodeName()))
                .count();
        return (int) Math.max(0, ClusterHealth.ofIndices(metadata, indices).activeShards() - reportedCount);
    }

    private static ObjectNode renderIndex(
            IndexMetadata index, UsageReport report, boolean includesShards, List<String> omittedSections) {
        List<CopyStatistics> copies = report.getCopies(index);
        ObjectNode description = Json.MAPPER.createObjectNode().put("uuid", Long.toString(index.indexId()));
        addTotals(description, copies, omittedSections);
        if (!omittedSections.contains(USAGE_SECTION)) {
            report.addUsage(description, List.of(index));
        }
        if (includesShards) {
            ObjectNode shards = description.putObject("shards");
            copies.forEach(copy -> shards.withArrayProperty(
                            Integer.toString(copy.status().shardId().shardNumber()))
                    .add(LargeResponses.deferNode(() -> renderCopy(copy).remove(omittedSections))));
        }
        return description;
    }

    private static void addTotals(ObjectNode target, List<CopyStatistics> copies, List<String> omittedSections) {
        target.set(
                "primaries",
                NodeStatistics.sumCopies(copies.stream()
                                .filter(copy -> copy.status().primary())
                                .toList())
                        .remove(omittedSections));
        target.set("total", NodeStatistics.sumCopies(copies).remove(omittedSections));
    }

    private static ObjectNode renderCopy(CopyStatistics copy) {
        ObjectNode description = NodeStatistics.sumCopies(List.of(copy));
        description
                .putObject("routing")
                .put("state", copy.status().inSync() ? "STARTED" : "INITIALIZING")
                .put("primary", copy.status().primary())
                .put("node", copy.nodeName());
        description
                .putObject("seq_no")
                .put("max_seq_no", copy.status().maxSeqNo())
                .put("local_checkpoint", copy.status().localCheckpoint())
                .put("global_checkpoint", copy.status().globalCheckpoint());
        return description;
    }
}
