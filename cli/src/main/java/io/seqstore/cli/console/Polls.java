package io.seqstore.cli.console;

import com.fasterxml.jackson.core.JacksonException;
import io.netty.handler.ssl.NotSslRecordException;
import io.seqstore.client.ResponseException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.Set;

/** Repeats the poll of a long-running command through restarts and failovers. */
public final class Polls {
    /** A request that has no effect, so that it can be repeated. */
    public interface Poll<T> {
        T fetchResult() throws IOException;
    }

    private Polls() {}

    public static <T> T retryPoll(Poll<T> poll) throws IOException, InterruptedException {
        while (true) {
            try {
                return poll.fetchResult();
            } catch (IOException failure) {
                if (!isTransient(failure)) {
                    throw failure;
                }
                System.err.println(Terminal.escapeText("waiting: " + failure.getMessage()));
                Thread.sleep(1000);
            }
        }
    }

    private static boolean isTransient(Throwable failure) {
        return switch (failure) {
            case ResponseException response ->
                Set.of(429, 502, 503, 504).contains(response.getStatus())
                        || String.valueOf(response.getMessage()).contains("search_context_missing_exception");
            case CertificateException _, NotSslRecordException _, JacksonException _ -> false;
            default -> failure.getCause() == null || isTransient(failure.getCause());
        };
    }
}
