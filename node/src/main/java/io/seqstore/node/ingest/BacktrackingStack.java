package io.seqstore.node.ingest;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import org.joni.Matcher;

/**
 * A backtracking stack of fixed capacity for Joni, whose own grows without a limit or a callback. Joni fills an empty slot with a new
 * {@code StackEntry}. This array has the type of a subclass, and only its last slot is empty, so a match that reaches that slot ends with
 * an {@link ArrayStoreException}. One matcher uses it at a time.
 */
final class BacktrackingStack {
    static final int MIN_CAPACITY = 1024;

    /** Each thread keeps a stack of up to about 700 KB, so that a long line is usually matched only once. */
    private static final int MAX_CACHED_CAPACITY = 16 * MIN_CAPACITY;

    private static final Constructor<?> ENTRY_CONSTRUCTOR;
    private static final Field STACK_FIELD;

    static {
        try {
            ENTRY_CONSTRUCTOR = Class.forName("org.joni.SCStackEntry").getDeclaredConstructor();
            STACK_FIELD = Class.forName("org.joni.StackMachine").getDeclaredField("stack");
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Joni has another backtracking stack", e);
        }
        ENTRY_CONSTRUCTOR.setAccessible(true);
        STACK_FIELD.setAccessible(true);
    }

    private static final ThreadLocal<BacktrackingStack> CACHED =
            ThreadLocal.withInitial(() -> new BacktrackingStack(MIN_CAPACITY));

    private final Object[] entries;

    private BacktrackingStack(int capacity) {
        entries = (Object[]) Array.newInstance(ENTRY_CONSTRUCTOR.getDeclaringClass(), capacity + 1);
        try {
            for (int index = 0; index < capacity; index++) {
                entries[index] = ENTRY_CONSTRUCTOR.newInstance();
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create an entry of Joni's backtracking stack", e);
        }
    }

    /** The result has at least {@code capacity} entries, and belongs to the calling thread. */
    static BacktrackingStack acquireStack(int capacity) {
        BacktrackingStack stack = CACHED.get();
        if (stack.entries.length <= capacity) {
            stack = new BacktrackingStack(capacity);
            if (capacity <= MAX_CACHED_CAPACITY) {
                CACHED.set(stack);
            }
        }
        return stack;
    }

    void attachTo(Matcher matcher) {
        try {
            STACK_FIELD.set(matcher, entries);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot replace Joni's backtracking stack", e);
        }
    }
}
