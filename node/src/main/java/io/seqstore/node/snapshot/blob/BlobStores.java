package io.seqstore.node.snapshot.blob;

import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.LegacyRetryStrategy;
import software.amazon.awssdk.retries.StandardRetryStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Opens stores by location: a directory, or {@code s3://bucket/base_path}. Only node settings say which directories and
 * which S3 server, so that no request can direct a node, or its credentials, elsewhere. Thread-safe.
 */
public final class BlobStores {
    public static final String S3_SCHEME = "s3://";

    private static final Setting<String> S3_ENDPOINT = new Setting<>("s3.client.default.endpoint", "", text -> {
        if (!text.isEmpty() && !URI.create(text).toString().matches("https?://[^@]+")) {
            throw new IllegalArgumentException(
                    "expected a URL that starts with https:// or http://, without credentials");
        }
        return text;
    });
    private static final Setting<String> S3_REGION = Setting.ofString("s3.client.default.region", "us-east-1");
    private static final Setting<Boolean> S3_PATH_STYLE =
            Setting.ofBoolean("s3.client.default.path_style_access", false);
    public static final List<Setting<?>> S3_SETTINGS = List.of(S3_ENDPOINT, S3_REGION, S3_PATH_STYLE);

    /** The HTTP client limits only the wait for a response, and a stalled server also blocks an upload. */
    private static final Duration S3_ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

    /** Amazon advises this for small requests. */
    private static final Duration S3_HEDGING_DELAY = Duration.ofSeconds(2);

    /** Amazon sends these with status 409 when writes overlap, and applies none. The SDK does not retry them. */
    private static final List<String> S3_CONFLICT_CODES = List.of("ConditionalRequestConflict", "OperationAborted");

    private final Settings settings;
    private final List<Path> allowedRoots;
    private @Nullable S3Client s3Client;

    public BlobStores(Settings settings, List<Path> allowedRoots) {
        this.allowedRoots = allowedRoots;
        this.settings = settings;
    }

    /** A directory must lie within {@code path.repo}, and a relative one starts at its first entry. */
    public BlobStore openStore(String location) {
        if (location.indexOf('\0') >= 0) {
            throw new StoreException(400, "repository_exception", "[location] must not contain a NUL character");
        }
        if (location.startsWith(S3_SCHEME)) {
            return new S3BlobStore(getS3Client(), S3Location.parse(location));
        }
        for (Path root : allowedRoots) {
            Path directory = root.resolve(location).normalize();
            if (directory.startsWith(root)) {
                return new DirectoryBlobStore(directory);
            }
        }
        throw new StoreException(
                400, "repository_exception", "location [" + location + "] is not within path.repo=" + allowedRoots);
    }

    private synchronized S3Client getS3Client() {
        if (s3Client == null) {
            // The JDK otherwise keeps 5 idle connections, and the parallel reads of archives would each open another.
            System.getProperties().putIfAbsent("http.maxConnections", "128");
            S3ClientBuilder builder = createS3Builder(S3_HEDGING_DELAY)
                    .region(Region.of(settings.get(S3_REGION)))
                    .forcePathStyle(settings.get(S3_PATH_STYLE));
            String endpoint = settings.get(S3_ENDPOINT);
            s3Client = (endpoint.isEmpty() ? builder : builder.endpointOverride(URI.create(endpoint))).build();
        }
        return s3Client;
    }

    /** Blobs have their own checksums, and many S3 servers lack the newer checksum headers. */
    static S3ClientBuilder createS3Builder(Duration hedgingDelay) {
        return S3Client.builder()
                .httpClient(new HedgingHttpClient(UrlConnectionHttpClient.create(), hedgingDelay))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration -> configuration
                        .apiCallAttemptTimeout(S3_ATTEMPT_TIMEOUT)
                        .retryStrategy(BlobStores::configureRetries))
                .addPlugin(LegacyMd5Plugin.create());
    }

    private static void configureRetries(RetryStrategy.Builder<?, ?> strategy) {
        strategy.retryOnException(
                failure -> S3_CONFLICT_CODES.stream().anyMatch(code -> S3BlobStore.hasErrorCode(failure, code)));
        // All buckets share the client, so the failures of one would end the retries of the others.
        if (strategy instanceof LegacyRetryStrategy.Builder legacy) {
            legacy.circuitBreakerEnabled(false);
        } else if (strategy instanceof StandardRetryStrategy.Builder standard) {
            standard.circuitBreakerEnabled(false);
        }
    }
}
