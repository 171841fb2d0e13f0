package io.seqstore.node.snapshot.blob;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads a blob in ranges, because a reader can pause for minutes and an S3 client repeats only whole requests. Not thread-safe. */
public final class BlobInputStream extends InputStream {
    private static final int RANGE_BYTES = 4 << 20;

    private final BlobStore store;
    private final String key;
    private ByteArrayInputStream range = new ByteArrayInputStream(new byte[0]);
    private long nextOffset;

    public BlobInputStream(BlobStore store, String key) {
        this.store = store;
        this.key = key;
    }

    @Override
    public int read() throws IOException {
        return fetchRange().read();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        return length == 0 ? 0 : fetchRange().read(target, offset, length);
    }

    private InputStream fetchRange() throws IOException {
        if (range.available() == 0) {
            range = new ByteArrayInputStream(store.readRange(key, nextOffset, RANGE_BYTES));
            nextOffset += range.available();
        }
        return range;
    }
}
