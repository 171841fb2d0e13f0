package io.seqstore.node.snapshot.blob;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.lucene.util.IOUtils;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Sends a small request again on another connection while it has no response, and takes the first outcome. A short timeout would instead
 * fail every request to a slow server. Thread-safe.
 *
 * @param firstDelay before the second attempt; each further delay is twice as long
 */
record HedgingHttpClient(SdkHttpClient delegate, Duration firstDelay) implements SdkHttpClient {
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("s3-request-", 0).daemon().factory());

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return isHedged(request.httpRequest()) ? new HedgedRequest(request) : delegate.prepareRequest(request);
    }

    /** Ranges are the bulk of the traffic. A late duplicate of any write but the renewal of a lock could recreate a deleted object. */
    private static boolean isHedged(SdkHttpRequest request) {
        return switch (request.method()) {
            case GET, HEAD -> request.firstMatchingHeader("Range").isEmpty();
            case PUT -> S3Lock.isRenewing();
            default -> false;
        };
    }

    @Override
    public String clientName() {
        return delegate.clientName();
    }

    @Override
    public void close() {
        delegate.close();
    }

    private final class HedgedRequest implements ExecutableHttpRequest {
        private final HttpExecuteRequest request;
        private final CompletableFuture<HttpExecuteResponse> outcome = new CompletableFuture<>();

        /** Those without a response, and the one whose response is being read. */
        private final List<ExecutableHttpRequest> attempts = new CopyOnWriteArrayList<>();

        HedgedRequest(HttpExecuteRequest request) {
            this.request = request;
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            HttpExecuteRequest repeatable = bufferContent();
            try {
                for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
                    startAttempt(delegate.prepareRequest(repeatable));
                    try {
                        return outcome.get(firstDelay.toMillis() << count, TimeUnit.MILLISECONDS);
                    } catch (TimeoutException _) {
                        // The attempt continues.
                    }
                }
                return outcome.get();
            } catch (InterruptedException e) {
                abort();
                Thread.currentThread().interrupt();
                throw new InterruptedIOException(e.toString());
            } catch (ExecutionException e) {
                throw IOUtils.rethrowAlways(e.getCause() == null ? e : e.getCause());
            }
        }

        /** The streams of a signed body share the state of their signer. */
        private HttpExecuteRequest bufferContent() throws IOException {
            if (request.contentStreamProvider().isEmpty()) {
                return request;
            }
            try (InputStream input = request.contentStreamProvider().get().newStream()) {
                byte[] content = input.readAllBytes();
                return HttpExecuteRequest.builder()
                        .request(request.httpRequest())
                        .contentStreamProvider(() -> new ByteArrayInputStream(content))
                        .build();
            }
        }

        /** An attempt that loses ends by its response or the timeout of its socket. */
        private void startAttempt(ExecutableHttpRequest attempt) {
            attempts.add(attempt);
            THREADS.execute(() -> {
                try {
                    if (!outcome.complete(attempt.call())) {
                        attempts.remove(attempt);
                        attempt.abort();
                    }
                } catch (IOException | RuntimeException | Error failure) {
                    outcome.completeExceptionally(failure);
                }
            });
        }

        @Override
        public void abort() {
            outcome.completeExceptionally(new InterruptedIOException("the request was aborted"));
            attempts.forEach(ExecutableHttpRequest::abort);
        }
    }
}
