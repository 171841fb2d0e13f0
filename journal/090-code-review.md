# Review of the code that the simulator does not run

A model that wrote none of the code read the main sources and reproduced 13 defects, now fixed; three lost data and two ended the process, and a second review reproduced and fixed 11 more.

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

## Second review

It read `controller.state`, `controller.allocation`, `common.metadata`, `rest.allocation`, `search.mapping`,
`search.aggregation` and `search.index.format`. Suspicions about search were sent to seqstore and OpenSearch 3.5 as the
same requests. Each fix has a test that failed before it.

| Reproduction | Cause |
|---|---|
| `PUT _mapping` with `"dynamic": false` or `"strict"`. Later documents are not found by their existing fields. | Dynamic fields are not in the mapping, so they counted as unmapped. The update now makes them explicit. |
| `FormatFixtureIT`: the 0.1.0 data directory is read as corrupt, and its node never joins. | The fix for the unbounded WAL added a required field to `control` without a new format version. The field is now optional. |
| Lose the primary during a rebuild. The empty target is "out of sync since" a later time than the stale copies, so it looks like the best one to force, which would overwrite them. | The time was that of its assignment. Copies now record `mayBeEmpty`. |
| `date_time` with `+0200`, or a `_millis` format with other than three digits: the date is in `_ignored`. | Named formats parsed only what they print. |
| `yyyy-DDD` gives January 1, `YYYY-MM-dd` gives 1970, and `hh` without `a` gives hour 0. | Fields that java.time leaves unresolved were dropped. |
| `PUT _mapping` cannot remove `ignore_above` or `copy_to`. | Omitted parameters were kept. |
| `PUT _mapping` cannot remove or precede a dynamic template. | The list was merged by name, as for index templates. |
| `{name}` in a dynamic template creates a field named `{name}`. | It was not substituted. |
| `terms` with `"include": [3]` on a `double` field has no buckets. | `3` was compared with `3.0` as text. |
| `avg` with `"missing": 0.5` on a `long` field is too low. | The value was truncated. |
| `date_range` with numeric bounds on an `epoch_second` field counts from 1970. | Numbers were always milliseconds. |

Reading found no path on which drain, rebalancing, a replica count change, node removal, the delayed timeout or a
watermark unassigns the last good copy: a copy is unassigned only while it is out of sync and a primary is started. It
found no defect in the segment format.

Differences from OpenSearch that were left:

- A dynamic template that matches objects has no effect, and `{dynamic_type}` in a multi-field gets a 400.
- The string `"2.5"` in a dynamic `long` field is text, so sums omit it. OpenSearch truncates it to 2.
- `cardinality` counts -0.0 and 0.0 once.
- Bounds of a `range` aggregation on `float`, and of a `range` query on `half_float`, are rounded like the values.
- A forced promotion of a copy that may be empty is not refused, because its node may have its original disk again.

## Not read

`simulator`, `cli`, `client`, most of `replication` and of `search.query`, and `search.fetch`; in `rest`, the `cat`,
`cluster` and `monitoring` packages.
