package io.seqstore.tests.monitoring;

import io.seqstore.common.Json;
import io.seqstore.tests.cli.CommandResult;
import io.seqstore.tests.harness.TestTools;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The rules of {@code config/prometheus-alerts.yml}. */
public final class AlertRules {
    private static final Path RULES_FILE = CommandResult.HOME.resolve("config/prometheus-alerts.yml");

    private AlertRules() {}

    /** Returns the start of a line of {@code /metrics} for each series in the rules that exists per snapshot policy, or for each other one. */
    public static List<String> listSeriesPrefixes(boolean isPerPolicy) throws IOException {
        return Pattern.compile("seqstore_\\w+")
                .matcher(Files.readString(RULES_FILE))
                .results()
                .map(match -> "\n" + match.group())
                .filter(name -> name.contains("_snapshot_policy_") == isPerPolicy)
                .toList();
    }

    /** Evaluates the rules on the node's present metrics, held constant for ten minutes. */
    public static void verifyAlerts(Path directory, JsonClient client, List<String> expectedAlerts) throws Exception {
        var series = client.get("/metrics")
                .text()
                .lines()
                .filter(line -> !line.startsWith("#"))
                .map(line -> Map.of(
                        "series",
                        line.substring(0, line.lastIndexOf(' ')),
                        "values",
                        line.substring(line.lastIndexOf(' ') + 1) + "+0x10"))
                .toList();
        var samples = expectedAlerts.stream()
                .map(alert -> Map.of("value", 1, "labels", "{alertname=\"%s\", severity=\"%s\"}".formatted((Object[])
                                alert.split(" "))))
                .toList();
        var expectation = Map.of(
                "expr", "max by (alertname, severity) (ALERTS{alertstate=\"firing\"})",
                "eval_time", "10m",
                "exp_samples", samples);
        Path testFile = directory.resolve("alerts-test.yml");
        Files.writeString(
                testFile,
                Json.MAPPER.writeValueAsString(Map.of(
                        "rule_files",
                        List.of(RULES_FILE.toString()),
                        "tests",
                        List.of(Map.of(
                                "interval", "1m", "input_series", series, "promql_expr_test", List.of(expectation))))));
        CommandResult.runCommand(List.of(
                        TestTools.getPath("debian/usr/bin/promtool").toString(), "test", "rules", testFile.toString()))
                .requireStatus(0);
    }
}
