# Restarts on the column engine

Searches no longer make every replica index, which helps bulks and a rack's return. Searches still wait 25 s in a rolling restart, because a new JVM gets half of the primaries before it has compiled its indexer.

## Method

`scripts/compare` at a fixed 120,000 documents/s and 20 searches/s, on three nodes with two cores and 4 GB, with async-profiler writing CPU by thread every 3 s.
Each row is one run, on cores shared with other work at a load average of 25 to 50; two runs at about 100 were discarded. Release 0.3.0 was not run. No request failed and no answer was wrong.

| Rolling restart; p50, p99 in ms | Steady searches | Bulks | Searches |
|---|---|---|---|
| Before (42bef958) | 64; 2,554 | 261; 1,812 | 14,744; 41,921 |
| The same again | 40; 1,795 | 514; 3,823 | 7,759; 27,292 |
| Experiment: primaries only, view timeout of 30 s | 21; 125 | 80; 1,234 | 9,843; 27,373 |
| Fixes 1 and 2 (b1154ddb) | 22; 240 | 77; 789 | 8,677; 24,217 |
| Fixes 1 to 3 | 17; 203 | 164; 1,201 | 8,995; 25,379 |
| 1 and 2, with the ahead-of-time cache | 15; 134 | 92; 1,531 | 11,658; 30,524 |
| 1 and 2, and 12 s of waiting after each green | 21; 198 | 108; 1,801 | 11,335; 38,645 |
| The same 12 s with searches of `_only_nodes:` that node | 18; 546 | 23; 451 | 39; 6,961 |
| The same with only `{"size":0}`, which just builds tails | 16; 143 | 20; 520 | 39; 7,182 |

The last three rows cover 80 s, and the others 40 to 50, so compare them only with each other.

| Rack return; p99 in ms | Bulks: absence; return | Searches: absence; return |
|---|---|---|
| Before | 135; 367 | 586; 899 |
| Fixes 1 and 2 | 105; 386 | 309; 4,383 |
| Fixes 1 to 3 | 288; 231 | 230; 279 |

## Fixed

1. **Queues moved shards between nodes that all served the search.** Many traces had `requests=1` for 12 shards on three nodes. Each replica then indexed a tail, which lengthened the queues:
   in the steady interval, tail threads took 20 to 30% of a core per node, against about 7 with primaries only. Such a node now takes another's shard only if that one pauses. The cost: a node with a long queue but a fast network keeps its wide searches.
2. **A fetch went to the end of the search queue,** and waited up to 12 s while its views retained sealed tails. Above the budget for those, every append is sealed at once; sealing was 47% of the tail threads' time, against 22% before the restart.
   A fetch is now queued as of its query's arrival, and took 4 to 174 ms in the slowest searches. Its gain in p99 was not measured alone.
3. **A short wait sent all of a node's shards to a returned node without primaries.** The 4,383 ms above were that: `indexing=1766, queue=2968` on the cold node, 9 s after it was in sync. A cold copy now costs 100 ms for each shard that would move.
   The trigger is intermittent, so one run does not prove the fix.

## The remaining cause

A replica only pulls, so a restarted JVM has never run the indexer or a search. It is search-ready after about 3 s. The next node stops, and all six of its primaries go to the node with the fewest, which is the new one.
Its two cores are then full for about 25 s. In percent of one core: compilers 30 to 35, indexing 35 to 50, searches 20 to 25, parsing and encoding 20 to 28, network 20, sealing up to 18, collector 8. A warm node does that work in about 120 in total.
The slow searches show `indexing=3000, queue=12894`. Promotion of a copy without a tail is minor on a warm node: 0.5 to 0.9 s, once.

Wrong guesses: the ahead-of-time cache gains nothing here, and neither does waiting, since an idle replica compiles none of that code. Sealing and merges are at most a fifth of the load, so deferring them cannot suffice.

## Next

[721](721-warm-up-before-primaries.md) follows up on these.

1. **Warm up the indexer before a returning node is search-ready,** from its own documents, as `BulkWarmup` does. The last row shows that this is most of the gain, and that search code needs no warm-up for it. `safe_to_stop` then waits, which needs a bound.
2. **Promote by capacity.** Give a node that started recently a smaller part of a stopping node's primaries, while the warm one had 60 to 100% of a core free. The remaining 7 s probably need this.
3. **The view timeout of 3 s adds load.** It sends a search from a busy primary to replicas, which then index too; nodes without primaries spent 40 to 50% of a core on tails. Its failure also waits in the search queue before it is reported. A timeout on progress would avoid both.
4. **Sealing resumes in one burst when a node returns,** at 25 to 54% of a core on the other nodes for 3 to 6 s, beside the catch-up. About 40% of it was `SourceAssembler.assembleSource`. Pace it.
5. **`mostly-paused`** at 60,000 documents/s with fixes 1 and 2 had a search p50 of 26 ms against 15, a p99 of 4.5 s, and a bulk p99 of 2.1 s. The slow requests were in the first 10 s, and waited for the paused node or its barriers.
6. **`catch-up`** took 0.82 s from joining to in sync, in one run with two cores per node, so the slowdown against 0.3.0 did not reproduce. The returning node spent those 3 s on compilers (68%), startup (47%) and the bulk warm-up (18%), and 6% on replication.

**Tests.** `CopyChooserTest`, `SearchSchedulerTest`.
