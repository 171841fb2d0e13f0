package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.replication.port.Callback;
import io.seqstore.simulator.check.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The answer to a client request, once it arrives. */
public final class Reply<T> implements Callback<T> {
    private final List<Consumer<T>> listeners = new ArrayList<>();
    private @Nullable T result;
    private @Nullable StoreException failure;

    Reply(Consumer<T> check) {
        listeners.add(check);
    }

    public void addSuccessListener(Consumer<T> listener) {
        listeners.add(listener);
    }

    public boolean isDone() {
        return result != null || failure != null;
    }

    public T getResult() {
        return requireNonNull(result, () -> "the request has no result; failure=" + failure);
    }

    public @Nullable StoreException getFailure() {
        return failure;
    }

    @Override
    public void onSuccess(T value) {
        InvariantViolation.checkRule(!isDone(), "a request was answered twice", value);
        result = value;
        listeners.forEach(listener -> listener.accept(value));
    }

    @Override
    public void onFailure(StoreException cause) {
        InvariantViolation.checkRule(!isDone(), "a request was answered twice", cause);
        failure = cause;
    }
}
