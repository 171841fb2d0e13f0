package io.seqstore.node.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import java.net.URLDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits a URI into the {@code url} fields of the Elastic Common Schema. Unlike {@link java.net.URI}, it takes any character that a log has. */
final class UriParts {
    /** The components of RFC 3986, appendix B. */
    private static final Pattern COMPONENTS = Pattern.compile("(?s)(?:(?<scheme>[A-Za-z][A-Za-z0-9+.-]*+):(?=//))?"
            + "(?://(?:(?<user>[^/?#@]*+)@)?(?<domain>\\[[^\\]/?#]*+]|[^/?#:]*+)(?::(?<port>\\d{1,5})?)?(?![^/?#]))?"
            + "(?<path>[^?#]*+)(?:\\?(?<query>[^#]*+))?(?:#(?<fragment>.*+))?");

    private UriParts() {}

    static ObjectNode parseUri(String text) {
        Matcher uri = COMPONENTS.matcher(text);
        var _ = uri.matches();
        ObjectNode parts = Json.MAPPER.createObjectNode();
        for (String name : new String[] {"scheme", "domain", "path", "query", "fragment"}) {
            putDecoded(parts, name, uri.group(name));
        }
        String path = parts.path("path").asText();
        if (path.lastIndexOf('.') > path.lastIndexOf('/')) {
            parts.put("extension", path.substring(path.lastIndexOf('.') + 1));
        }
        if (uri.group("port") != null) {
            parts.put("port", Integer.parseInt(uri.group("port")));
        }
        putDecoded(parts, "user_info", uri.group("user"));
        String[] credentials = parts.path("user_info").asText().split(":", 2);
        if (credentials.length == 2) {
            parts.put("username", credentials[0]).put("password", credentials[1]);
        }
        return parts;
    }

    private static void putDecoded(ObjectNode parts, String name, @Nullable String text) {
        if (text != null) {
            try {
                parts.put(name, URLDecoder.decode(text.replace("+", "%2B"), UTF_8));
            } catch (IllegalArgumentException _) {
                parts.put(name, text);
            }
        }
    }
}
