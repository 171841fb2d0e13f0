package io.seqstore.replication.primary;

import io.seqstore.common.FaultPoints;
import io.seqstore.replication.copy.BackgroundResource;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.port.FileCopyStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The source of a file copy: it pins the files, offers them, and serves the chunks that the copy asks for. */
final class FileCopySender {
    private final CopyContext copy;
    private final Consumer<ToReplica> sender;
    private final BackgroundResource<FileCopyStream> stream;
    private ToReplica.@Nullable FileCopyOffer offer;
    private long nextOfferMillis;
    private long servedOffset = -1;
    private int repeatCount;
    private long requestedOffset;
    private long progressMillis;

    FileCopySender(CopyContext copy, String reason, Consumer<ToReplica> sender, Consumer<Exception> failureHandler) {
        this.copy = copy;
        this.sender = sender;
        progressMillis = copy.getNowMillis();
        stream = new BackgroundResource<>(copy.getExecutor(), failureHandler);
        stream.open(copy.getLog().getStore()::openFileCopy, opened -> {
            FaultPoints.hit("file_copy.snapshot_opened");
            offer = new ToReplica.FileCopyOffer(
                    opened.getDescriptor(), opened.getTotalBytes(), opened.getFileCount(), reason);
            sendOfferIfDue();
        });
    }

    /** A repeated offer also makes a copy that has finished repeat its report. */
    void sendOfferIfDue() {
        if (offer != null && copy.getNowMillis() >= nextOfferMillis) {
            nextOfferMillis = copy.getNowMillis() + Timeouts.MAX_RESEND_MILLIS;
            sender.accept(offer);
        }
    }

    /** Returns the time since the copy last asked for a higher offset, as it also does while it verifies the files. */
    long getStallMillis() {
        return copy.getNowMillis() - progressMillis;
    }

    boolean hasProgressed() {
        return requestedOffset > 0;
    }

    void onChunkRequest(long offset) {
        if (offset > requestedOffset) {
            requestedOffset = offset;
            progressMillis = copy.getNowMillis();
        }
        nextOfferMillis = copy.getNowMillis() + Timeouts.MAX_RESEND_MILLIS;
        if (offer == null || offset >= offer.totalBytes() || !stream.isReady()) {
            return;
        }
        repeatCount = offset == servedOffset ? repeatCount + 1 : 0;
        servedOffset = offset;
        // On a slow link the chunk is still in transit, so repetitions are answered at doubling intervals.
        if (Integer.bitCount(repeatCount) <= 1) {
            int maxBytes = copy.getLimits().chunkBytes();
            stream.runTask(
                    source -> source.readChunk(offset, maxBytes),
                    bytes -> sender.accept(new ToReplica.FileCopyChunk(offset, bytes)));
        }
    }

    void close() {
        stream.close();
    }
}
