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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An object that its holder rewrites periodically, by conditional writes of unique contents. Another node takes over a lock
 * that has not been rewritten for {@link #EXPIRY}. That timer proves nothing about the first holder, so callers rely only
 * on {@link #confirmOwnership}. Thread-safe.
 */
final class S3Lock implements BlobStore.Lock {
    private static final Logger LOGGER = LoggerFactory.getLogger(S3Lock.class);
    private static final String HELD = "held ";
    private static final String RELEASED = "released ";
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);
    private static final Duration EXPIRY = Duration.ofSeconds(20);

    private static final ScopedValue<Boolean> RENEWAL = ScopedValue.newInstance();

    private final S3BlobStore store;
    private final String key;
    private final ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("repository-lock").factory());

    /** Null once the lock is lost or released. */
    private @Nullable String entityTag;

    /** Kept until a write succeeds, so that the next attempt recognizes one whose outcome was unknown. */
    private byte[] nextContent = createContent(HELD);

    private S3Lock(S3BlobStore store, String key, String entityTag) {
        this.key = key;
        this.store = store;
        this.entityTag = entityTag;
    }

    static @Nullable S3Lock tryAcquire(S3BlobStore store, String key) throws IOException {
        S3BlobStore.SmallObject current = store.findObject(key);
        if (isHeld(current)) {
            return null;
        }
        String expectedTag = current == null ? null : current.entityTag();
        String entityTag = store.replaceObject(key, expectedTag, createContent(HELD));
        if (entityTag == null) {
            return null;
        }
        if (store.replaceObject(key, expectedTag, createContent(RELEASED)) != null) {
            throw new IOException("the server of " + store.location()
                    + " ignores If-Match or If-None-Match in a write, so it cannot hold a repository");
        }
        S3Lock lock = new S3Lock(store, key, entityTag);
        PeriodicTasks.scheduleTask(lock.renewer, RENEWAL_INTERVAL, lock::renewInBackground);
        return lock;
    }

    static boolean isHeld(S3BlobStore.@Nullable SmallObject lockObject) {
        return lockObject != null
                && new String(lockObject.content(), UTF_8).startsWith(HELD)
                && lockObject.age().compareTo(EXPIRY) < 0;
    }

    /** Returns whether the current thread renews a lock. Its write may be sent twice, and must not wait until the lock expires. */
    static boolean isRenewing() {
        return RENEWAL.isBound();
    }

    @Override
    public boolean canExpire() {
        return true;
    }

    @Override
    public synchronized void confirmOwnership() throws IOException {
        if (!renewLock()) {
            throw new IOException("another node has taken over the lock of " + store.location());
        }
    }

    /** A failure must not hide the outcome of the work under the lock, which then expires. */
    @Override
    public synchronized void close() {
        renewer.shutdown();
        String lastTag = entityTag;
        entityTag = null;
        if (lastTag != null) {
            try {
                store.replaceObject(key, lastTag, createContent(RELEASED));
            } catch (IOException failure) {
                LOGGER.warn("cannot release [{}] in {}: {}", key, store.location(), failure.toString());
            }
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
            String expectedTag = entityTag;
            entityTag = ScopedValue.where(RENEWAL, true).call(() -> store.replaceObject(key, expectedTag, nextContent));
            nextContent = createContent(HELD);
        }
        return entityTag != null;
    }

    private static byte[] createContent(String state) {
        return (state + UUID.randomUUID()).getBytes(UTF_8);
    }
}
