package io.seqstore.node.ingest;

import static org.assertj.core.api.Assertions.fail;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GrokDefinitionsTest {
    private static final String HOST =
            "gke-prod-eu-west-1-default-pool-3f2a1b4c-x7k2.europe-west1-b.c.my-project-123.internal";

    private static final List<String> LINES = List.of(
            HOST,
            "Jan 10 18:00:00 " + HOST + " sshd[42]: Failed password for root",
            "2027-01-10T18:00:00.123Z " + HOST + " app: started",
            "<34>1 2027-01-10T18:00:00Z " + HOST + " app 42 ID47 - started",
            "https://user@" + HOST + ":8443/api/v1/namespaces/default/pods/web-5d4f8b7c9d-x7k2p?watch=true&a=b",
            "/var/lib/docker/containers/3f2a1b4c3f2a1b4c3f2a1b4c3f2a1b4c/3f2a1b4c3f2a1b4c3f2a1b4c-json.log",
            "C:\\Program Files\\Common Files\\microsoft shared\\ClickToRun\\OfficeClickToRun.exe",
            "at org.example.service.orders.internal.OrderProcessor$Worker.run(OrderProcessor.java:42)",
            "\"a quoted string with many words and an \\\"escaped\\\" part that is never closed");

    static Set<String> listNames() {
        return Grok.STANDARD_DEFINITIONS.keySet();
    }

    /** A pattern that is followed by a fallback must fail on an ordinary line without exhausting its limit, which throws. */
    @ParameterizedTest
    @MethodSource("listNames")
    void failsWithoutExponentialBacktracking(String name) {
        Grok grok = new Grok(List.of("^%{" + name + "}(?<suffix>[~^]{3})"), Map.of());
        for (String line : LINES) {
            grok.forEachCapture(line, _ -> {}, (field, text) -> fail(field + "=" + text + " in " + line));
        }
    }
}
