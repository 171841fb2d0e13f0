package io.seqstore.rest.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.CapacityLimit;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.name.IndexResources;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.indices.IndexParameters;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code _cluster/health}.
 *
 * @param membership completes once this node has joined, since older metadata may show its previous process as in sync
 */
public record HealthEndpoint(
        String clusterName, MetadataAccess metadataAccess, Supplier<CompletableFuture<?>> membership) {
    private static final Pattern NODE_COUNT = Pattern.compile("(>=|<=|>|<|ge|le|gt|lt|)\\(?(\\d+)\\)?");

    public void register(Router router) {
        router.addRoute(Privilege.AUTHENTICATED, "GET", "/_cluster/health", "/_cluster/health/{index}")
                .acceptParameters("wait_for_status", "wait_for_nodes", "wait_for_active_shards", "wait_for_events")
                .acceptParameters("wait_for_no_relocating_shards", "wait_for_no_initializing_shards")
                .acceptParameters("timeout", "master_timeout", "level", "local")
                .handleBlocking(this::getHealth);
    }

    private RestResponse getHealth(RestRequest request) {
        String level = request.getChoiceParameter("level", "cluster", "indices", "shards");
        Predicate<ClusterMetadata> condition = parseCondition(request);
        membership.get().join();
        boolean isLocal = request.getBooleanParameter("local", false);
        ClusterMetadata metadata = isLocal
                ? metadataAccess.getMetadata()
                : metadataAccess.fetchConfirmedMetadata().join();
        boolean waits = !condition.test(metadata);
        Optional<ClusterMetadata> satisfying =
                waits ? waitForCondition(request, condition, metadata) : Optional.of(metadata);
        // The quorum can be lost during the wait.
        boolean hasQuorum = !(isLocal || waits) || metadataAccess.checkQuorum();
        boolean timedOut =
                satisfying.isEmpty() || (!hasQuorum && parseWorstStatus(request) != ClusterHealth.Status.RED);
        metadata = satisfying.orElseGet(metadataAccess::getMetadata);
        List<IndexMetadata> indices = findIndices(metadata, request);
        ObjectNode response = renderHealth(metadata, requireNonNullElse(indices, List.of()), hasQuorum)
                .put("timed_out", timedOut);
        CapacityLimit.listWarnings(metadata)
                .forEach(warning ->
                        response.withArrayProperty("capacity_warnings").add(warning));
        if (indices == null) {
            response.put("status", "red");
        } else if (!level.equals("cluster")) {
            LargeResponses.reserveElements(request, indices.size());
            ClusterMetadata reported = metadata;
            ObjectNode descriptions = response.putObject("indices");
            for (IndexMetadata index : indices) {
                if (IndexResources.isResolvedIndexAllowed(reported, request::isIndexAllowed, index.name())) {
                    descriptions.set(
                            index.name(),
                            LargeResponses.deferNode(
                                    () -> renderIndex(reported, index, hasQuorum, level.equals("shards"))));
                }
            }
        }
        // The summary needs no memory from the budget, so that it is answered under overload.
        int status = timedOut ? 408 : 200;
        return level.equals("cluster")
                ? RestResponse.ofJson(status, response)
                : LargeResponses.ofJson(request, status, response);
    }

    /** Tests {@code condition} on the request's thread, because its cost depends on the client's index expression. */
    private Optional<ClusterMetadata> waitForCondition(
            RestRequest request, Predicate<ClusterMetadata> condition, ClusterMetadata initial) {
        AtomicReference<ClusterMetadata> tested = new AtomicReference<>(initial);
        boolean isSatisfied = request.waitWhileConnected(IndexParameters.getTimeout(request), interval -> {
            long version = requireNonNull(tested.get()).getVersion();
            Optional<ClusterMetadata> newer = metadataAccess.waitUntil(next -> next.getVersion() > version, interval);
            newer.ifPresent(tested::set);
            return newer.filter(condition).isPresent();
        });
        request.confirmAuthorization();
        return isSatisfied ? Optional.of(requireNonNull(tested.get())) : Optional.empty();
    }

    /** Returns null if a named index does not exist. */
    private static @Nullable List<IndexMetadata> findIndices(ClusterMetadata metadata, RestRequest request) {
        String expression = request.getParameter("index");
        try {
            return expression == null
                    ? List.copyOf(metadata.getIndices())
                    : new IndexResolver(metadata, new IndexOptions(false, true, true, true), request::isIndexAllowed)
                            .resolveIndices(expression);
        } catch (StoreException failure) {
            if (failure.getStatus() == 404) {
                return null;
            }
            throw failure;
        }
    }

    private static ClusterHealth.Status parseWorstStatus(RestRequest request) {
        return ClusterHealth.Status.valueOf(request.getChoiceParameter("wait_for_status", "red", "yellow", "green")
                .toUpperCase(Locale.ROOT));
    }

    private static Predicate<ClusterMetadata> parseCondition(RestRequest request) {
        ClusterHealth.Status worstStatus = parseWorstStatus(request);
        LongPredicate nodeCondition =
                request.parseParameter("wait_for_nodes", count -> true, HealthEndpoint::parseNodeCondition);
        boolean requiresAllShards =
                request.getParameter("wait_for_active_shards", "").equals("all");
        int minimumActiveShards = requiresAllShards ? 0 : request.getIntParameter("wait_for_active_shards", 0);
        boolean allowsRelocating = !request.getBooleanParameter("wait_for_no_relocating_shards", false);
        boolean allowsInitializing = !request.getBooleanParameter("wait_for_no_initializing_shards", false);
        return metadata -> {
            List<IndexMetadata> indices = findIndices(metadata, request);
            if (indices == null
                    || !nodeCondition.test(listReachableNodes(metadata).count())) {
                return false;
            }
            ClusterHealth health = ClusterHealth.ofIndices(metadata, indices);
            return health.status().compareTo(worstStatus) <= 0
                    && (!requiresAllShards
                            || (health.status() != ClusterHealth.Status.RED
                                    && health.initializingShards() + health.unassignedShards() == 0))
                    && health.activeShards() >= minimumActiveShards
                    && (allowsRelocating || health.relocatingShards() == 0)
                    && (allowsInitializing || health.initializingShards() == 0);
        };
    }

    private static LongPredicate parseNodeCondition(String text) {
        Matcher matcher = NODE_COUNT.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected a count such as 3 or >=3");
        }
        int expected = Integer.parseInt(matcher.group(2));
        return switch (matcher.group(1)) {
            case ">=", "ge" -> count -> count >= expected;
            case "<=", "le" -> count -> count <= expected;
            case ">", "gt" -> count -> count > expected;
            case "<", "lt" -> count -> count < expected;
            default -> count -> count == expected;
        };
    }

    private static Stream<NodeMetadata> listReachableNodes(ClusterMetadata metadata) {
        return metadata.getNodes().stream().filter(NodeMetadata::isReachable);
    }

    public ObjectNode renderHealth(ClusterMetadata metadata, Collection<IndexMetadata> indices, boolean hasQuorum) {
        ClusterHealth health = ClusterHealth.ofIndices(metadata, indices);
        return Json.MAPPER
                .createObjectNode()
                .put("cluster_name", clusterName)
                .<ObjectNode>setAll(renderCounts(
                        health,
                        indices.stream().mapToInt(IndexMetadata::getShardCount).sum(),
                        hasQuorum))
                .put("number_of_nodes", listReachableNodes(metadata).count())
                .put(
                        "number_of_data_nodes",
                        listReachableNodes(metadata)
                                .filter(node -> node.descriptor().hasDataRole())
                                .count())
                .put("delayed_unassigned_shards", health.delayedUnassignedShards())
                // The Java client requires these three, which describe queues that do not exist here.
                .put("number_of_pending_tasks", 0)
                .put("number_of_in_flight_fetch", 0)
                .put("task_max_waiting_in_queue_millis", 0)
                .put("active_shards_percent_as_number", health.getActiveShardsPercent());
    }

    private static ObjectNode renderIndex(
            ClusterMetadata metadata, IndexMetadata index, boolean hasQuorum, boolean includeShards) {
        ObjectNode description = renderCounts(
                        ClusterHealth.ofIndices(metadata, List.of(index)), index.getShardCount(), hasQuorum)
                .put("number_of_shards", index.getShardCount())
                .put("number_of_replicas", index.settings().getReplicaCount());
        if (includeShards) {
            ObjectNode shards = description.putObject("shards");
            for (ShardMetadata shard : metadata.getShards(index)) {
                shards.set(
                        Integer.toString(shard.shardId().shardNumber()),
                        renderCounts(ClusterHealth.ofShard(metadata, shard), 1, hasQuorum)
                                .put(
                                        "primary_active",
                                        metadata.hasStartedPrimary(shard)
                                                || index.settings().getArchive() != null));
            }
        }
        return description;
    }

    private static ObjectNode renderCounts(ClusterHealth health, int shardCount, boolean hasQuorum) {
        return Json.MAPPER
                .createObjectNode()
                .put("status", health.getStatus(hasQuorum).name().toLowerCase(Locale.ROOT))
                .put("active_primary_shards", health.activePrimaryShards())
                .put("active_shards", health.activeShards())
                .put("relocating_shards", health.relocatingShards())
                .put("initializing_shards", health.initializingShards())
                .put("unassigned_shards", health.unassignedShards())
                .put("unassigned_primary_shards", shardCount - health.activePrimaryShards());
    }
}
