package io.seqstore.rest.http;

import io.seqstore.common.settings.Quantities;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import java.time.Duration;
import java.util.List;

/**
 * Limits on HTTP input. Size defaults shrink with the heap.
 *
 * @param maxContentBytes applies to a body both before and after decompression
 * @param transferTimeout how long a client may take to send a request's headers or body, or to read a response
 */
public record HttpLimits(
        int maxContentBytes,
        int maxDocumentBytes,
        long maxInFlightBytes,
        long maxInFlightReadBytes,
        int maxConnections,
        Duration transferTimeout,
        Duration idleTimeout) {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final Setting<Long> MAX_CONTENT_LENGTH =
            createSizeSetting("http.max_content_length", Math.min(100L << 20, HEAP_BYTES / 10), 1L << 30);
    /** The maximum keeps every string within the 20,000,000 characters that Jackson parses. */
    private static final Setting<Long> MAX_DOCUMENT_SIZE =
            createSizeSetting("http.max_document_size", Math.min(16L << 20, HEAP_BYTES / 128), 16L << 20);

    static final Setting<Long> MAX_IN_FLIGHT_BYTES =
            createSizeSetting("http.max_in_flight_bytes", HEAP_BYTES / 5, Long.MAX_VALUE / 2);
    static final Setting<Long> MAX_IN_FLIGHT_READ_BYTES =
            createSizeSetting("http.max_in_flight_read_bytes", HEAP_BYTES / 10, Long.MAX_VALUE / 2);
    private static final Setting<Integer> MAX_CONNECTIONS =
            Setting.ofInt("http.max_connections", Math.clamp(HEAP_BYTES >> 17, 1, 16_384), 1, Integer.MAX_VALUE);
    private static final Setting<Duration> TRANSFER_TIMEOUT = createTimeoutSetting("http.transfer_timeout", "60s");
    private static final Setting<Duration> IDLE_TIMEOUT = createTimeoutSetting("http.idle_timeout", "30m");

    public static final List<Setting<?>> ALL = List.of(
            MAX_CONTENT_LENGTH,
            MAX_DOCUMENT_SIZE,
            MAX_IN_FLIGHT_BYTES,
            MAX_IN_FLIGHT_READ_BYTES,
            MAX_CONNECTIONS,
            TRANSFER_TIMEOUT,
            IDLE_TIMEOUT);

    public static HttpLimits from(Settings settings) {
        return new HttpLimits(
                settings.get(MAX_CONTENT_LENGTH).intValue(),
                settings.get(MAX_DOCUMENT_SIZE).intValue(),
                settings.get(MAX_IN_FLIGHT_BYTES),
                settings.get(MAX_IN_FLIGHT_READ_BYTES),
                settings.get(MAX_CONNECTIONS),
                settings.get(TRANSFER_TIMEOUT),
                settings.get(IDLE_TIMEOUT));
    }

    private static Setting<Long> createSizeSetting(String key, long defaultBytes, long maxBytes) {
        return new Setting<>(key, defaultBytes + "b", text -> {
            long byteCount = Quantities.parseByteSize(text);
            if (byteCount < 1 || byteCount > maxBytes) {
                throw new IllegalArgumentException("expected 1 to " + maxBytes + " bytes");
            }
            return byteCount;
        });
    }

    private static Setting<Duration> createTimeoutSetting(String key, String defaultValue) {
        return new Setting<>(key, defaultValue, text -> {
            Duration timeout = Quantities.parseDuration(text);
            if (timeout.toMillis() < 1) {
                throw new IllegalArgumentException("expected at least 1ms");
            }
            return timeout;
        });
    }
}
