package io.seqstore.tests.injection;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Receives calls from the instrumented {@code FileChannel}. It is on the boot class path, so it uses only the JDK. */
public abstract class FileChannelHook {
    private static volatile FileChannelHook instance;

    protected abstract void beforeRangeWrite(String path, FileChannel channel, long position, long length)
            throws IOException;

    protected abstract void beforeFsync(String path) throws IOException;

    protected abstract void afterFsync(String path);

    public static void install(FileChannelHook hook) {
        instance = hook;
    }

    public static void beforeWrite(String path, FileChannel channel, ByteBuffer source) throws IOException {
        beforeWrite(path, channel, new ByteBuffer[] {source}, 0, 1);
    }

    public static void beforeWrite(String path, FileChannel channel, ByteBuffer[] sources, int offset, int count)
            throws IOException {
        long length = 0;
        for (int index = offset; index < offset + count; index++) {
            length += sources[index].remaining();
        }
        instance.beforeRangeWrite(path, channel, channel.position(), length);
    }

    public static void beforeWrite(String path, FileChannel channel, ByteBuffer source, long position)
            throws IOException {
        instance.beforeRangeWrite(path, channel, position, source.remaining());
    }

    public static void beforeForce(String path) throws IOException {
        instance.beforeFsync(path);
    }

    public static void afterForce(String path) {
        instance.afterFsync(path);
    }
}
