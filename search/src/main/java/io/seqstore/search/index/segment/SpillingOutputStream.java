package io.seqstore.search.index.segment;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Collects a segment on the heap, and moves it to a file when it grows too large or the node's budget is used up. */
final class SpillingOutputStream extends OutputStream {
    /** Below half of the smallest G1 region, since a humongous array can start a concurrent collection. */
    private static final int MAX_HEAP_BYTES = 500 << 10;

    private final Semaphore heapBudget;
    private final IOSupplier<OutputStream> fileFactory;

    /** This object holds one permit of {@link #heapBudget} per byte. */
    private byte[] bytes = new byte[0];

    private @Nullable OutputStream file;

    SpillingOutputStream(Semaphore heapBudget, IOSupplier<OutputStream> fileFactory) {
        this.heapBudget = heapBudget;
        this.fileFactory = fileFactory;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    /** Copies all earlier bytes, so it suits few, large writes. */
    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        if (file == null && length <= MAX_HEAP_BYTES - bytes.length && heapBudget.tryAcquire(length)) {
            bytes = Arrays.copyOf(bytes, bytes.length + length);
            System.arraycopy(source, offset, bytes, bytes.length - length, length);
            return;
        }
        if (file == null) {
            file = fileFactory.get();
            file.write(bytes);
            heapBudget.release(takeBytes().length);
        }
        file.write(source, offset, length);
    }

    boolean hasSpilled() {
        return file != null;
    }

    /** Returns the bytes on the heap. The caller must release one permit for each. */
    byte[] takeBytes() {
        byte[] taken = bytes;
        bytes = new byte[0];
        return taken;
    }

    @Override
    public void close() throws IOException {
        heapBudget.release(takeBytes().length);
        if (file != null) {
            file.close();
        }
    }
}
