package io.seqstore.replication.port;

import io.seqstore.replication.range.TermRanges;

/**
 * The durable scalar state of a copy.
 *
 * @param copyId the id of the controller's assignment
 * @param creationIncarnation the node incarnation that created the files; an earlier admission was of other files
 * @param term the highest adopted primary term
 * @param reconciledTerm the last term in which the copy held everything that the primary kept and nothing that it voided,
 *     or 0. A file copy discards the tail, and so resets it.
 * @param maxSeqNo the highest slot ever filled, voids included, or -1
 * @param globalCheckpoint the end of stable history, or -1
 * @param retentionFloor the highest sequence number that compaction may make unreplayable, or -1
 * @param termRanges describes the stable history
 */
public record CopyState(
        long copyId,
        long creationIncarnation,
        long historyId,
        long term,
        long reconciledTerm,
        long maxSeqNo,
        long globalCheckpoint,
        long retentionFloor,
        TermRanges termRanges) {
    public static CopyState ofEmpty(long copyId, long creationIncarnation, long historyId, long term) {
        return new CopyState(copyId, creationIncarnation, historyId, term, 0, -1, -1, -1, TermRanges.EMPTY);
    }

    public CopyState withReconciledTerm(long newReconciledTerm) {
        return new CopyState(
                copyId,
                creationIncarnation,
                historyId,
                term,
                newReconciledTerm,
                maxSeqNo,
                globalCheckpoint,
                retentionFloor,
                termRanges);
    }
}
