package io.seqstore.replication.port;

import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncRequest;

/** Requests to the controller. The implementation resends each one unchanged until its {@code inSyncVersion} is obsolete. */
public interface ControllerPort {
    void submitInSyncRequest(InSyncRequest request);

    void submitCopyReport(CopyReport report);
}
