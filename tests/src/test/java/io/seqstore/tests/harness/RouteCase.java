package io.seqstore.tests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A route in {@link #TABLE}, which {@code RouteAccessIT} keeps complete.
 *
 * @param expectedStatuses for a restricted user
 * @param target the route's path, with a query
 */
public record RouteCase(List<Integer> expectedStatuses, String method, String target, String body) {
    public static final String TABLE = "/route-access.txt";

    private static final Pattern VARIABLE = Pattern.compile("\\{([a-z_]+)}");

    public static List<RouteCase> readCases() throws IOException {
        List<RouteCase> cases = new ArrayList<>();
        try (InputStream input = requireNonNull(RouteCase.class.getResourceAsStream(TABLE))) {
            new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .map(line -> line.split(" \\| ", 4))
                    .forEach(columns -> {
                        List<Integer> statuses = Stream.of(columns[0].split(",", -1))
                                .map(Integer::valueOf)
                                .toList();
                        for (String method : columns[1].split(",", -1)) {
                            for (String target : columns[2].split(" ", -1)) {
                                cases.add(
                                        new RouteCase(statuses, method, target, columns.length > 3 ? columns[3] : ""));
                            }
                        }
                    });
        }
        return cases;
    }

    public String getRouteName() {
        return method + " " + target.split("\\?", 2)[0];
    }

    public String formatRequest(Map<String, String> variables) {
        return VARIABLE.matcher((method + " " + target + " " + body).strip())
                .replaceAll(match -> variables.getOrDefault(match.group(1), "1"))
                .replace("\\n", "\n");
    }
}
