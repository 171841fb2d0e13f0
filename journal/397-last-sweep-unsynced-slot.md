# A merged operation in a durable void

Seeds 310060306, 310656693 and 310708082 failed with "P1: the local checkpoint covers a slot that is not fsynced".
The first suspects were base records and lazy checkpoints, because 430,000 earlier seeds had passed. Neither changed the
faulty code. All three traces end with a `TailResponse` to the successor of a shard without a primary.

The successor stored a fetched operation in a slot that it had voided in the same term. The void was either its own record of
the source's `maxSeqNo` (two seeds) or came from a reconciliation that did not finish (310656693). The slot stayed durable,
or became durable with the fsync of the void, before the operation was fsynced.

The counter was wrong, but by the code no data was at risk: a successor acknowledges nothing and does not advance the global
checkpoint, its report waits for all pending syncs, and the promotion resets the local checkpoint. Only statistics showed it.

`CopyLog.mergeBatch` now removes such slots from the durable set and from the pending syncs. The other roles are unchanged.
Not filling the voids was rejected: the successor's report would never cover the source's, and the shard would get no primary.

The local checkpoint can therefore decrease within a term, which the simulator forbade: with a durable void below it, P1 and
that rule contradict each other. The check now permits a decrease only in the step in which an operation replaces a void, and
only to the slot before it. P1 is unchanged, so it still rejects the same replacement on a replica or a primary.

## A wrong predecessor after a forced promotion

Seed 320729598, one of 1,000,000, failed with "a stable operation names the wrong predecessor". The merge was suspected, but
the trace has none. A copy held 4..6 of term 1, which term 3 had voided. During its catch-up it received 7..8 of term 3, but
not the void, and was then force-promoted. It kept both ranges, as documented. Operation 8 named 0 as its predecessor, although
4..6 had deleted that document. `PredecessorRepair` checked only batches above a void, and this history had none.

The fault is real. The live document count, the search index and compaction use the pointer, so the count would be wrong, and a
version from the kept range would stay searchable after its replacement or deletion. A change of term now starts a window of
repair too. The checker is unchanged.

A force-promoted copy can hold more than `WINDOW` (131,072) unstable operations of one term, which simulated histories are too short to
reach. Repairing through the promotion's `maxSeqNo` would need every copy to store it. Instead, every batch with client ids is checked in a
history that a forced promotion began, at one lookup per operation.
