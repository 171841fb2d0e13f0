package io.seqstore.replication.port;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncRequest;
import java.util.function.Consumer;

/** Requests to the controller. The implementation resends each submitted one unchanged until its {@code inSyncVersion} is obsolete. */
public interface ControllerPort {
    void submitInSyncRequest(InSyncRequest request);

    void submitCopyReport(CopyReport report);

    /** Gives {@code callback}, on the host's thread, metadata with every change committed before this call. It may never run. */
    void fetchLatestMetadata(Consumer<ClusterMetadata> callback);
}
