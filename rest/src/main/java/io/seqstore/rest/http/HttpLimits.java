package io.seqstore.rest.http;

import io.seqstore.common.settings.NodeSettings;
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
            Setting.ofPositiveByteSize("http.max_content_length", Math.min(100L << 20, HEAP_BYTES / 10), 1L << 30);

    static final Setting<Long> MAX_IN_FLIGHT_BYTES =
            Setting.ofPositiveByteSize("http.max_in_flight_bytes", HEAP_BYTES / 5, Long.MAX_VALUE / 2);
    static final Setting<Long> MAX_IN_FLIGHT_READ_BYTES =
            Setting.ofPositiveByteSize("http.max_in_flight_read_bytes", HEAP_BYTES / 10, Long.MAX_VALUE / 2);
    private static final Setting<Integer> MAX_CONNECTIONS =
            Setting.ofInt("http.max_connections", Math.clamp(HEAP_BYTES >> 17, 1, 16_384), 1, Integer.MAX_VALUE);
    private static final Setting<Duration> TRANSFER_TIMEOUT = createTimeoutSetting("http.transfer_timeout", "60s");
    private static final Setting<Duration> IDLE_TIMEOUT = createTimeoutSetting("http.idle_timeout", "30m");

    public static final List<Setting<?>> ALL = List.of(
            MAX_CONTENT_LENGTH,
            MAX_IN_FLIGHT_BYTES,
            MAX_IN_FLIGHT_READ_BYTES,
            MAX_CONNECTIONS,
            TRANSFER_TIMEOUT,
            IDLE_TIMEOUT);

    public static HttpLimits from(Settings settings) {
        return new HttpLimits(
                settings.get(MAX_CONTENT_LENGTH).intValue(),
                settings.get(NodeSettings.MAX_DOCUMENT_SIZE).intValue(),
                settings.get(MAX_IN_FLIGHT_BYTES),
                settings.get(MAX_IN_FLIGHT_READ_BYTES),
                settings.get(MAX_CONNECTIONS),
                settings.get(TRANSFER_TIMEOUT),
                settings.get(IDLE_TIMEOUT));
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
