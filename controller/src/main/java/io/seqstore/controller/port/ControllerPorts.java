package io.seqstore.controller.port;

import io.seqstore.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** The only threads, clocks, random numbers, sockets and files that the controller and its client use. Thread-safe. */
public interface ControllerPorts extends AutoCloseable {
    /** Returns a loop whose tasks do not wait for those of another. */
    EventLoop createEventLoop(String name);

    long getMonotonicMillis();

    long getWallClockMillis();

    RandomGenerator getRandom();

    Network getNetwork();

    Disk getDisk();

    Path getDataDirectory();

    double readDiskUsedFraction() throws IOException;

    /** Stops the event loops, and waits for the tasks that are due. */
    @Override
    void close();
}
