package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.common.Json;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ua_parser.Client;
import ua_parser.Parser;

/** Describes a {@code User-Agent} header with the {@code user_agent} fields of the Elastic Common Schema. Thread-safe. */
final class UserAgents {
    static final List<String> PROPERTIES = List.of("name", "version", "os", "device", "original");

    /** The library tries about a thousand regular expressions, without a timeout. */
    private static final int MAX_PARSED_LENGTH = 512;

    private static final Parser PARSER = new Parser();
    private static final LoadingCache<String, ObjectNode> DESCRIPTIONS =
            Caffeine.newBuilder().maximumSize(2000).executor(Runnable::run).build(UserAgents::parseHeader);

    private UserAgents() {}

    static ObjectNode describeAgent(String header) {
        return DESCRIPTIONS
                .get(header.substring(0, Math.min(header.length(), MAX_PARSED_LENGTH)))
                .deepCopy()
                .put("original", header);
    }

    private static ObjectNode parseHeader(String header) {
        Client client = PARSER.parse(header);
        ObjectNode description = Json.MAPPER.createObjectNode().put("name", client.userAgent.family);
        String version = joinVersion(client.userAgent.major, client.userAgent.minor, client.userAgent.patch);
        if (!version.isEmpty()) {
            description.put("version", version);
        }
        if (!client.os.family.equals("Other")) {
            ObjectNode system = description.putObject("os").put("name", client.os.family);
            String systemVersion = joinVersion(client.os.major, client.os.minor, client.os.patch, client.os.patchMinor);
            if (!systemVersion.isEmpty()) {
                system.put("version", systemVersion).put("full", client.os.family + " " + systemVersion);
            }
        }
        description.putObject("device").put("name", client.device.family);
        return description;
    }

    private static String joinVersion(String... components) {
        return Stream.of(components)
                .takeWhile(component -> component != null && !component.isEmpty())
                .collect(Collectors.joining("."));
    }
}
