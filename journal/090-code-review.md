# Review of the code that the simulator does not run

A model that wrote none of the code read the main sources and reproduced 13 defects, now fixed; three lost data and two ended the process.

## Method

Each suspicion was reproduced, by a failing test or by a script against real processes with a 512 MB heap, before
anything changed, and each reproduction was repeated after its fix.

## Defects

| Effect | Reproduction | Cause |
|---|---|---|
| Data loss | One node: create indices, kill it within 5 s, damage one Raft entry. The later indices are deleted. | The log was truncated, and `cluster.witness` was written only every 5 s. |
| Data loss | Start a data node under another `node.name`. It deletes all its copies. | The data directory did not record the name. |
| Data loss | A policy with `warm.min_age: 30d` and a delete phase without `min_age` deletes a new index at the first poll. | Phases were not treated as sequential. |
| Exit at every start | A 3.9 MB document with 330,000 keys under a 1,000-character name. | Each key past the field limit added its path to `_ignored`. |
| Exit | A bulk of 2,000 small updates to a 1 MB document. | The primary staged every merged source. |
| Authorization | Create an index with `index.lifecycle.rollover_source_id` of a foreign data stream. Its next rollover writes there. | Clients could set an internal setting. |
| Authorization | A reader of other indices continues a scroll by its id. | Indices were checked only for the first page. |
| Authorization | A restore creates an alias on which the caller has no privilege. | Only indices were checked. |
| Wrong answer | Scroll with `must_not ids [b]`, then delete and recreate `b`. The next page has `b`. | `previousSeqNo` ends at a tombstone. |
| Misrouted writes | Restore the successor of an interrupted rollover under another name. The next rollover adopts it. | The restore kept `rollover_source_id`. |
| Unbounded WAL | One copy fails with an I/O error while others are written. | Its unflushed records stopped all trimming. |
| Uncaught `InternalError` | Truncate a mapped id run. | SIGBUS did not fail the copy. |
| Stalled heartbeats | The name lookup of one peer blocks. | Netty resolved names on the control thread. |

A single controller that has lost a committed Raft entry now keeps all shard files, but serves nothing.

## A failed copy and the WAL

| Option | Verdict |
|---|---|
| Mark the copy as corrupt | Loses acknowledged writes if all copies fail together, as on full disks. |
| Copy its records to another file | Needs disk space when the likeliest cause is a full disk. |
| List its WAL files in `control` and trim past them | Chosen. It writes no data, and a crash at any point keeps the files. |

## Wrong guesses

- Segment sharing looked the most likely source of wrong answers. A script sent 875,805 writes, overwrites and deletes to
  three nodes with `indexing.memory_limit=1mb`, in 40 rounds with kills, restarts, forced merges and mapping changes.
  After each round, counts, sums, a phrase query, an ids query and 200 hits matched a model on every copy. The script
  did not count imported segments or start a new `historyId`.
- 3,600 random documents with conflicting, dotted, empty and reserved names were all indexed.
- Concurrent gets, multi-gets and operation feeds of 3.9 MB documents did not exhaust the heap.
- An erased controller directory and a corrupt last copy both stop service and delete nothing.
- Reading found no race in flush, compaction, id run merges, the get cache or merged write requests.

## Structure

The duplicate detector's 40 highest matches were constructors, options and Lucene adapters. A name count found six unused
methods, and the imports showed six package cycles.

## Not read

`replication`, `simulator`, `cli`, `client`, `controller.allocation`, `common.metadata`, `search.index.format`, and
mappings, queries, aggregations and fetch in `search`; in `rest`, the `cat`, `cluster`, `allocation` and `monitoring` packages.
