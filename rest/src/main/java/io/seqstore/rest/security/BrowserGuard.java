package io.seqstore.rest.security;

import io.netty.util.NetUtil;
import io.seqstore.common.Wildcards;
import io.seqstore.rest.http.RestRequest;
import java.util.List;
import java.util.Locale;

/** Refuses the requests that a foreign web page can make a browser send, directly or through DNS rebinding. */
final class BrowserGuard {
    private final List<String> hostPatterns;

    /** @param hostPatterns the accepted names in the Host header; an IP address cannot be rebound, and is always accepted */
    BrowserGuard(List<String> hostPatterns) {
        this.hostPatterns = hostPatterns.stream()
                .map(pattern -> pattern.toLowerCase(Locale.ROOT))
                .toList();
    }

    void checkRequest(RestRequest request) {
        String host = request.getHeader("host");
        if (host != null && !isHostAllowed(host)) {
            throw Caller.createForbiddenError(
                    "Host=[" + host + "] is not a name of this node; add it to security.allowed_hosts");
        }
        String origin = request.getHeader("origin");
        if (origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host)) {
            throw Caller.createForbiddenError("cross-origin request from Origin=[" + origin + "] is refused");
        }
        String site = request.getHeader("sec-fetch-site");
        if (site != null && !site.equals("same-origin") && !site.equals("none") && !isLinkToPage(request)) {
            throw Caller.createForbiddenError("request with Sec-Fetch-Site=[" + site + "] is refused");
        }
    }

    private boolean isHostAllowed(String host) {
        int portIndex = host.lastIndexOf(':');
        String name = portIndex > host.lastIndexOf(']') ? host.substring(0, portIndex) : host;
        return NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name)
                || Wildcards.matchesAny(hostPatterns, name.toLowerCase(Locale.ROOT));
    }

    private static boolean isLinkToPage(RestRequest request) {
        return List.of("/_ui", "/_ui/logs").contains(request.getPath())
                && "document".equals(request.getHeader("sec-fetch-dest"));
    }
}
