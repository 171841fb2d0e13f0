# Review of the replication module

A model that wrote none of the code read `replication` and `controller.state` against the protocol design and found six defects, now fixed; one could lose acknowledged writes and four gave wrong answers.

## Defects

Each has a scenario in the simulator. Two million seeds had missed all six.

| Effect | Cause | Why the seeds missed it | Fix |
|---|---|---|---|
| A copy without acknowledged writes is promoted. | A node returns to an old image, rejoins, and later returns to a longer image of the abandoned log. Its position passes the check. | A node kept one image. Seed 3117230 in [013](013-simulator.md) was a similar case, and was taken for a fault of the simulator. | The disk records the node's oldest trusted incarnation. |
| A write takes effect after its 409 or 404. | The primary evicted the record of the retry, and then the delayed first attempt arrived. It was a documented limit. | The table held 16,384 entries. | Eviction raises a watermark. |
| A write takes effect twice. | Compaction expired its request id before the retry arrived. A clock that is one hour off and a million slots suffice. | Clocks jumped by less than an hour. | The manifest records the highest expired timestamp, and a retry at or below it has an unknown outcome. |
| A delete with external version 5 is undone by a write with version 3. | Compaction dropped a tombstone as soon as the retention floor passed it. Elasticsearch keeps it for 60 s. | No seed used external versions. | The id index keeps the entry for `index.gc_deletes`. |
| A retried `create` answers `updated`. | The outcome came from the stored predecessor, which is repaired when the delete before the `create` is rolled back. | Outcomes were not checked. | The item's condition determines the outcome. For an update it is unknown. |
| The heap fills. | With a silent replica and no controller quorum, each timeout released the node's admission budget while the batches stayed in the tail. The window bounds operations, not bytes. | Documents are tiny. | Nothing is stamped while a write that timed out is unstable. |

## Options

| Problem | Option | Verdict |
|---|---|---|
| Evicted retries | Never evict, and answer 503 once the table is full | Safe, but a long term would end up failing every such retry. |
| | The rejection carries a token that proves the next attempt fresh | Needs a wire change, and the attempt number is already such a token. |
| | Keep the highest evicted timestamp and attempt number | Chosen. The lowest timestamp is evicted first, so one request from a fast clock delays no other. |
| Tombstones | Hold the retention floor back by 60 s | Delays the compaction of overwrites too. |
| | Hold it only for externally versioned deletes | A new primary cannot tell them apart, and a plain delete also continues an external version. |
| | Keep only the id entry | Chosen. It needs no format change. |
| Abandoned images | The controller keeps the highest position ever reported | Every restart is distrusted until the new log passes it, and the longer image still passes. |
| | A file with the incarnation | Chosen. It is written only after a disk replacement. A corrupt file counts as an old disk. |

## Wrong guesses

- The first fix of the outcome took version 1 to mean `created`. The new outcome check refuted that within 1,005 seeds:
  a document with external version 0 is updated to version 1.
- Promotion, reconciliation, admission and the read barrier looked the most likely places for a defect. Reading found none
  there. All six lie where a bounded resource forgets something, or in what a response says.

## Left

After the promotion of an undetectable image, a returning copy detects the conflict at its global checkpoint. If that slot
is a void of a later promotion, it detects nothing. That needs a failover within the second that the image lacks.
