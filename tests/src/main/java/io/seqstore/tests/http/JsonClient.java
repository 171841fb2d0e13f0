package io.seqstore.tests.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * An immutable HTTP client for one node that never retries a write. A body is a {@code String} or {@code byte[]}, sent
 * as it is, or any other object, sent as JSON. Network failures throw {@link UncheckedIOException}.
 */
public final class JsonClient {
    private static final HttpClient SHARED_HTTP_CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final HttpClient httpClient;
    private final String baseUrl;
    private final Duration timeout;
    private final Map<String, String> headers;

    public JsonClient(String baseUrl) {
        this(SHARED_HTTP_CLIENT, baseUrl);
    }

    public JsonClient(HttpClient httpClient, String baseUrl) {
        this(httpClient, baseUrl, Duration.ofMinutes(2), Map.of());
    }

    private JsonClient(HttpClient httpClient, String baseUrl, Duration timeout, Map<String, String> headers) {
        this.httpClient = httpClient;
        this.baseUrl = baseUrl;
        this.timeout = timeout;
        this.headers = headers;
    }

    public String getBaseUrl() {
        return baseUrl;
    }

    public JsonClient withTimeout(Duration newTimeout) {
        return new JsonClient(httpClient, baseUrl, newTimeout, headers);
    }

    public JsonClient withHeader(String name, String value) {
        Map<String, String> newHeaders = new HashMap<>(headers);
        newHeaders.put(name, value);
        return new JsonClient(httpClient, baseUrl, timeout, newHeaders);
    }

    public JsonResponse get(String path) {
        return send("GET", path, null);
    }

    public JsonResponse delete(String path) {
        return send("DELETE", path, null);
    }

    public JsonResponse put(String path, @Nullable Object body) {
        return send("PUT", path, body);
    }

    public JsonResponse post(String path) {
        return send("POST", path, null);
    }

    public JsonResponse post(String path, @Nullable Object body) {
        return send("POST", path, body);
    }

    public JsonResponse send(String method, String path, @Nullable Object body) {
        String description = method + " " + baseUrl + path;
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(baseUrl + path)).timeout(timeout);
        if (body != null) {
            boolean lineDelimited = path.contains("/_bulk") || path.contains("/_msearch");
            request.setHeader("Content-Type", lineDelimited ? "application/x-ndjson" : "application/json");
        }
        headers.forEach(request::setHeader);
        try {
            HttpResponse<String> response =
                    sendWithTimeout(request.method(method, encodeBody(body)).build());
            return new JsonResponse(description, response.statusCode(), response.headers(), response.body());
        } catch (IOException exception) {
            throw new UncheckedIOException(description + " failed: " + exception, exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new InterruptedIOException(description + " was interrupted"));
        }
    }

    /** The request's own timeout ends with the response headers, and a power loss can interrupt the body silently. */
    private HttpResponse<String> sendWithTimeout(HttpRequest request) throws IOException, InterruptedException {
        Future<HttpResponse<String>> response =
                httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofString(UTF_8));
        try {
            return response.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
        } catch (TimeoutException exception) {
            throw new HttpTimeoutException("request timed out after timeout=" + timeout);
        } finally {
            response.cancel(true);
        }
    }

    private static BodyPublisher encodeBody(@Nullable Object body) throws IOException {
        return switch (body) {
            case null -> BodyPublishers.noBody();
            case String text -> BodyPublishers.ofString(text, UTF_8);
            case byte[] bytes -> BodyPublishers.ofByteArray(bytes);
            default -> BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body));
        };
    }
}
