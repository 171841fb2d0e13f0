package io.seqstore.rest.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.catalog.lifecycle.LifecycleService;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.HttpLimits;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.indices.IndexEndpoints;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.util.Version;

/** What clients read when they connect: the version, the license and the cluster settings. */
public record InfoEndpoints(Settings settings, MetadataAccess metadataAccess) {
    /** Clients choose their behavior, or refuse to connect, by this Elasticsearch version. */
    public static final Setting<String> COMPATIBLE_VERSION =
            new Setting<>("http.compatible_version", "8.19.0", text -> {
                if (!text.matches("\\d+\\.\\d+\\.\\d+")) {
                    throw new IllegalArgumentException("expected a version such as 8.19.0");
                }
                return text;
            });

    /** Clients require a build date and a license issue date, neither of which exists here. */
    private static final String UNKNOWN_DATE = "1970-01-01T00:00:00.000Z";

    /** The Java client requires an entry for each. */
    private static final String ABSENT_FEATURES = """
            aggregate_metric analytics archive ccr data_tiers enrich enterprise_search eql esql frozen_indices graph logsdb
            logstash ml monitoring rollup searchable_snapshots slm spatial sql transform universal_profiling voting_only
            watcher""";

    public void register(Router router) {
        router.addRoute(Privilege.AUTHENTICATED, "GET", "/").handleBlocking(request -> getVersion());
        router.addRoute(Privilege.AUTHENTICATED, "GET", "/_license")
                .acceptParameters("local", "accept_enterprise")
                .handleBlocking(request -> getLicense());
        router.addRoute(Privilege.AUTHENTICATED, "GET", "/_ilm/status")
                .handleBlocking(_ -> RestResponse.ofJson(Json.MAPPER
                        .createObjectNode()
                        .put(
                                "operation_mode",
                                settings.get(LifecycleService.POLL_INTERVAL).isPositive() ? "RUNNING" : "STOPPED")));
        router.addRoute(Privilege.AUTHENTICATED, "GET", "/_xpack")
                .acceptParameters("categories")
                .handleBlocking(this::getFeatures);
        router.addRoute(Privilege.CLUSTER_MONITOR, "GET", "/_cluster/settings")
                .acceptParameters("include_defaults", "flat_settings", "master_timeout", "timeout")
                .handleBlocking(this::getClusterSettings);
        router.addRoute(Privilege.CLUSTER_ADMIN, "PUT", "/_cluster/settings")
                .acceptBody()
                .acceptParameters("flat_settings", "master_timeout", "timeout")
                .handleBlocking(request -> {
                    throw StoreException.ofIllegalArgument("settings "
                            + IndexDefinition.flattenSettings(request.parseJsonBody())
                                    .keySet() + " are not supported: there are no dynamic cluster settings");
                });
    }

    private RestResponse getVersion() {
        String clusterUuid = metadataAccess.getMetadata().getClusterUuid();
        ObjectNode response = Json.MAPPER
                .createObjectNode()
                .put("name", settings.get(NodeSettings.NODE_NAME))
                .put("cluster_name", settings.get(NodeSettings.CLUSTER_NAME))
                .put("cluster_uuid", clusterUuid.isEmpty() ? "_na_" : clusterUuid);
        response.putObject("version")
                .put("number", settings.get(COMPATIBLE_VERSION))
                .put("build_flavor", "default")
                .put("build_type", "seqstore")
                .put("build_hash", "unknown")
                .put("build_date", UNKNOWN_DATE)
                .put("build_snapshot", false)
                .put("lucene_version", Version.LATEST.toString())
                .put("minimum_wire_compatibility_version", "7.17.0")
                .put("minimum_index_compatibility_version", "7.0.0");
        return RestResponse.ofJson(response.put("tagline", "You Know, for Search"));
    }

    /** Logstash and Filebeat refuse to write without an active license. */
    private RestResponse getLicense() {
        ObjectNode response = Json.MAPPER.createObjectNode();
        response.putObject("license")
                .put("status", "active")
                .put("uid", metadataAccess.getMetadata().getClusterUuid())
                .put("type", "basic")
                .put("issue_date", UNKNOWN_DATE)
                .put("issue_date_in_millis", 0)
                .put("issued_to", settings.get(NodeSettings.CLUSTER_NAME))
                .put("issuer", "seqstore")
                .put("start_date_in_millis", -1);
        return RestResponse.ofJson(response);
    }

    /** With {@code include_defaults}, it shows the identity, addresses and HTTP limits of this node, and nothing that could be secret. */
    private RestResponse getClusterSettings(RestRequest request) {
        ObjectNode response = Json.MAPPER.createObjectNode();
        response.putObject("persistent");
        response.putObject("transient");
        if (request.getBooleanParameter("include_defaults", false)) {
            Map<String, String> values = new TreeMap<>();
            Stream.concat(NodeSettings.ALL.stream(), HttpLimits.ALL.stream())
                    .forEach(setting -> values.put(
                            setting.key(), settings.values().getOrDefault(setting.key(), setting.defaultValue())));
            response.set("defaults", IndexEndpoints.renderSettings(request, values));
        }
        return RestResponse.ofJson(response);
    }

    /** Shippers of version 7 ask here whether they may install a lifecycle policy. */
    private RestResponse getFeatures(RestRequest request) {
        ObjectNode response = Json.MAPPER.createObjectNode().put("tagline", "You know, for X");
        response.putObject("build").put("hash", "unknown").put("date", UNKNOWN_DATE);
        response.putObject("license")
                .put("uid", metadataAccess.getMetadata().getClusterUuid())
                .put("type", "basic")
                .put("mode", "basic")
                .put("status", "active")
                .put(
                        "expiry_date_in_millis",
                        Instant.parse("9999-12-31T00:00:00Z").toEpochMilli());
        ObjectNode features = response.putObject("features");
        for (String name : ABSENT_FEATURES.split("\\s+")) {
            features.putObject(name).put("available", false).put("enabled", false);
        }
        features.putObject("ilm").put("available", true).put("enabled", true);
        features.putObject("data_streams").put("available", true).put("enabled", true);
        features.putObject("security")
                .put("available", true)
                .put("enabled", !request.getAuthorizer().equals(Authorizer.ALLOW_ALL));
        return RestResponse.ofJson(response);
    }
}
