package io.seqstore.rest.cat;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.search.SearchRequest;
import io.seqstore.node.search.SearchResult;
import io.seqstore.rest.cat.CatTable.Bytes;
import io.seqstore.rest.cluster.HealthEndpoint;
import io.seqstore.rest.cluster.NodeStatistics;
import io.seqstore.rest.cluster.StatisticsEndpoints;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Listings;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.indices.IndexParameters;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Routes the {@code _cat} endpoints, and builds the tables about the cluster, its nodes and its aliases. */
public record CatEndpoints(Node node, Catalog catalog, HealthEndpoint health, NodeStatistics nodeStatistics) {
    private static final CatTable<NodeRow> NODES = new CatTable<NodeRow>()
            .addColumn("ip,i", row -> row.member.transportEndpoint().host())
            .addColumn("heap.percent,hp", row -> row.readNumber("/jvm/mem/heap_used_percent"))
            .addColumn("cpu", row -> row.readNumber("/os/cpu/percent"))
            .addColumn("load_1m,l", row -> row.readNumber("/os/cpu/load_average/1m"))
            .addColumn(
                    "node.role,r,role",
                    row -> StatisticsEndpoints.listRoles(row.member).stream()
                            .map(role -> role.substring(0, 1))
                            .collect(Collectors.joining()))
            .addColumn("master,m", row -> row.isLeader ? "*" : "-")
            .addColumn("rack", row -> row.member.rack())
            .addColumn("name,n,id", row -> row.member.name())
            .addOptionalColumn(
                    "http_address,http", row -> row.member.descriptor().httpEndpoint())
            .addOptionalColumn("state", row -> row.member.state())
            .addOptionalColumn("incarnation", row -> row.member.incarnation())
            .addOptionalColumn("shards", row -> row.readNumber("/indices/shard_stats/total_count"))
            .addOptionalColumn("heap.current,hc", row -> row.readBytes("/jvm/mem/heap_used_in_bytes"))
            .addOptionalColumn("heap.max,hm", row -> row.readBytes("/jvm/mem/heap_max_in_bytes"))
            .addOptionalColumn("disk.used,du", NodeRow::readUsedDiskBytes)
            .addOptionalColumn("disk.used_percent,dup", NodeRow::readUsedDiskPercent)
            .addOptionalColumn("disk.avail,d", row -> row.readBytes("/fs/total/available_in_bytes"))
            .addOptionalColumn("disk.total,dt", row -> row.readBytes("/fs/total/total_in_bytes"))
            .addOptionalColumn(
                    "uptime,u",
                    row -> row.readNumber("/jvm/uptime_in_millis")
                            .map(millis -> Duration.ofMillis(millis.longValue())));

    private static final CatTable<NodeRow> ALLOCATION = new CatTable<NodeRow>()
            .addColumn("shards,s", row -> row.readNumber("/indices/shard_stats/total_count"))
            .addColumn("disk.indices,di", row -> row.readBytes("/indices/store/size_in_bytes"))
            .addColumn("disk.used,du", NodeRow::readUsedDiskBytes)
            .addColumn("disk.avail,da", row -> row.readBytes("/fs/total/available_in_bytes"))
            .addColumn("disk.total,dt", row -> row.readBytes("/fs/total/total_in_bytes"))
            .addColumn("disk.percent,dp", row -> row.readUsedDiskPercent().map(Double::longValue))
            .addColumn("host,h", row -> row.member.transportEndpoint().host())
            .addColumn("ip", row -> row.member.transportEndpoint().host())
            .addColumn("node,n", row -> row.member.name());

    private static final CatTable<Map.Entry<String, Templates.Header>> TEMPLATES = new CatTable<
                    Map.Entry<String, Templates.Header>>()
            .addColumn("name,n", Map.Entry::getKey)
            .addColumn("index_patterns,t", row -> row.getValue().patterns())
            .addColumn("order,o,p", row -> row.getValue().priority())
            .addColumn("version,v", row -> row.getValue().version() instanceof Number version ? version : null)
            .addColumn("composed_of,c", row -> row.getValue().componentNames());

    private static final CatTable<NodeMetadata> LEADER = new CatTable<NodeMetadata>()
            .addColumn("id", NodeMetadata::name)
            .addColumn("host,h", member -> member.transportEndpoint().host())
            .addColumn("ip", member -> member.transportEndpoint().host())
            .addColumn("node,n", NodeMetadata::name);

    private static final CatTable<AliasRow> ALIASES = new CatTable<AliasRow>()
            .addColumn("alias,a", AliasRow::alias)
            .addColumn("index,i,idx", row -> row.member.indexName())
            .addOptionalColumn("filter,f", row -> row.member.filterJson() == null ? "-" : "*")
            .addColumn("is_write_index,w", row -> Objects.toString(row.member.isWriteIndex(), "-"));

