package io.seqstore.node.catalog.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Release;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.name.IndexGroup;

/** The built-in template of the data streams that hold OpenTelemetry log records, and the mappings of its components. */
final class OtelTemplate {
    static final String NAME = "logs-otel@template";

    static final JsonNode BODY = parseObject("""
            {"data_stream": {}, "composed_of": ["otel@mappings", "logs-otel@mappings", "logs-otel@custom"],
             "ignore_missing_component_templates": ["logs-otel@custom"]}""");

    /** What all signals share. A resource attribute hides a scope attribute of its name, which hides that of a record. */
    static final ObjectNode COMMON_MAPPING = parseObject("""
            {"date_detection": false,
             "dynamic_templates": [
              {"complex_attributes": {"path_match": ["attributes.*", "scope.attributes.*", "resource.attributes.*"],
               "match_mapping_type": "object", "mapping": {"type": "flattened"}}},
              {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword", "ignore_above": 8191}}}],
             "properties": {
              "@timestamp": {"type": "date"},
              "data_stream": {"properties": {
               "type": {"type": "keyword"}, "dataset": {"type": "keyword"}, "namespace": {"type": "keyword"}}},
              "attributes": {"type": "passthrough", "dynamic": true, "priority": 20},
              "dropped_attributes_count": {"type": "long"},
              "scope": {"properties": {
               "name": {"type": "keyword"}, "version": {"type": "keyword"}, "schema_url": {"type": "keyword"},
               "attributes": {"type": "passthrough", "dynamic": true, "priority": 30}}},
              "resource": {"properties": {
               "schema_url": {"type": "keyword"},
               "attributes": {"type": "passthrough", "dynamic": true, "priority": 40}}}}}""");

    static final ObjectNode LOGS_MAPPING = parseObject("""
            {"properties": {
              "observed_timestamp": {"type": "date"},
              "severity_text": {"type": "keyword"},
              "severity_number": {"type": "integer"},
              "trace_id": {"type": "keyword"},
              "span_id": {"type": "keyword"},
              "event_name": {"type": "keyword"},
              "body": {"properties": {"text": {"type": "match_only_text"}, "structured": {"type": "flattened"}}},
              "attributes": {"type": "passthrough", "dynamic": true, "priority": 20, "properties": {
               "exception.type": {"type": "keyword"},
               "exception.message": {"type": "match_only_text"},
               "exception.stacktrace": {"type": "match_only_text"}}},
              "message": {"type": "alias", "path": "body.text"},
              "log.level": {"type": "alias", "path": "severity_text"},
              "trace.id": {"type": "alias", "path": "trace_id"},
              "span.id": {"type": "alias", "path": "span_id"},
              "error.stack_trace": {"type": "alias", "path": "attributes.exception.stacktrace"}}}""");

    private static final String PATTERN = "logs-*.otel-*";

    private OtelTemplate() {}

    /** A data stream that was created without the template stays without it, because its queries can name {@code .keyword} fields. */
    static boolean matchesName(ClusterMetadata metadata, String name) {
        if (!Wildcards.matches(PATTERN, name) || !FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)) {
            return false;
        }
        IndexGroup group = IndexGroup.ENTRIES.findValue(metadata, name);
        IndexGroup.Member member = group == null ? null : group.findWriteMember();
        IndexMetadata writeIndex = member == null ? null : metadata.findIndex(member.indexName());
        return writeIndex == null
                || parseObject(writeIndex.getMappingJson())
                        .at("/properties/attributes/type")
                        .asText()
                        .equals("passthrough");
    }

    private static ObjectNode parseObject(String json) {
        return (ObjectNode) Templates.COMPOSABLE.parseValue(json);
    }
}
