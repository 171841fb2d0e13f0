package io.seqstore.node.ingest;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import ua_parser.Client;
import ua_parser.Parser;

/** Describes a {@code User-Agent} header with the {@code user_agent} fields of the Elastic Common Schema. Thread-safe. */
final class UserAgents {
    static final List<String> PROPERTIES = List.of("name", "version", "os", "device", "original");

    /** The library tries about a thousand regular expressions, without a timeout. */
    private static final int MAX_PARSED_LENGTH = 512;

    /** The group of a rule that has the fourth component of the version, which the library does not return. */
    private static final int BUILD_NUMBER_GROUP = 5;

    private static final Parser PARSER = new Parser();
    private static final List<Pattern> AGENT_PATTERNS = loadAgentPatterns();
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
        String version = joinVersion(
                client.userAgent.major,
                client.userAgent.minor,
                client.userAgent.patch,
                client.userAgent.patch == null ? "" : findBuildNumber(header));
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

    /** Returns the patterns of the library's rules for agents, of which the first that matches applies. */
    private static List<Pattern> loadAgentPatterns() {
        try (InputStream rules = Parser.class.getResourceAsStream("/ua_parser/regexes.yaml")) {
            Map<String, List<Map<String, String>>> rulesByKind =
                    new Yaml(new SafeConstructor(Parser.getDefaultLoaderOptions())).load(rules);
            return requireNonNull(rulesByKind.get("user_agent_parsers")).stream()
                    .map(rule -> Pattern.compile(requireNonNull(rule.get("regex"))))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String findBuildNumber(String header) {
        return AGENT_PATTERNS.stream()
                .map(pattern -> pattern.matcher(header))
                .filter(Matcher::find)
                .findFirst()
                .filter(match -> match.groupCount() >= BUILD_NUMBER_GROUP)
                .map(match -> match.group(BUILD_NUMBER_GROUP))
                .orElse("");
    }

    private static String joinVersion(String... components) {
        return Stream.of(components)
                .takeWhile(component -> component != null && !component.isEmpty())
                .collect(Collectors.joining("."));
    }
}
