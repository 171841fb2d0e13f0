package io.seqstore.tests.monitoring;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.cluster.PortReservation;
import io.seqstore.tests.Polling;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Headless Chromium, driven through the WebDriver protocol of the {@code chromedriver} on the path. */
final class Browser implements AutoCloseable {
    static final String TAB_KEY = "\uE004";
    static final String ENTER_KEY = "\uE007";

    private final PortReservation port = PortReservation.reserve(1);
    private final Process driver;
    private final JsonClient session;

    Browser(Path profileDirectory) throws IOException {
        driver = new ProcessBuilder("chromedriver", "--port=" + port.getBasePort())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        List<String> arguments = new ArrayList<>(List.of(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + profileDirectory));
        if (System.getProperty("user.name").equals("root")) {
            arguments.add("--no-sandbox");
        }
        JsonClient client = new JsonClient("http://127.0.0.1:" + port.getBasePort());
        Polling.waitUntil("chromedriver listens", () -> client.get("/status").isSuccessful());
        var options = Map.of("goog:chromeOptions", Map.of("args", arguments));
        String sessionId = client.post("/session", Map.of("capabilities", Map.of("alwaysMatch", options)))
                .requireSuccess()
                .at("/value/sessionId")
                .asText();
        session = new JsonClient(client.getBaseUrl() + "/session/" + sessionId);
    }

    void openPage(String url, int widthPixels) {
        var metrics = Map.of("width", widthPixels, "height", 900, "deviceScaleFactor", 1, "mobile", false);
        sendCommand("/goog/cdp/execute", Map.of("cmd", "Emulation.setDeviceMetricsOverride", "params", metrics));
        sendCommand("/url", Map.of("url", url));
    }

    JsonNode runScript(String script) {
        return sendCommand("/execute/sync", Map.of("script", script, "args", List.of()));
    }

    /** Returns the visible text of the first element that matches {@code selector}, or an empty string. */
    String getText(String selector) {
        return runScript("return document.querySelector('" + selector + "')?.innerText ?? ''")
                .asText();
    }

    void waitForText(String selector, String expectedText) {
        Polling.retryUntilSuccess(selector + " contains " + expectedText, () -> {
            String text = getText(selector);
            if (!text.contains(expectedText)) {
                throw new IllegalStateException("its text is " + text + ", and the page shows " + getText("body"));
            }
            return text;
        });
    }

    void pressKeys(String keys) {
        List<Map<String, String>> actions = keys.chars()
                .mapToObj(Character::toString)
                .flatMap(key ->
                        List.of(Map.of("type", "keyDown", "value", key), Map.of("type", "keyUp", "value", key))
                                .stream())
                .toList();
        sendCommand("/actions", Map.of("actions", List.of(Map.of("type", "key", "id", "keys", "actions", actions))));
    }

    void setOffline(boolean offline) {
        var conditions = Map.of("offline", offline, "latency", 0, "throughput", -1);
        sendCommand("/chromium/network_conditions", Map.of("network_conditions", conditions));
    }

    void saveScreenshot(Path path) throws IOException {
        String image = session.get("/screenshot").requireSuccess().path("value").asText();
        Files.write(path, Base64.getDecoder().decode(image));
    }

    private JsonNode sendCommand(String path, @Nullable Object body) {
        return session.post(path, body).requireSuccess().path("value");
    }

    @Override
    public void close() throws IOException {
        try (port) {
            session.delete("");
        } finally {
            driver.destroy();
        }
    }
}
