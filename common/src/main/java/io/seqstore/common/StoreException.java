package io.seqstore.common;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An error that reaches the client with an HTTP status and an Elasticsearch error type. */
public class StoreException extends RuntimeException {
    private final int status;
    private final String type;
    private final String reason;

    public StoreException(int status, String type, String reason) {
        this(status, type, reason, null);
    }

    /** Only status 500 records a stack trace: the others are expected outcomes, some once per bulk item. */
    public StoreException(int status, String type, String reason, @Nullable Throwable cause) {
        super(reason, cause, false, status == 500);
        this.status = status;
        this.type = type;
        this.reason = reason;
    }

    public static StoreException ofIllegalArgument(String reason) {
        return new StoreException(400, "illegal_argument_exception", reason);
    }

    public static StoreException ofUnavailableShard(String reason) {
        return new StoreException(503, "unavailable_shards_exception", reason);
    }

    /** Overload. The type is not es_rejected_execution_exception, which Fluentd treats as unrecoverable. */
    public static StoreException ofOverload(String reason) {
        return new StoreException(429, "circuit_breaking_exception", reason);
    }

    public static StoreException ofDocumentMissing(String id) {
        return new StoreException(404, "document_missing_exception", "[" + id + "]: document missing");
    }

    public static StoreException ofIndexNotFound(String indexName) {
        return new StoreException(404, "index_not_found_exception", "no such index [" + indexName + "]");
    }

    /** Not status 404, because the name in the request can already resolve to another index. */
    public static StoreException ofDeletedShard(ShardId shardId) {
        return ofUnavailableShard("the index of shard " + shardId + " was deleted during the request");
    }

    /** Unwraps the failure of a future; anything but a StoreException becomes status 500. */
    public static StoreException from(Throwable failure) {
        Throwable cause = failure.getCause();
        if (cause != null && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
            return from(cause);
        }
        FatalErrors.reportIfFatal(failure);
        return failure instanceof StoreException storeException
                ? storeException
                : new StoreException(500, "exception", failure.toString(), failure);
    }

    public int getStatus() {
        return status;
    }

    /** Returns whether shippers send a write again after this error. They discard it after any other. */
    public boolean isRetryable() {
        return status == 429 || status >= 500;
    }

    public String getType() {
        return type;
    }

    public String getReason() {
        return reason;
    }
}
