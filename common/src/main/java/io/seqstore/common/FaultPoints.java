package io.seqstore.common;

import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * Named points at which tests inject faults. The distribution contains no {@link FaultInjector}, so no
 * setting or request can activate them, and the JIT compiler removes the calls.
 */
public final class FaultPoints {
    private static final @Nullable FaultInjector INJECTOR =
            ServiceLoader.load(FaultInjector.class).findFirst().orElse(null);

    private FaultPoints() {}

    public static void hit(String name) {
        if (INJECTOR != null) {
            INJECTOR.onFaultPoint(name);
        }
    }

    public static boolean shouldDrop(String name, Object subject) {
        return INJECTOR != null && INJECTOR.shouldDrop(name, subject);
    }

    /** Returns false if a test requires the plain path instead of each shortcut, which must give the same answers. */
    public static boolean allowsShortcuts() {
        return INJECTOR == null || INJECTOR.allowsShortcuts();
    }

    /** The wall clock of all server code. */
    public static long getWallClockMillis() {
        return System.currentTimeMillis() + (INJECTOR == null ? 0 : INJECTOR.getClockOffsetMillis());
    }

    public static long limitUsableBytes(long usableBytes) {
        return INJECTOR == null ? usableBytes : Math.min(usableBytes, INJECTOR.getMaxUsableBytes());
    }
}
