package io.seqstore.search.index;

import io.seqstore.common.FaultInjector;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IORunnable;

/** Runs an action at a fault point of the calling thread only, so concurrent tests are unaffected. */
public final class ScopedFaultInjector implements FaultInjector {
    private static final ScopedValue<Injection> CURRENT = ScopedValue.newInstance();

    private record Injection(String faultPoint, Callable<?> action) {}

    public static void runWithAction(String faultPoint, Callable<?> action, IORunnable operation) throws Exception {
        ScopedValue.where(CURRENT, new Injection(faultPoint, action)).call(() -> {
            operation.run();
            return null;
        });
    }

    @Override
    public void onFaultPoint(String name) {
        if (CURRENT.isBound() && CURRENT.get().faultPoint.equals(name)) {
            try {
                CURRENT.get().action.call();
            } catch (Exception e) {
                throw new IllegalStateException("the action at faultPoint=" + name + " failed", e);
            }
        }
    }
}
