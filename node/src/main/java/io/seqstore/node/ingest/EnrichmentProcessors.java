package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Compiles the processors that describe a URI, a user agent or an address. */
final class EnrichmentProcessors {
    private static final FieldPath TAGS = FieldPath.parse("tags");

    private EnrichmentProcessors() {}

    static Consumer<IngestDocument> compileUriParts(JsonFields options) {
        FieldPath field = FieldPath.parse(options.requireString("field"));
        FieldPath target = FieldPath.parse(options.getString("target_field", "url"));
        boolean keepsOriginal = options.getBoolean("keep_original", true);
        boolean removesField = options.getBoolean("remove_if_successful", false) && !field.equals(target);
        return Processors.compileTextReader(options, (text, document) -> {
            if (removesField) {
                document.removeValue(field);
            }
            ObjectNode parts = UriParts.parseUri(text);
            document.setValue(target, keepsOriginal ? parts.put("original", text) : parts);
        });
    }

    static Consumer<IngestDocument> compileUserAgent(JsonFields options) {
        FieldPath target = FieldPath.parse(options.getString("target_field", "user_agent"));
        List<String> properties = parseProperties(options, UserAgents.PROPERTIES, UserAgents.PROPERTIES);
        options.getChoice("extract_device_type", "false");
        return Processors.compileTextReader(
                options,
                (text, document) ->
                        document.setValue(target, UserAgents.describeAgent(text).retain(properties)));
    }

    static Consumer<IngestDocument> compileGeoIp(JsonFields options) {
        String field = options.requireString("field");
        FieldPath target = FieldPath.parse(options.getString("target_field", "geoip"));
        String fileName = options.getString("database_file", "GeoLite2-City.mmdb");
        if (!fileName.matches("[\\w-][\\w.-]*\\.mmdb")) {
            throw StoreException.ofIllegalArgument(
                    "[database_file] must be the name of an .mmdb file, but is [" + fileName + "]");
        }
        List<String> properties =
                parseProperties(options, GeoIpDatabases.PROPERTIES, GeoIpDatabases.DEFAULT_PROPERTIES);
        boolean keepsFirstOnly = options.getBoolean("first_only", true);
        options.ignoreKeys("download_database_on_pipeline_creation");
        return Processors.compileReader(options, (value, document) -> {
            GeoIpDatabases.Database database =
                    document.getEnvironment().geoIpDatabases().findDatabase(fileName);
            if (database == null) {
                Processors.appendValue(
                        document, TAGS, TextNode.valueOf("_geoip_database_unavailable_" + fileName), false);
                return;
            }
            ArrayNode descriptions = Json.MAPPER.createArrayNode();
            for (JsonNode address : JsonFields.toElements(value)) {
                ObjectNode description = database.describeAddress(Processors.requireText(field, address), properties);
                if (!description.isEmpty() && (keepsFirstOnly || !value.isArray())) {
                    document.setValue(target, description);
                    return;
                }
                document.addValueBytes(description);
                descriptions.add(description.isEmpty() ? null : description);
            }
            if (descriptions.valueStream().anyMatch(JsonNode::isObject)) {
                document.setValue(target, descriptions);
            }
        });
    }

    private static List<String> parseProperties(JsonFields options, List<String> supported, List<String> defaults) {
        List<String> names = options.getStrings("properties").stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .toList();
        if (!supported.containsAll(names)) {
            throw StoreException.ofIllegalArgument(
                    "[properties] " + names + " are not all supported; expected any of " + supported);
        }
        return names.isEmpty() ? defaults : names;
    }
}
