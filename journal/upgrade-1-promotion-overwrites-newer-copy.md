# Advice after lost metadata overwrote the newest copy

Found by the independent test of operator procedures. After `recover-metadata`, the allocation explanation recommended `promote-stale --all-shards` as losing nothing.
It promoted a copy with 50 documents over a running one with 100.

## Causes

1. Only the leader's `PendingShard` knew of the loss. `PromotionAdvisor` reads the published metadata, whose in-sync set was the surviving, outdated one.
2. No forced promotion compared what the running copies hold, with or without a loss.
3. The new simulator test found a third, in the procedure that was thought safe, `DELETE /_cluster/nodes/NAME`. A candidate that had been rebuilt during the lost changes reported
   itself as lost, without content. The comparison skipped it, and an older copy overwrote it.

## Fix

1. Until the shard has a primary again, the leader sets the existing flag `mayHaveMissedWrites` on every copy. No copy is then called complete or unproven, and every absent one must be named as lost.
2. `PromotionInspector` compares the slots of the running copies, and refuses to overwrite one that holds more unless `lost_nodes` names it.
3. Readable files that are no longer the admitted ones, or that belong to a later history, report their content. Only the comparison after a loss of metadata uses it.

Comparing the controllers' own reports was rejected for 2: copies do not report while an absent primary keeps its role, which is the usual state before a forced promotion.

## Cost

No new format. A promotion waits up to 5 s for a running node that does not answer. Two stale copies that each hold what the other lacks need `--lost-node`. The comparison counts
stable voids as operations, so it can refuse when nothing would be lost.

## Tests

`ForcedPromotionScenarioTest`: one scenario for each cause, and 200 random outages in which an operator follows the advice. 3,000 passed once. The simulator's log cannot go back,
so the test loses metadata by restoring an earlier in-sync set while no node runs; lost changes of the primary, and a lost forced promotion, are not simulated.
