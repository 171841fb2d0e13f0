package io.seqstore.node.catalog.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.ingest.LogsPipeline;
import java.util.Map;

/** The component templates that Elasticsearch installs, and that index templates therefore name without storing them. */
public final class BuiltInComponents {
    private static final Map<String, JsonNode> TEMPLATES = Map.of(
            "logs@mappings", createComponent("mappings", createLogsMapping()),
            "logs-mappings", createComponent("mappings", createLogsMapping()),
            "logs@settings", createComponent("settings", createLogsSettings()),
            "logs-settings", createComponent("settings", createLogsSettings()),
            "ecs@mappings", createComponent("mappings", createEcsMapping()),
            "ecs@dynamic_templates", createComponent("mappings", createEcsMapping()),
            "otel@mappings", createComponent("mappings", OtelTemplate.COMMON_MAPPING),
            "logs-otel@mappings", createComponent("mappings", OtelTemplate.LOGS_MAPPING),
            "data-streams@mappings", createComponent("mappings", createDataStreamMapping()),
            "data-streams-mappings", createComponent("mappings", createDataStreamMapping()));

    private BuiltInComponents() {}

    /** Returns the templates by name. There are none while a node of release 0.3.0, which lacks them, can create an index. */
    public static Map<String, JsonNode> getTemplates(ClusterMetadata metadata) {
        return FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0) ? TEMPLATES : Map.of();
    }

    public static boolean isBuiltIn(String name) {
        return TEMPLATES.containsKey(name);
    }

    private static JsonNode createComponent(String section, ObjectNode content) {
        ObjectNode component = Json.MAPPER.createObjectNode();
        component.putObject("template").set(section, content);
        component.putObject("_meta").put("managed", true);
        return component;
    }

    private static ObjectNode createLogsSettings() {
        return Json.MAPPER
                .createObjectNode()
                .put(LifecyclePolicy.POLICY_NAME_KEY, LifecyclePolicy.BUILT_IN_NAME)
                .put(IndexSettings.DEFAULT_PIPELINE.key(), LogsPipeline.NAME);
    }

    private static ObjectNode createBaseMapping() {
        ObjectNode mapping = Json.MAPPER.createObjectNode().put("date_detection", false);
        addField(mapping, "@timestamp", "date");
        addField(mapping, "data_stream.dataset", "constant_keyword");
        addField(mapping, "data_stream.namespace", "constant_keyword");
        return mapping;
    }

    private static ObjectNode createLogsMapping() {
        ObjectNode mapping = createBaseMapping();
        addField(mapping, "data_stream.type", "constant_keyword").put("value", "logs");
        return mapping;
    }

    private static ObjectNode createDataStreamMapping() {
        ObjectNode mapping = createBaseMapping();
        addField(mapping, "ecs.version", "keyword").put("ignore_above", 1024);
        addField(mapping, "host", "object");
        addRule(mapping, "ip", "string", "ip *.ip");
        addRule(mapping, "match_only_text", "string", "message *.message");
        addRule(mapping, "keyword", "string", "*").put("ignore_above", 1024);
        return mapping;
    }

    /** Types the fields of the Elastic Common Schema by their paths. The first matching rule applies. */
    private static ObjectNode createEcsMapping() {
        ObjectNode mapping = Json.MAPPER.createObjectNode();
        addRule(mapping, "date", "*", "@timestamp *.@timestamp");
        addRule(mapping, "match_only_text", "*", "message *.message");
        addRule(mapping, "keyword", "*", "*event.original").put("index", false).put("doc_values", false);
        addRule(mapping, "long", "*", "*.x509.public_key_exponent")
                .put("index", false)
                .put("doc_values", false);
        addRule(mapping, "ip", "string", "ip *.ip *_ip");
        addRule(mapping, "wildcard", "*", "*url.path *.message_id *.io.text *registry.data.strings");
        addTextField(
                addRule(mapping, "wildcard", "*", "*url.full *url.original *.body.content *command_line *stack_trace"));
        addTextField(addRule(
                mapping,
                "keyword",
                "*",
                "*.name *.full_name *.title *.executable *.working_directory *file.path *file.target_path *os.full"
                        + " *email.subject *user_agent.original *vulnerability.description"));
        addRule(
                mapping,
                "date",
                "*",
                "*.timestamp *_timestamp *.start *.end created *.created ingested *.ingested *.accessed *.installed"
                        + " *.creation_date *.ctime *.mtime *.not_before *.not_after");
        addRule(mapping, "keyword", "string", "*.score.version *_score*.version")
                .put("ignore_above", 1024);
        addRule(mapping, "float", "*", "*.score.* *_score*");
        addRule(mapping, "scaled_float", "long double string", "*.usage").put("scaling_factor", 1000);
        addRule(mapping, "geo_point", "*", "*.geo.location");
        addRule(mapping, "flattened", "object", "*structured_data *imports *exports");
        addRule(mapping, "keyword", "string", "*").put("ignore_above", 1024);
        return mapping;
    }

    private static ObjectNode addField(ObjectNode mapping, String path, String type) {
        return mapping.withObjectProperty("properties").putObject(path).put("type", type);
    }

    private static void addTextField(ObjectNode definition) {
        definition.putObject("fields").putObject("text").put("type", "match_only_text");
    }

    /** Appends a dynamic template and returns its field definition. Spaces separate the value types and the path patterns. */
    private static ObjectNode addRule(ObjectNode mapping, String type, String valueTypes, String pathPatterns) {
        ArrayNode rules = mapping.withArrayProperty("dynamic_templates");
        String name = type + ":" + pathPatterns.split(" ", 2)[0];
        ObjectNode rule = rules.addObject().putObject(name);
        rule.set("match_mapping_type", Json.MAPPER.valueToTree(valueTypes.split(" ", -1)));
        rule.set("path_match", Json.MAPPER.valueToTree(pathPatterns.split(" ", -1)));
        return rule.putObject("mapping").put("type", type);
    }
}
