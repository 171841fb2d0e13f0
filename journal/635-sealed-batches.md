# Sealed batches

A stored document takes 45 bytes on the reference corpus and 9 on container logs, where rows take 126 and 82. Apart from the encoding, sealing costs a replica about 0.1 µs.

## Problem

The sealed ranges of [510](510-sealed-ranges.md) were a second kind of entry, so compaction, salvage, snapshots and catch-up each needed a second path, and catch-up could not
send them at all. A sealed batch is a `Batch`. What remained to decide was where its inputs wait, how it replaces them, and who encodes it.

## Design

| Question | Choice | Rejected, without building it |
|---|---|---|
| Which data is sealed | One sequence number in the manifest. Everything above it is input, in the heap or in segments, so early flushes, idle merges and conversion are one code path. | A kind per segment, and newest first: two orders, and the copies stop agreeing on boundaries ([511](511-shared-ranges.md)). The price is that new writes stay unsealed during a conversion. |
| The file | Sealed batches extend the last sealed segment. | One file per batch: 100,000 mappings per TB |
| A batch that ends inside a segment | The step continues to the segment's last whole group, and copies the rest. | `minSeqNo` of 510: every reader must skip, and erased sources stay in the skipped part |
| Pressure on the heap or the log | The flush writes the batches as they are, and encodes nothing. | Sealing early: it adds CPU when the node is behind, and leaves small final batches |
| Deleting replaced segments | With the next flush, or at once if they are four times what that flush would write. | A flush per step. It writes the heap's remainder to a new segment, whose replacement needs the next flush, for ever. |
| Who encodes | The primary. Replicas pull, one request per thread. | Pushing, as in 511: the receiver must hold or drop what it cannot use yet, and the primary's flushes no longer move boundaries, which was the reason against pulling. |
| The proof | Operation metadata and the source digests of column blocks. Rows are decoded for their digest. | Checksums of the input batches: they need state on the primary, and fail whenever a flush has gathered small batches |
| Small batches | They wait in the heap like any other. Only a flush still gathers them into rows, which feature level 2 needs anyway. | |
| Quiet shards | One merged batch, encoded again when it can grow by half | A timer on age: every copy would encode each document of a slow shard three times |

## Measurements

`SealingBenchmark DIRECTORY FILE 1000 generated 2` on 1M documents, thread CPU time of the second round, on a machine with other load. Maintenance includes the id index and flushes, and
the adopter's includes both ends of the exchange without the network. The encoder's is nearly all `BatchSealer`. Times are µs per document.

| Input | Rows: bytes, maintenance | Sealed bytes | Encoder | Adopter | Conversion from rows | Get from rows, sealed |
|---|---|---|---|---|---|---|
| Reference | 126.3, 0.10 | 45.4 | 3.3 | 0.10 | 5.0 | 33, 340–400 |
| Container logs | 81.9, 0.08 | 9.2 | 2.0 | 0.06 | 5.7 | 20, 135–157 |
| Reference, random client ids of 16 characters | 170.6, 0.26 | 90.0 | 4.4 | 0.75 | 6.3 | 49, 304–368 |
| Reference, requests of 4 | 138.8, 1.80 | 57.0 | 5.4 | 0.97 | 4.7 | 28, 259–307 |

Reading history for a catch-up, reference corpus:

| Sent as | µs per document |
|---|---|
| Rows | 0.02 |
| Whole sealed batches | 0.01 |
| Slices of 1 MiB, cut by size | 3.8–4.2 |
| Slices of 2 MiB, cut at block boundaries | 0.04–0.08 |
| The same, of batches converted from rows, whose blocks end inside requests | 3.3 |

`scripts/compare --scenarios catch-up`, with one core per node on a machine at one to five times its capacity. Seconds from the join until 1.4M operations on 45 shards are in sync; no run received a file byte.

| Build | This build | 0.3.0 |
|---|---|---|
| Coordinators send rows | 1.65 | 1.20 |
| Coordinators send columns | 2.41 | 1.31 |
| Also indexing requests by runs, and 16 shares per batch instead of 6 | 3.74 | 2.35 |

**Catch-up was slower in all three pairs, and the last two changes show no gain above the noise.** The builds differ in the admission of copies and in indexing too, and no profile was taken. Two
suspects are the cut of the first batch by a cold JVM, and sealing and indexing on the returning node's only core.

`overwrite` made 35,000 documents/s against 72,000 in 0.3.0, in one pair with a warm-up of 15 s. Sealing and compaction took 17% of the threads' time and the compilers 37%, so they explain only a part. Postponing sealing while a third of a
copy is obsolete would save at most 8%; it was not built. With 1,000 active copies per node and 2 GB of heap, 300 to 320 MB were live.

## What went wrong

- **Slices of one request made catch-up slow.** With a share of one byte, the simulator's replay of 5,000 operations took one round trip each. A slice is now at least 32 KiB.
- **A quiet shard merged across the checkpoint of an absent copy.** In a return of 450 copies, cutting those batches was the primaries' largest cost: 1.3 of 6 s. Ending a group at the
  retention floor would not help, because the floor trails the copy's checkpoint. An idle merge now waits for the floor. A full group does not.
- **Compaction by bytes stopped working.** One survivor makes a column block of 32,768 rows count as kept, so large overwritten documents among small ones released nothing in the plan.
  The plan now samples eight dropped sources per batch. The estimate that protects the free space stays the high one.
- **A cut at exactly 200,000 operations** leaves a remainder of each coordinator's turn, which grows from turn to turn. A group is now sealed whole from 85% of 230,000.
- **Two of four mutations survived the first scenario.** Nothing in it made a step replace a listed segment, and a copy that recovery found corrupt was simply rebuilt from its peers.

## Not done

- **Id references ([512](512-id-references.md)).** With client ids of 16 characters, the id takes about 18 bytes in the batch and 26 in the index, of which references would save 14. A salvage now
  rebuilds lost metadata from the keys of the index, which references drop, and confirming one would read up to 256 KiB on the shard's thread. Keys in pages of their own would have to come first.
- A node that catches up on more than about 60 large copies at once gets slices smaller than a block, which the primaries encode again. Giving its budget to a few copies in turn would avoid that.
- Each copy compacts for itself. The merges of quiet shards are shared since [660](660-profile-of-the-column-engine.md).
