package io.seqstore.search.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedPageTest {
    private static final String TERM = "zebrafinch";

    @TempDir
    Path directory;

    @Test
    void refusesAPageThatWasDamagedAfterThePreviousSearchOfTheView() throws IOException {
        MemoryOperationSource history = new MemoryOperationSource("{\"properties\":{\"name\":{\"type\":\"keyword\"}}}");
        try (ShardIndex index = new ShardIndex(directory, history, new IndexResources(1 << 20, Runnable::run))) {
            index.indexOperations(history.appendOperation("id", "{\"name\":\"" + TERM + "\"}"));
            index.commit();
            try (SearchView view = index.acquireView()) {
                assertThat(countMatches(view)).isOne();

                damageTerm();

                assertThatThrownBy(() -> countMatches(view)).isInstanceOf(CorruptDataException.class);
            }
        }
    }

    private static int countMatches(SearchView view) throws IOException {
        AtomicInteger count = new AtomicInteger();
        view.runGuarded(
                () -> count.set(view.getSearcher().count(view.getField("name").newTermQuery(new BytesRef(TERM)))));
        return count.get();
    }

    private void damageTerm() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            Path segment = files.filter(file -> file.toString().endsWith(".search"))
                    .findAny()
                    .orElseThrow();
            try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
                file.seek(Files.readString(segment, ISO_8859_1).indexOf(TERM) + 2L);
                file.write('c');
            }
        }
    }
}
