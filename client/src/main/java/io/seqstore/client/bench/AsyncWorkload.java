package io.seqstore.client.bench;

import io.seqstore.client.RestClient;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A workload whose requests cost less than a change of threads, so its closed-loop writers run on the I/O threads. */
interface AsyncWorkload extends Workload {
    /** As {@link #executeRequest}, without waiting for the response. */
    CompletableFuture<Integer> startRequest(RequestSender sender, RandomGenerator random);

    @Override
    default int executeRequest(RequestSender sender, RandomGenerator random, int documentCount) throws IOException {
        return RestClient.awaitResult(startRequest(sender, random));
    }
}
