package io.seqstore.controller.raft;

import io.seqstore.common.wire.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/** A range of a snapshot's state. MicroRaft and the store both retain the snapshot, and share one array. Not thread-safe. */
final class StateChunk {
    private final int length;
    private byte[] array;
    private int offset;

    StateChunk(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    private StateChunk(byte[] array, int offset, int length) {
        this.array = array;
        this.offset = offset;
        this.length = length;
    }

    /** Returns at least one chunk. */
    static List<StateChunk> splitState(byte[] state) {
        return IntStream.rangeClosed(0, state.length / MicroRaftCodec.CHUNK_BYTES)
                .map(chunkIndex -> chunkIndex * MicroRaftCodec.CHUNK_BYTES)
                .mapToObj(start ->
                        new StateChunk(state, start, Math.min(state.length - start, MicroRaftCodec.CHUNK_BYTES)))
                .toList();
    }

    /** Returns the state of which {@code chunks} are all ranges in order, and makes them refer to it. */
    static byte[] joinChunks(Collection<StateChunk> chunks) {
        int stateLength = chunks.stream().mapToInt(chunk -> chunk.length).sum();
        byte[] firstArray = chunks.iterator().next().array;
        if (firstArray.length == stateLength) {
            return firstArray;
        }
        byte[] state = new byte[stateLength];
        int stateOffset = 0;
        for (StateChunk chunk : chunks) {
            System.arraycopy(chunk.array, chunk.offset, state, stateOffset, chunk.length);
            chunk.array = state;
            chunk.offset = stateOffset;
            stateOffset += chunk.length;
        }
        return state;
    }

    WireWriter writeTo(WireWriter writer) {
        return writer.writeVarInt(length).writeRawBytes(array, offset, length);
    }
}
