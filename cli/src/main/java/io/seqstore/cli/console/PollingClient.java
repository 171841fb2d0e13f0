package io.seqstore.cli.console;

import com.fasterxml.jackson.core.JacksonException;
import io.netty.handler.ssl.NotSslRecordException;
import io.seqstore.client.ResponseException;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Set;

/** Repeats the polls of a long-running command through restarts and failovers, on any URL that answers. */
public final class PollingClient implements AutoCloseable {
    /** A request that has no effect, so that it can be repeated. */
    public interface Poll<T> {
        T fetchResult(RestClient client) throws IOException;
    }

    private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(20);

    private final ConnectionOptions connection;
    private RestClient client;
    private int failureCount;

    public PollingClient(ConnectionOptions connection) throws IOException {
        this.connection = connection;
        client = connection.openClient();
    }

    /** Returns the current client, for a request that is not to be repeated. */
    public RestClient getClient() {
        return client;
    }

    @Override
    public void close() {
        client.close();
    }

    public <T> T retryPoll(Poll<T> poll) throws IOException, InterruptedException {
        // The timeout grows, so that a slow poll can still complete.
        for (Duration timeout = INITIAL_TIMEOUT; ; timeout = timeout.plus(INITIAL_TIMEOUT)) {
            client.setResponseTimeout(timeout);
            try {
                return poll.fetchResult(client);
            } catch (IOException failure) {
                if (!isTransient(failure)) {
                    throw failure;
                }
                System.err.println(Terminal.escapeText("waiting: " + failure.getMessage()));
                Thread.sleep(1000);
                client.close();
                client = connection.openClient(++failureCount);
            }
        }
    }

    private static boolean isTransient(Throwable failure) {
        return switch (failure) {
            case ResponseException response -> Set.of(429, 502, 503, 504).contains(response.getStatus());
            case CertificateException _, NotSslRecordException _, JacksonException _ -> false;
            default -> failure.getCause() == null || isTransient(failure.getCause());
        };
    }
}
