package io.seqstore.common;

/** A service that only the test classpath provides; see {@link FaultPoints}. */
public interface FaultInjector {
    /** May block, halt the process or throw an unchecked exception. */
    void onFaultPoint(String name);

    /** Returns whether the message identified by {@code subject} is silently discarded. */
    default boolean shouldDrop(String name, Object subject) {
        return false;
    }

    /** The result must not change while the process runs. */
    default boolean allowsShortcuts() {
        return true;
    }

    /** Returns the offset that is added to the wall clock. */
    default long getClockOffsetMillis() {
        return 0;
    }

    /** Returns an upper bound on the free disk space that the node observes. */
    default long getMaxUsableBytes() {
        return Long.MAX_VALUE;
    }
}
