package io.seqstore.cli;

import io.seqstore.common.settings.Settings;
import io.seqstore.node.shard.DataNodeSettings;
import io.seqstore.rest.Server;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a server, and restarts it within the process after an I/O error once its disk works again. A restart recovers from
 * durable data and registers a new incarnation, so no failed write is retried and the protocol needs no further state.
 */
final class ServerSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerSupervisor.class);
    private static final long MIN_CHECK_INTERVAL_MILLIS = 5_000;

    /** Each restart doubles the interval up to this limit, and each check without an I/O error halves it. */
    private static final long MAX_CHECK_INTERVAL_MILLIS = 300_000;

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(20);

    private final Settings settings;
    private volatile Server server;
    private boolean running = true;

    ServerSupervisor(Settings settings) throws IOException {
        this.settings = settings;
        server = Server.start(settings);
    }

    /** Returns the cause once the server cannot continue. */
    Throwable superviseServer() throws IOException, InterruptedException, ExecutionException {
        long intervalMillis = MIN_CHECK_INTERVAL_MILLIS;
        int passedProbeCount = 0;
        while (true) {
            try {
                // The jitter separates the restarts of nodes whose disks recover together.
                long timeoutMillis = ThreadLocalRandom.current().nextLong(intervalMillis, 2 * intervalMillis);
                return server.getFatalFailure().get(timeoutMillis, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                boolean failed = server.getStorage().hasIoFailure();
                passedProbeCount = failed && server.getStorage().probeDisk() ? passedProbeCount + 1 : 0;
                if (!failed) {
                    intervalMillis = Math.max(intervalMillis / 2, MIN_CHECK_INTERVAL_MILLIS);
                } else if (passedProbeCount == 2) {
                    restartServer();
                    passedProbeCount = 0;
                    intervalMillis = Math.min(2 * intervalMillis, MAX_CHECK_INTERVAL_MILLIS);
                }
            }
        }
    }

    private synchronized void restartServer() throws IOException {
        if (running) {
            LOGGER.warn("restarting the node, because its disk accepts writes again after an I/O error");
            stopServer();
            server = Server.start(settings);
            running = true;
        }
    }

    /** Gives up on a slow or stuck disk, since recovery from the WAL needs none of the final flushes. */
    void stopBeforeExit() {
        Duration timeout = settings.get(DataNodeSettings.HANDOFF_TIMEOUT).plus(CLOSE_TIMEOUT);
        try {
            if (!Thread.ofPlatform().name("shutdown").start(this::stopServer).join(timeout)) {
                LOGGER.warn(
                        "exiting before all files are flushed, because stopping took over {} s", timeout.toSeconds());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void stopServer() {
        if (running) {
            running = false;
            server.close();
        }
    }
}