    private record AliasRow(String alias, IndexGroup.Member member) {}

    private record NodeRow(NodeMetadata member, boolean isLeader, Optional<JsonNode> statistics) {
        Optional<Number> readNumber(String pointer) {
            return statistics.map(values -> values.at(pointer).numberValue());
        }

        Optional<Bytes> readUsedDiskBytes() {
            return statistics.map(
                    values -> new Bytes(values.at("/fs/total/total_in_bytes").asLong()
                            - values.at("/fs/total/available_in_bytes").asLong()));
        }

        Optional<Double> readUsedDiskPercent() {
            return readUsedDiskBytes()
                    .flatMap(used -> readNumber("/fs/total/total_in_bytes")
                            .map(total -> 100.0 * used.byteCount() / total.doubleValue()));
        }

        Optional<Bytes> readBytes(String pointer) {
            return readNumber(pointer).map(byteCount -> new Bytes(byteCount.longValue()));
        }
    }

    public void register(Router router) {
        router.addRoute(Privilege.AUTHENTICATED, "GET", "/_cat")
                .handleBlocking(request -> RestResponse.ofText(
                        200,
                        Stream.of(
                                        "aliases",
                                        "allocation",
                                        "count",
                                        "health",
                                        "indices",
                                        "master",
                                        "nodes",
                                        "recovery",
                                        "shards",
                                        "templates")
                                .collect(Collectors.joining("\n/_cat/", "/_cat/", "\n"))));
        addTableRoute(router, Privilege.AUTHENTICATED, "/_cat/health").handleBlocking(this::renderHealth);
        addTableRoute(router, Privilege.CLUSTER_MONITOR, "/_cat/nodes")
                .acceptParameters("full_id")
                .handleBlocking(request -> NODES.renderRows(request, fetchNodeRows(request, member -> true)));
        addTableRoute(router, Privilege.CLUSTER_MONITOR, "/_cat/allocation")
                .handleBlocking(request -> ALLOCATION.renderRows(
                        request,
                        fetchNodeRows(request, member -> member.descriptor().hasDataRole())));
        router.addRoute(Privilege.READ, "GET,POST", "/_cat/count", "/_cat/count/{index}")
                .acceptParameters(CatTable.PARAMETERS)
                .acceptParameters(IndexParameters.READ_PARAMETERS)
                .handleBlocking(this::renderCount);
        addTableRoute(router, Privilege.CLUSTER_MONITOR, "/_cat/templates", "/_cat/templates/{name}")
                .handleBlocking(this::renderTemplates);
        addTableRoute(router, Privilege.CLUSTER_MONITOR, "/_cat/master").handleBlocking(this::renderLeader);
        addTableRoute(router, Privilege.CLUSTER_MONITOR, "/_cat/aliases", "/_cat/aliases/{name}")
                .handleBlocking(this::renderAliases);
        addTableRoute(router, Privilege.MONITOR, "/_cat/shards", "/_cat/shards/{index}")
                .handleBlocking(request -> fetchCopyTables(request).renderShards(request));
        addTableRoute(router, Privilege.MONITOR, "/_cat/recovery", "/_cat/recovery/{index}")
                .acceptParameters("active_only")
                .handleBlocking(request -> fetchCopyTables(request).renderRecoveries(request));
        addTableRoute(router, Privilege.MONITOR, "/_cat/indices", "/_cat/indices/{index}")
                .acceptParameters("health")
                .handleBlocking(request -> fetchCopyTables(request)
                        .renderIndices(request, catalog.getMetadataAccess().checkQuorum()));
    }

    private static Router.RouteBuilder addTableRoute(Router router, Privilege privilege, String... paths) {
        return router.addRoute(privilege, "GET", paths)
                .acceptParameters(CatTable.PARAMETERS)
                .acceptParameters(IndexParameters.READ_PARAMETERS);
    }

    private CopyTables fetchCopyTables(RestRequest request) {
        Catalog.ResolvedIndices resolved = IndexParameters.resolveListedIndices(catalog, request);
        IndexParameters.reserveCopyReports(request, resolved.indices());
        return new CopyTables(
                resolved.metadata(),
                resolved.indices(),
                node.getAdminService().getCopyStatistics(resolved.indices()).join());
    }

