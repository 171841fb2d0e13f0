package io.seqstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Writes to a destination on its own thread, so that a full pipe or a stuck disk blocks no thread that logs. Thread-safe. */
final class AsyncLogOutput extends OutputStream {
    private static final int MAX_BUFFERED_BYTES = 1 << 20;

    private final PrintStream destination;
    private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private long discardedBytes;
    private boolean isWriting;

    private AsyncLogOutput(PrintStream destination) {
        this.destination = destination;
    }

    static AsyncLogOutput start(PrintStream destination) {
        AsyncLogOutput output = new AsyncLogOutput(destination);
        Thread.ofPlatform().name("log-output").daemon().start(output::copyOutput);
        return output;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (buffer.size() < MAX_BUFFERED_BYTES) {
            buffer.write(bytes, offset, length);
            notifyAll();
        } else {
            discardedBytes += length;
        }
    }

    /** Waits until the destination has everything, for at most {@code timeout}. */
    synchronized void waitUntilWritten(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try {
            while ((isWriting || buffer.size() > 0) && deadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void copyOutput() {
        try {
            while (true) {
                destination.writeBytes(takeBufferedBytes());
                destination.flush();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] takeBufferedBytes() throws InterruptedException {
        isWriting = false;
        notifyAll();
        while (buffer.size() == 0) {
            wait();
        }
        if (discardedBytes > 0) {
            buffer.writeBytes(("\ndiscarded " + discardedBytes + " bytes of log output, because it was not read\n")
                    .getBytes(UTF_8));
            discardedBytes = 0;
        }
        byte[] bytes = buffer.toByteArray();
        buffer = new ByteArrayOutputStream();
        isWriting = true;
        return bytes;
    }
}
