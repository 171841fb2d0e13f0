# The length of the warm-up

A warm-up now ends when its builds stop getting cheaper and 200 searches have run. Before, it waited for quiet compilers, and nearly always took its limit of 30 s ([721](721-warm-up-before-primaries.md)).

In one warm-up the builds took 710, 306, 201, 178, 175, 121, 126, 98, 131, 103 and 107 ms of processor time, and no less afterwards, while C2 still used a third of a core.

## Measurements

`scripts/compare --scenarios rolling-restart -- --rate=80000`, three nodes with two cores and 3 GB, one run each on a shared machine. The later builds also have [840](840-views-beside-sealing.md) and faster indexing.

| End of the warm-up | Load average | Warm-ups, s | Search p99: steady; during, ms | Slowest search, ms |
|---|---|---|---|---|
| Quiet compilers | 55 | 30, 30, 30 | 54; 477 | 1,225 |
| Builds alone | 50 | 13, 13, 14 | 72; 223 | 2,460 |
| Builds and 200 searches | 120 | 30, 30 | 182; over 60,000, and 84 searches failed | |
| The same build again | 43 to 59 | 28, 25, 27 | 103; 153 | 1,053 |

The slow searches of the second run were phrases on the promoted node, with `queue=2093, execution=350`. That warm-up had run only 31 searches, against 450 in 30 s, which is why the count was added.

In the third run a test suite shared the cores, and the two remaining nodes fell behind from the first stop on, before a restarted one had a primary. A flood right after it reached half of its earlier rate.
That run shows only that searches queue until their timeout once the cores are too few. `disk-replacement` at 40,000 documents/s had 100 and 1,213 ms under the same load, and later 30 and 74 ms at a load average of 18 to 59, in 58 s.

## What stands in the way

The last run is within three times its steady p99, but that was high. **A restart still takes about 32 s per node:** searches get only as much time as the builds, so the count now decides.
The slow searches follow a promotion, and have `queue` behind phrases and common terms that take 200 to 450 ms each on the new primary. Only the real terms fill its per-segment cache of text matches.
Giving the successor the stopping primary's recent searches has not been tried.
