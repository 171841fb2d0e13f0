package io.seqstore.storage;

import io.seqstore.common.batch.Batch;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.idindex.IdKey;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunInfo;
import io.seqstore.storage.io.CopyDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Compares the repaired metadata of a batch in a segment with the id index, which is a second record of its ids.
 *
 * @param runInfos oldest first
 */
record BatchIdVerifier(CopyDirectory directory, List<IdRunInfo> runInfos, long unreplayableSeqNo) {
    /** Returns whether the id index has each id of {@code batch}, and no other id for one of its operations. */
    boolean matchesIdIndex(Batch batch) throws IOException {
        List<IdRun> runs = new ArrayList<>();
        try {
            runInfos.reversed().forEach(info -> runs.add(new IdRun(directory, info)));
            for (int index = 0; index < batch.getOperationCount(); index++) {
                if (!hasEntry(runs, batch, index)) {
                    return false;
                }
            }
            return !hasOtherId(runs, batch);
        } finally {
            runs.forEach(IdRun::close);
        }
    }

    private boolean hasEntry(List<IdRun> runs, Batch batch, int index) throws IOException {
        long seqNo = batch.getSeqNo(index);
        if (!batch.hasGeneratedId(index)) {
            DocumentVersion newest = findValue(runs, IdKey.ofOperation(batch, index));
            return newest != null && (newest.seqNo() > seqNo || newest.equals(DocumentVersion.of(batch, index)));
        }
        DocumentVersion request = findValue(runs, IdKey.ofRequest(batch.getRequestId(index)));
        if (request == null || request.seqNo() > seqNo) {
            return false;
        }
        // Items that failed took no sequence number.
        int itemIndex = batch.getItemIndex(index);
        return (itemIndex < request.version() && request.seqNo() > unreplayableSeqNo)
                ? seqNo == request.seqNo() + itemIndex
                : seqNo <= request.seqNo() + itemIndex;
    }

    /** Damage can turn an id into that of a later document, which {@link #hasEntry} takes for an overwrite. */
    private static boolean hasOtherId(List<IdRun> runs, Batch batch) throws IOException {
        AtomicBoolean hasOtherId = new AtomicBoolean();
        for (IdRun run : runs) {
            run.forEachEntry(entry -> {
                long seqNo = entry.decodeValue().seqNo();
                boolean isInRange = seqNo >= batch.getFirstSeqNo() && seqNo <= batch.getLastSeqNo();
                int index = isInRange && entry.getRequestMillis() < 0 ? batch.findOperationIndex(seqNo) : -1;
                if (index >= 0 && !batch.getId(index).equals(entry.decodeDocumentId())) {
                    hasOtherId.set(true);
                }
            });
        }
        return hasOtherId.get();
    }

    private static @Nullable DocumentVersion findValue(List<IdRun> runs, IdKey key) throws IOException {
        for (IdRun run : runs) {
            DocumentVersion value = run.findValue(key);
            if (value != null) {
                return value;
            }
        }
        return null;
    }
}
