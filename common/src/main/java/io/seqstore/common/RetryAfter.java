package io.seqstore.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A status 429 error that says when a retry can succeed. The time ends its reason, because a bulk item has no headers and
 * nodes exchange only the status, type and reason of an error.
 */
public final class RetryAfter {
    private static final Pattern SUFFIX = Pattern.compile("; retry after (\\d{1,19})s\\z");

    private RetryAfter() {}

    public static StoreException createError(String reason, long waitMillis) {
        return StoreException.ofOverload(reason + "; retry after " + Math.ceilDiv(waitMillis, 1000) + "s");
    }

    /** Returns the value of the header {@code Retry-After}, or null unless {@link #createError} made {@code error}. */
    public static @Nullable String findSeconds(StoreException error) {
        if (error.getStatus() != 429) {
            return null;
        }
        Matcher matcher = SUFFIX.matcher(error.getReason());
        return matcher.find() ? matcher.group(1) : null;
    }
}
