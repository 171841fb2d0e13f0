package io.seqstore.search.index.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads the scalars at one path of a view's sources as strings, without assembling the sources. Not thread-safe. */
public final class SourceTexts {
    private final SourcePathReader reader;

    private SourceTexts(SourcePathReader reader) {
        this.reader = reader;
    }

    /** Call within {@code SearchView.runGuarded}. Returns null if the view has only whole documents. */
    public static @Nullable SourceTexts open(String path) {
        return SourceStore.OF_CURRENT_VIEW.isBound()
                ? new SourceTexts(new SourcePathReader(SourceStore.OF_CURRENT_VIEW.get(), path))
                : null;
    }

    /** Passes each text with its index in the ascending {@code seqNos}. A null has none, nor has an operation that the history lacks. */
    public void forEachText(long[] seqNos, ObjIntConsumer<String> consumer) {
        for (int start = 0; start < seqNos.length; ) {
            start = reader.readValues(seqNos, start);
            for (int index = 0; index < reader.values.count; index++) {
                BytesRef text = reader.values.getValue(index);
                consumer.accept(new String(text.bytes, text.offset, text.length, UTF_8), reader.values.owners[index]);
            }
        }
    }
}
