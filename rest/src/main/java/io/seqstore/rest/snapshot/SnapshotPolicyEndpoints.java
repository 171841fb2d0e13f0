package io.seqstore.rest.snapshot;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.node.snapshot.PolicyEntry;
import io.seqstore.node.snapshot.SnapshotScheduler;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestHandler;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** {@code _slm}: scheduled snapshots with retention. */
record SnapshotPolicyEndpoints(SnapshotScheduler scheduler) {
    private static final String POLICY_PATH = "/_slm/policy/{policy}";

    private static final Map<String, ToLongFunction<PolicyEntry.Results>> COUNTERS = Map.of(
            "snapshots_taken", PolicyEntry.Results::successCount,
            "snapshots_failed", PolicyEntry.Results::failureCount,
            "snapshots_deleted", PolicyEntry.Results::deletionCount,
            "snapshot_deletion_failures", PolicyEntry.Results::deletionFailureCount);

    void register(Router router) {
        addRoute(router, "PUT", this::putPolicy, POLICY_PATH);
        addRoute(router, "GET", this::listPolicies, POLICY_PATH, "/_slm/policy");
        addRoute(router, "DELETE", this::deletePolicy, POLICY_PATH);
        addRoute(router, "PUT,POST", this::executePolicy, POLICY_PATH + "/_execute");
        addRoute(router, "POST", _ -> applyRetention(), "/_slm/_execute_retention");
        addRoute(router, "GET", _ -> getStatistics(), "/_slm/stats");
    }

    private static void addRoute(Router router, String methods, RestHandler.Blocking handler, String... paths) {
        router.addRoute(methods.equals("GET") ? Privilege.CLUSTER_MONITOR : Privilege.CLUSTER_ADMIN, methods, paths)
                .acceptBodyIf(methods.equals("PUT"))
                .acceptParameters("master_timeout", "timeout")
                .handleBlocking(handler);
    }

    /** A policy also copies indices that do not exist yet, so its author must be able to read all of them. */
    private RestResponse putPolicy(RestRequest request) {
        ObjectNode definition = request.parseJsonBody();
        SnapshotEndpoints.authorizeIndex(request, Privilege.READ, "*");
        scheduler.putPolicy(request.getRequiredParameter("policy"), definition);
        return RestResponse.ofAcknowledged();
    }

    private RestResponse listPolicies(RestRequest request) {
        Map<String, PolicyEntry> entries = scheduler.fetchPolicies();
        ObjectNode response = Json.MAPPER.createObjectNode();
        for (String name : SnapshotEndpoints.selectByName(
                entries.keySet(),
                List::of,
                request.getParameter("policy", ""),
                SnapshotScheduler::createMissingError)) {
            PolicyEntry entry = Objects.requireNonNull(entries.get(name));
            ObjectNode rendered = response.putObject(name)
                    .put("version", entry.version())
                    .put("modified_date_millis", entry.modifiedMillis())
                    .put("next_execution_millis", entry.dueMillis())
                    .put("invocations_since_last_success", entry.results().failuresSinceSuccess());
            rendered.set("policy", entry.definition());
            putAttempt(rendered, "last_success", entry.results().lastSuccess());
            putAttempt(rendered, "last_failure", entry.results().lastFailure());
            putCounters(rendered.putObject("stats"), name, entry);
        }
        return RestResponse.ofJson(response);
    }

    private RestResponse deletePolicy(RestRequest request) {
        scheduler.deletePolicy(request.getRequiredParameter("policy"));
        return RestResponse.ofAcknowledged();
    }

    private RestResponse executePolicy(RestRequest request) {
        String snapshotName = scheduler.executePolicy(request.getRequiredParameter("policy"));
        return RestResponse.ofJson(Json.MAPPER.createObjectNode().put("snapshot_name", snapshotName));
    }

    private RestResponse applyRetention() {
        List<StoreException> failures = new ArrayList<>();
        for (String name : scheduler.fetchPolicies().keySet()) {
            try {
                scheduler.applyRetention(name);
            } catch (StoreException failure) {
                failures.add(failure);
            }
        }
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
        return RestResponse.ofAcknowledged();
    }

    private RestResponse getStatistics() {
        Map<String, PolicyEntry> entries = scheduler.fetchPolicies();
        ObjectNode response = Json.MAPPER.createObjectNode();
        COUNTERS.forEach((key, counter) -> response.put(
                "total_" + key,
                entries.values().stream()
                        .map(PolicyEntry::results)
                        .mapToLong(counter)
                        .sum()));
        ArrayNode policies = response.putArray("policy_stats");
        entries.forEach((name, entry) -> putCounters(policies.addObject(), name, entry));
        return RestResponse.ofJson(response);
    }

    private static void putCounters(ObjectNode target, String name, PolicyEntry entry) {
        target.put("policy", name);
        COUNTERS.forEach((key, counter) -> target.put(key, counter.applyAsLong(entry.results())));
    }

    private static void putAttempt(ObjectNode target, String key, PolicyEntry.@Nullable Attempt attempt) {
        if (attempt != null) {
            ObjectNode rendered = target.putObject(key)
                    .put("snapshot_name", attempt.snapshotName())
                    .put("time", attempt.timeMillis());
            if (attempt.failureReason() != null) {
                rendered.put("details", attempt.failureReason());
            }
        }
    }
}
