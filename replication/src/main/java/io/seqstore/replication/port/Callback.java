package io.seqstore.replication.port;

import io.seqstore.common.StoreException;

/** Receives one result or one failure, on the shard's thread. It must not throw or call back into the host. */
public interface Callback<T> {
    void onSuccess(T result);

    void onFailure(StoreException failure);
}
