# A check of sealing and of commits on the shard loop

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

A review of the changes since commit 870bb61b, and fault tests on three nodes, found one outage. They found no lost document and no wrong answer.

## The fault: a replica ran out of heap while it verified a range

To verify an offered range, a replica loaded all its rows between the range's first and last sequence number. The range of a primary that has
compacted can span any number of rows on a replica that has not. With a scroll open on one replica, 350,000 overwrites of 1 KB made that node exit with
`OutOfMemoryError` on a heap of 256 MB. The model tests had this case, but did not look at memory.

A replica now stops at the raw size of the range, because more rows cannot match it, and encodes its own rows one range at a time. The same run then passed.
`RangeSharingTest` has the case.

## Cluster runs

Each ran once. Every live document's `_source` was compared byte for byte on every copy with a scroll. Gets covered every deleted id, and an eighth of the others per copy.

| Run | Result |
|---|---|
| 746,000 live documents with generated and client ids, overwrites, deletes and 3% unusual JSON. Nine rounds of `kill -9` under load: one of all nodes, one for 18 s, one with an erased disk, three after a `_forcemerge` had begun | All copies equal the acknowledged writes; their retained `_operations` are identical |
| An incremental snapshot of that, restored | Equal, except for the documented new `_seq_no` |
| One flipped bit in the largest segment of each copy of one node | 503 and item errors, no wrong source; equal again after the file copy |
| 287,000 documents of 0.1.0, with six rounds of `kill -9` during their conversion | Equal |
| Erasure of a sealed document | Every copy replaced its segment, and no file holds the text. A sealed segment did not hold it as plain text before, so only the replacement is evidence. |
| Seven shapes that could inflate the encoder, such as unique keys and long arrays, from 20 bytes to 1 MB, on heaps of 256 MB | No exit, no failed range; the sampled document of each is equal |

Reading the code showed no fault in the order of syncs (segment, directory, manifest, deletion), in id references under compaction, or in the hand-off to the standby thread.

## Changed tests

| Test | Verdict |
|---|---|
| `InFlightLimiterTest`, removed | Three checks had no direct successor: a stalled shard stops no other, the order of waiting writes, and refusal at the deadline except for retries. `FlowControlTest` and `CreditScenarioTest` now have them. |
| `MembershipScenarioTest` | Weaker by design. A sustained delay of 500 ms now removes a copy, and a lagging copy is no longer admitted in bounded time. Overload is tested only in the queue model of `FlowSimulationTest`. |
| `LuceneEquivalenceTest` | `sumDocFreq` is only an upper bound for a view with a tail; it enters no score |
| `ShardIndexTest` | The checks of heap segments went with that feature. Those of imports are in `SegmentSharingTest`, except for a forced merge between two offers. |
| `ErasureIT`, unchanged | It searches files for plain text, so it proves nothing about sealed ranges |
| The other removed tests | Their classes are gone |
| The other changed tests | As strict as before, or stricter |

## Not checked

- A power loss, a full disk or a hung fsync on a real cluster. `kill -9` keeps unsynced writes, so the order of syncs rests on the review and on the tests with `MemoryDisk`.
- Shards of more than one full sealed segment, and slow links or overload against the new health policy.
- A replica that rejects a wide range encodes all rows of that span, and checks the free space only for the first segment.