    /** rsyslog stops sending while this fails, so it answers without a controller quorum, as writes do. */
    private RestResponse renderHealth(RestRequest request) {
        boolean hasQuorum = catalog.getMetadataAccess().checkQuorum();
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        return CatEndpoints.<JsonNode>createTimestampedTable()
                .addColumn("cluster,cl", row -> row.get("cluster_name").asText())
                .addColumn("status,st", row -> row.get("status").asText())
                .addColumn("node.total,nt", row -> row.get("number_of_nodes"))
                .addColumn("node.data,nd", row -> row.get("number_of_data_nodes"))
                .addColumn("shards,sh", row -> row.get("active_shards"))
                .addColumn("pri,p", row -> row.get("active_primary_shards"))
                .addColumn("relo,r", row -> row.get("relocating_shards"))
                .addColumn("init,i", row -> row.get("initializing_shards"))
                .addColumn("unassign,u", row -> row.get("unassigned_shards"))
                .addColumn(
                        "active_shards_percent,asp",
                        row -> String.format(
                                Locale.ROOT,
                                "%.1f%%",
                                row.get("active_shards_percent_as_number").asDouble()))
                .renderRows(request, List.of(health.renderHealth(metadata, metadata.getIndices(), hasQuorum)));
    }

    private static <R> CatTable<R> createTimestampedTable() {
        Instant now = Instant.ofEpochMilli(FaultPoints.getWallClockMillis());
        return new CatTable<R>()
                .addColumn("epoch,t", row -> now.getEpochSecond())
                .addColumn(
                        "timestamp,ts",
                        row -> DateTimeFormatter.ofPattern("HH:mm:ss").format(now.atOffset(ZoneOffset.UTC)));
    }

    private SearchRequest createCountRequest(RestRequest request) {
        Catalog.ResolvedIndices resolved = IndexParameters.resolveIndices(catalog, request);
        List<IndexMetadata> indices = resolved.indices();
        indices.forEach(RestoreBlock::requireRestored);
        ObjectNode body = Json.MAPPER.createObjectNode().put("size", 0).put("track_total_hits", true);
        return new SearchRequest(
                indices,
                resolved.filters().applyFilters(body, indices, request.getBody()::reserveMemory),
                null,
                List.of(),
                false,
                null);
    }

    private RestResponse renderCount(RestRequest request) throws IOException, InterruptedException {
        try (SearchTask task = node.getSearchService().createTask()) {
            SearchResult result = node.getSearchService().executeSearch(() -> createCountRequest(request), task);
            return CatEndpoints.<SearchResult>createTimestampedTable()
                    .addColumn("count,dc", SearchResult::getTotalHits)
                    .renderRows(request, List.of(result));
        }
    }

    private RestResponse renderTemplates(RestRequest request) {
        List<String> patterns = List.of(request.getParameter("name", "*").split(","));
        ClusterMetadata metadata = Listings.fetchMetadata(catalog.getMetadataAccess(), request);
        return TEMPLATES.renderRows(
                request,
                Templates.listHeaders(metadata)
                        .filter(entry -> Wildcards.isSelected(patterns, entry.getKey()))
                        .toList());
    }

    private List<NodeRow> fetchNodeRows(RestRequest request, Predicate<NodeMetadata> isSelected) throws IOException {
        List<NodeMetadata> members = Listings.fetchMetadata(catalog.getMetadataAccess(), request).getNodes().stream()
                .filter(isSelected.and(NodeMetadata::isReachable))
                .toList();
        LargeResponses.reserveMemory(request, NodeStatistics.REPORT_BYTES * members.size());
        Map<String, ObjectNode> statistics = nodeStatistics.fetchStatistics(members);
        String leaderName = node.getController().getLeaderName();
        return members.stream()
                .map(member -> new NodeRow(
                        member, member.name().equals(leaderName), Optional.ofNullable(statistics.get(member.name()))))
                .toList();
    }

    private RestResponse renderLeader(RestRequest request) {
        ClusterMetadata metadata =
                catalog.getMetadataAccess().fetchConfirmedMetadata().join();
        NodeMetadata leader =
                metadata.findNode(requireNonNullElse(node.getController().getLeaderName(), ""));
        if (leader == null) {
            throw new StoreException(503, "master_not_discovered_exception", "no controller leader has registered");
        }
        return LEADER.renderRows(request, List.of(leader));
    }

    private RestResponse renderAliases(RestRequest request) {
        List<String> patterns = List.of(request.getParameter("name", "*").split(","));
        List<AliasRow> rows = new ArrayList<>();
        IndexGroup.ENTRIES
                .getValues(Listings.fetchMetadata(catalog.getMetadataAccess(), request))
                .forEach((name, group) -> {
                    if (!group.isDataStream() && Wildcards.isSelected(patterns, name)) {
                        LargeResponses.reserveElements(request, group.members().size());
                        group.members().forEach(member -> rows.add(new AliasRow(name, member)));
                    }
                });
        return ALIASES.renderRows(request, rows);
    }
}
