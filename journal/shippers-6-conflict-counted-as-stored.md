# shippers-6: `seqstore ingest` reported refused lines as stored

**Found by** the independent test of shippers. A pipeline derived `_id` from a field that pairs of lines shared: "100 documents stored", exit status 0, and 50 documents.

**Cause.** The command and the documented function took every 409 for their own resend. That holds only for an id that they chose.

**Fix.** In a pinned bulk, the conflict of a derived id has the type `id_conflict_exception`, unless the bulk is a resend and the stored source equals
the pipeline's output. Both clients count only `version_conflict_engine_exception` as stored, as the command of 0.4.0 already does.

Rejecting a 409 only on a first attempt was the obvious fix, but after a lost response the same lines would have been counted again.

**Cost.** One get per such conflict of a resend. If the pipeline's output varies, as with `_ingest.timestamp`, a resent line is reported although it
is stored. In a resend, a line whose output equals another's byte for byte counts as stored.

**Tests.** `ResendIT.ingestRejectsALineWhoseDerivedIdIsTaken` and `tellsAnotherLineWithTheSameDerivedIdFromAResend`.
