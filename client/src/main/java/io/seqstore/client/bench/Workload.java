package io.seqstore.client.bench;

import java.io.IOException;
import java.util.random.RandomGenerator;

/** The requests of a run and the checks of their effect. Writers call it concurrently. */
interface Workload {
    int getDocumentsPerRequest();

    /**
     * Sends one request and returns the number of documents that it acknowledged or read. {@code documentCount} differs from
     * {@link #getDocumentsPerRequest} only in the ingest workload.
     */
    int executeRequest(RequestSender sender, RandomGenerator random, int documentCount) throws IOException;

    /** Checks the stored state, after all writers have stopped and the indices were refreshed. */
    void verifyFinalState() throws IOException;

    /** Returns a recently acknowledged document that is never overwritten, or -1. */
    default long getLatestDocumentNumber() {
        return -1;
    }
}
