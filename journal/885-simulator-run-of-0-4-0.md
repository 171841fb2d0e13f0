# A million seeds for 0.4.0

Five of 1,000,000 new seeds failed. One shows a bug of the product, and four show defects of the simulator. 25,000 seeds took 43 to 50 s on 32 idle cores.

| Seeds | Commit | Failures |
|---|---|---|
| 250,000 from 7100000000 | 466ef658 | 2 |
| 125,000 from 7100250000 | def1a44a, with the first limit on pings and the corrected operator | 0 |
| 625,000 from 7100375000 | 0ee47c36, the code of the release | 3 |

## A forced promotion opened an empty shard: 7100575611, open

An operator forced the promotion of an intact, eligible copy. A corruption was reported on it 11 ms later, before it had started the new history.
The new history then began with voids only, and replaced the other copy too, so its acknowledged writes were lost.

`LocalShard.isForcedPrimary` lets a corrupt copy detach its files and start empty whenever it is the primary of a newer history. That is right for
`promote-stale --empty`, but the metadata does not say whether the operator asked for that. The rule is the same in 0.3.0.
The cause comes from the trace and the code; it was not reproduced on real processes.

A fix must carry that request in `PromoteStaleCopy` and the shard's metadata, behind a feature level, and must otherwise keep the shard red.
It is not written, and no test in CI shows the bug yet.

## The operator never drew the right node: 7100119321 and 7100222765, fixed

When no candidate had survived, the simulated operator promoted a random node every 2 s. While one node runs an unproven last copy,
the controller refuses all others. With four nodes, 22 draws miss it with a probability of 0.2%, and the check timed out.
The operator now selects that node. A second reader found the check as strict as before.

## A correct 429: 7100437801, open

A write of the workload started 2 ms after the faults had ended, when the check had already found no pending request. Its retry filled a queue of 100 bytes
just as the check sent its own write. The seed passes if the check waits for pending requests again after convergence. Commit a460bf1f does that;
it came after the release's last full test run, so the release does not contain the change.

## Admission and promotion in one entry: 7100558016, open

One log entry held a delayed admission of a copy and its promotion, under an incarnation whose process had ended and whose disk had been replaced by an image.
`ClusterChecker.requireIntactCandidate` excuses such an entry only if the disk has survived, and otherwise judges the copy by the metadata before the admission.
The ended incarnation never acted as primary. In an experiment that excused every copy that was not in sync before the entry, the seed passed all other checks,
and its history was still compared with the model. That relaxes a check, so it needs a second reader first.
