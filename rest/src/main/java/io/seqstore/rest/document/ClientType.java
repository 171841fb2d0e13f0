package io.seqstore.rest.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How the sender of a bulk treats refused items. All but {@link #STANDARD} discard them sooner or later, so the node holds their
 * request and resends the items itself. See journal/clients-2-request-level-429.md.
 */
enum ClientType {
    STANDARD(null),

    /** pino. It resends an item with status 429 three times, and ends on a request with that status. Its HTTP library rejects status 100. */
    JAVASCRIPT_BULK_HELPER(HttpResponseStatus.PROCESSING),

    /** It resends the whole bulk, at most 400 times and without a delay. Its parameter {@code timeout} is its flush interval. */
    WINSTON(HttpResponseStatus.PROCESSING),

    /** Its bulk ingester discards a failed request. Its HTTP library rejects every interim status but 100. */
    JAVA(HttpResponseStatus.CONTINUE),

    /** It resends a failed request without limit, but reads no item. An interim response does not extend its timeout of 10 s. */
    SYSLOG_NG(null),

    /** An OpenTelemetry exporter. It resends only whole requests, a few times, and has a timeout of 10 s. */
    OTLP(null);

    /** A primary recognizes a retried request for this long. */
    private static final Duration HOLD_TIMEOUT = Duration.ofHours(1);

    /** For a client that waits 10 s. The last resend can take another second. */
    private static final Duration SHORT_HOLD_TIMEOUT = Duration.ofSeconds(8);

    private final @Nullable Integer interimStatus;

    ClientType(@Nullable HttpResponseStatus interimStatus) {
        this.interimStatus = interimStatus == null ? null : interimStatus.code();
    }

    /** @param hasAttemptCount whether an action line of the bulk has the member {@code attempts} */
    static ClientType identifySender(RestRequest request, boolean hasAttemptCount) {
        if (request.isJavaScriptBulkHelper()) {
            return JAVASCRIPT_BULK_HELPER;
        }
        String clientMetadata = request.getHeader("x-elastic-client-meta");
        if (clientMetadata != null && clientMetadata.contains(",js=") && hasAttemptCount) {
            return WINSTON;
        }
        if (clientMetadata != null && clientMetadata.contains(",jv=") && clientMetadata.contains(",hl=2")) {
            return JAVA;
        }
        String userAgent = request.getHeader(HttpHeaderNames.USER_AGENT);
        return userAgent != null && userAgent.startsWith("syslog-ng") ? SYSLOG_NG : STANDARD;
    }

    /** As {@link #identifySender}, from the start of a bulk that is not parsed yet. A sender that pins its index is never held. */
    static ClientType identifyUnparsedSender(RestRequest request) {
        if (PinnedIndex.parseParameters(request) != null) {
            return STANDARD;
        }
        ClientType clientType = identifySender(request, /* hasAttemptCount= */ true);
        return clientType != WINSTON
                        || request.getBody().getStart().lines().limit(1).anyMatch(line -> line.contains("\"attempts\""))
                ? clientType
                : STANDARD;
    }

    /** Returns for how long the node resends refused items. */
    Duration getHoldTimeout(RestRequest request) {
        return switch (this) {
            case STANDARD -> Duration.ZERO;
            case WINSTON -> HOLD_TIMEOUT.minus(request.getWaitTime());
            case JAVASCRIPT_BULK_HELPER, JAVA -> request.getRemainingTimeout(HOLD_TIMEOUT);
            case SYSLOG_NG, OTLP -> {
                // The client's timeout has run since it sent the headers, also through the waits for threads.
                Duration remaining = getFullShortHoldTimeout(request)
                        .minusNanos(request.getTrace().getElapsedNanos());
                yield remaining.isNegative() ? Duration.ZERO : remaining;
            }
        };
    }

    /** Returns the hold of a client with a {@link #hasFixedTimeout fixed timeout}, without a deduction for its upload and waits. */
    static Duration getFullShortHoldTimeout(RestRequest request) {
        return request.getDurationParameter("timeout", SHORT_HOLD_TIMEOUT);
    }

    /** Returns whether no interim response extends the client's timeout. It resends a refused request. */
    boolean hasFixedTimeout() {
        return this == SYSLOG_NG || this == OTLP;
    }

    /** Returns the status of an interim response that restarts the client's read timeout, if there is one. */
    @Nullable
    Integer getInterimStatus() {
        return interimStatus;
    }
}
