# One indexing pipeline and one pull

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

A pure planner on one thread replaces `CopyIndexer` and its timer, and one request replaces the three sharing protocols; a new copy now receives the finished index.

## Problem

`CopyIndexer` had seven jobs and was entered by four kinds of thread. A timer swept every copy each 200 ms, or each 2 s when idle. The primary pushed
*range offers* and *merge offers*, each valid once and for 20 s, replicas could ask for an offer, and a hot primary delegated ranges: five message types.
An offer described a change, so a copy that missed one, or was new, had to build for itself. None of this had a unit test. The last commit with it is f1bc2f58~1.

## Sharing

| Option | Verdict |
|---|---|
| Keep offers, and add a transfer of the whole index for new copies | Not built: a fourth protocol. |
| Mirror the primary's commit file, as Lucene's segment replication does | Not built. A returning copy, a promoted one and one that timed out have other segment boundaries, and would fetch everything again. |
| Send each segment's live sequence numbers | Not built. It needs no alignment, but costs time per stored document for each pull of an overwritten shard. |
| List the files that the replica lacks, with their live documents; the replica reads the deletions of its other files from its own history | Chosen. The request describes a state, so any request can be lost or repeated, and the primary pins nothing. |

A listed segment is narrowed to the range that no remaining local segment covers. If less than half is left, the replica builds up to its end, and is aligned from there.
The primary holds a request until it has something new, so a replica needs no thresholds of its own, and an average shard exchanges one request per segment.

A part that a replica builds for a hot primary is the same request in the other direction. The replica keeps that file, so it is no longer sent back.

Sealed source ranges do not use this request. One is under 1 MB and every copy can encode it, so a single one-way message without state was simpler.

## Mistakes that the design nearly had

- **A listing says after which operation nothing was superseded,** so that replicas of logs read no history. A primary that rebuilt from compacted history
  never saw the dropped deletes, and would have left a deleted document on a replica that was further behind. The listing now counts the compaction too.
- **A replica that merged whenever the primary had no merge pending** would stay misaligned for ever after one absence, since each of its merges shifts the next.
  It now merges only up to the last listed segment that it could not use.
- **Committing the tail's deletions** would hide a document whose new version is not in the commit. The sealed and the visible snapshot are separate.
- **Merges shared the building threads.** With one thread, a search that needed a segment waited behind a merge. That was found in a run on 40 nodes, not by a test.
- **One late pull made a replica of a hot shard merge for itself,** for 10 s and then below every boundary that differed. The CPU by thread showed merges on all three nodes.
  A replica now builds only what the late search needs, and merges only after two failures in a row, or below files that it may not fetch.
- **The void range of a promotion looked like 131,072 operations,** so every promoted shard built a segment while searches waited. It is now discounted; the gain was not measured.

The first three were found by reasoning, and the others in cluster runs. The simulation found two defects in the last change: a timed seal that stopped inside the voids restarted
its delay, and a demoted primary never asked for the merges of its many segments. Now 10,000 seeds of 60 random steps converge and then have no timer left.
It runs the production planner and import plans on an index of ranges, with lost messages, restarts, empty disks, promotions and failing tasks. It does not run
`CopyPipeline`, forced merges, compaction or delegated parts. `SegmentSharingTest` runs random imports between three real indices.

## Measurements

An idle cluster of three nodes with 1,000 copies each: no indexing thread was scheduled in 20 s. Before, the timer woke every 2 s and visited each copy.

`one-shard`, on two cores per node of an 8-core machine, for 20 s after 25 s of warm-up, in the order of the runs. The later builds also have other changes, such as
smaller segments, and re-encoding of sources took up to 33 s after each run, so this shows only that a hot shard keeps up.

| Build | Documents/s | µs per document |
|---|---|---|
| With the scanned tail | 207,000 | 40.8 |
| Before | 227,000 | 36.4 |
| With merge threads | 188,000 | 37.7 |
| Before | 247,000 | 34.2 |
| Later, with replicas still merging | 291,000 | 28.7 |
| Before | 267,000 | 34.1 |
| Replicas no longer merge | 227,000 | 30.3 |

`reference` took 220,000 documents/s before, and 205,000 and 187,000 after; the slowest search took 3.7 s, and 3.9 and 6.3 s. `large` took 7,400 before and 7,900 after,
and its slowest search 4.7 and 7.0 s. These are single runs, but both suggest that searches wait longer at saturation; the cause was not found. The time for a new copy of a
large shard to become search-ready, and the catch-up scenario, were not measured.
