# The first search after a flood waits for the whole backlog

A lead of [903](903-checks-of-the-speed-work.md): searches of an index that was flooded for 8 s waited 15 s. **It is open, and no regression.**

## Measurement

One node with `node.processors=2` and 3 GB of heap took bulks of 1,000 documents from 16 writers into six shards. Its threads shared 24 cores with other work, at a load average of 60 to 120.
The first search came after 8 s, and the writers went on. The releases alternated.

| | 0.4.0 | 0.5.0 (80ea2e82) |
|---|---|---|
| Unindexed documents after 8 s, millions | 2.6; 1.5; 1.1 | 3.5; 1.4; 0.4 |
| The first search, s | 16.0; 18.2; 25.3 | 16.6; 18.0; 17.0 |

## Cause

`BacklogGauge` has not changed since 0.4.0. No document was indexed after 8 s in any run, and the gauge has no estimate before a copy's first task ends. It also exempts two batches of each unsearched copy,
up to 460,000 operations, so the exempt time grows with the copies per indexing thread.

Counting that backlog once a search arrives would stop the writes, but the search would still wait for it. The design to try is one bound on the exempt time of a node, with an estimate that copies share.
It trades smaller segments and a lower peak rate for that wait, so it needs a benchmark of many shards.
