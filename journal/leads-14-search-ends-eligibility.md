# leads-14: One search leaves a shard red although a complete copy runs

**Found by** the independent test of the leads: a `_count` on the restarted last copy, and then the loss of its disk.

**Cause.** A new primary took the end of its voids for the highest acknowledged sequence number. A search waited for that checkpoint, which
ended the eligibility of the other copy.

**Fix.** It takes its highest operation. Voids were never acknowledged, and show nothing.

**What remains.** If the last copy holds operations above its persisted checkpoint, it cannot know which were acknowledged. A search must show the
acknowledged ones, and nothing that the eligible copy would roll back, so it still ends the eligibility.

**Cost.** None.

**Test.** `EligibleCopyScenarioTest#searchOnARestartedLastCopyKeepsTheOtherEligible`.
