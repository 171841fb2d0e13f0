package io.seqstore.search.index.format;

import java.io.IOException;

/** The values of a column of term or template ordinals that is being written. They can be read several times. */
public interface OrdinalSource {
    /** Receives the next {@code count} values. */
    interface BlockConsumer {
        void accept(int[] ordinals, int count) throws IOException;
    }

    void forEachBlock(BlockConsumer consumer) throws IOException;
}
