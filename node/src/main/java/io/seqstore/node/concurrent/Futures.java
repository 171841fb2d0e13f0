package io.seqstore.node.concurrent;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
    private Futures() {}

    /** Starts {@code operation} on every input at once, and returns the results in the same order or any failure. */
    public static <T, R> CompletableFuture<List<R>> collectResults(
            Collection<T> inputs, Function<T, CompletableFuture<R>> operation) {
        List<CompletableFuture<R>> futures = inputs.stream().map(operation).toList();
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(
                        ignored -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** As {@link #collectResults}, but omits the inputs whose operation fails. */
    public static <T, R> CompletableFuture<List<R>> collectSuccesses(
            Collection<T> inputs, Function<T, CompletableFuture<R>> operation) {
        return collectResults(
                        inputs,
                        input -> operation
                                .apply(input)
                                .thenApply(Optional::of)
                                .exceptionally(failure -> Optional.empty()))
                .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
    }

    /** Starts {@code operation} after {@code delayMillis}. */
    public static <T> CompletableFuture<T> runDelayed(long delayMillis, Supplier<CompletableFuture<T>> operation) {
        return CompletableFuture.supplyAsync(
                        operation, CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS))
                .thenCompose(Function.identity());
    }
}
