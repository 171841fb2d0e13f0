package io.seqstore.node.admin;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.History;
import io.seqstore.storage.history.Compaction;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** A digest of stored operations that does not depend on how a copy has merged or compacted its batches. */
record HistoryDigest(long operationCount, String digest) {
    /** Covers the versions that are live at {@code compactedSeqNo}, and every later operation through {@code checkpoint}. */
    static HistoryDigest computeDigest(History history, long compactedSeqNo, long checkpoint) {
        Roaring64NavigableMap obsoleteSeqNos = new Roaring64NavigableMap();
        HistoryScanner.scanOperations(history, 0, compactedSeqNo, (batch, index) -> {
            Compaction.findDroppable(batch.getOperation(index), obsoleteSeqNos::addLong);
            return true;
        });
        HashStream128 hash = Hashing.xxh3_128().hashStream();
        SourceReader sources = new SourceReader();
        WireWriter encoded = new WireWriter();
        AtomicLong operationCount = new AtomicLong();
        HistoryScanner.scanOperations(history, 0, checkpoint, (batch, index) -> {
            if (!obsoleteSeqNos.contains(batch.getSeqNo(index))) {
                encoded.clear();
                OperationPage.Entry.of(batch, index, sources).writeTo(encoded);
                hash.putBytes(encoded.getBuffer(), 0, encoded.getLength());
                operationCount.incrementAndGet();
            }
            return true;
        });
        return new HistoryDigest(
                operationCount.get(), HexFormat.of().formatHex(hash.get().toByteArray()));
    }
}
