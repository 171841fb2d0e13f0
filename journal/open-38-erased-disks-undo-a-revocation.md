# open-38: Erased disks and removed nodes undid a revocation

Found by a review of the documented limits. After lost metadata, a deleted user worked again while the one node that still had the revocation was down.

**Cause.** The check waited for reports from more than half of the registered members of the lease quorum. A member with an erased disk counted, although it knows nothing, and a removal lowered
the number that was needed. If the lost metadata had changed the data nodes, the majority was one of the wrong set.

**Fix.** Only a report from a disk that precedes the loss counts, against all members. Its incarnation tells, because a loss skips ten million of them. Without that majority, or if a report says that a later
quorum was lost, every registered node must report.

**Cost.** After such a loss, stored credentials get 503 until each absent data node is started or removed.

**Remains.** No rule can keep a revocation once the metadata and every disk that confirmed it are gone, short of deleting all credentials. A node that only the lost metadata knew cannot be awaited, and deletes
what it knows when it joins. A removed node that still runs is not tracked by a leader of 0.3.0, or after a replacement at its address.

**Tests.** `MetadataLossIT.erasedDiskDoesNotOutvoteTheLastRecordOfARevocation`; `RevivedCredentialsTest`.
