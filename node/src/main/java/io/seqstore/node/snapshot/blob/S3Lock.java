package io.seqstore.node.snapshot.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.PeriodicTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * An object that its holder rewrites periodically, by conditional writes of unique contents. Another node takes over a lock
 * that has not been rewritten for {@link #EXPIRY}. That timer proves nothing about the first holder, so callers rely only
 * on {@link #confirmOwnership}. Thread-safe.
 */
final class S3Lock implements BlobStore.Lock {
    private static final String KEY = "lock";
    private static final String HELD = "held ";
    private static final String RELEASED = "released ";
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);
    private static final Duration EXPIRY = Duration.ofSeconds(20);

    private final S3BlobStore store;
    private final ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("repository-lock").factory());

    /** Null once the lock is lost or released. */
    private @Nullable String entityTag;

    /** Kept until a write succeeds, so that the next attempt recognizes one whose outcome was unknown. */
    private byte[] nextContent = createContent(HELD);

    private S3Lock(S3BlobStore store, String entityTag) {
        this.store = store;
        this.entityTag = entityTag;
    }

    static @Nullable S3Lock tryAcquire(S3BlobStore store) throws IOException {
        S3BlobStore.SmallObject current = store.findObject(KEY);
        if (current != null
                && new String(current.content(), UTF_8).startsWith(HELD)
                && current.age().compareTo(EXPIRY) < 0) {
            return null;
        }
        String expectedTag = current == null ? null : current.entityTag();
        String entityTag = store.replaceObject(KEY, expectedTag, createContent(HELD));
        if (entityTag == null) {
            return null;
        }
        if (store.replaceObject(KEY, expectedTag, createContent(RELEASED)) != null) {
            throw new IOException("the server of " + store.location()
                    + " ignores If-Match or If-None-Match in a write, so it cannot hold a repository");
        }
        S3Lock lock = new S3Lock(store, entityTag);
        PeriodicTasks.scheduleTask(lock.renewer, RENEWAL_INTERVAL, lock::renewInBackground);
        return lock;
    }

    @Override
    public synchronized void confirmOwnership() throws IOException {
        if (!renewLock()) {
            throw new IOException("another node has taken over the lock of " + store.location());
        }
    }

    @Override
    public synchronized void close() throws IOException {
        renewer.shutdown();
        String lastTag = entityTag;
        entityTag = null;
        if (lastTag != null) {
            store.replaceObject(KEY, lastTag, createContent(RELEASED));
        }
    }

    private void renewInBackground() {
        try {
            renewLock();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized boolean renewLock() throws IOException {
        if (entityTag != null) {
            entityTag = store.replaceObject(KEY, entityTag, nextContent);
            nextContent = createContent(HELD);
        }
        return entityTag != null;
    }

    private static byte[] createContent(String state) {
        return (state + UUID.randomUUID()).getBytes(UTF_8);
    }
}
