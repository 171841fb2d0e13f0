# leads-14: One search leaves a shard red although a complete copy runs

**Found by** the independent test of the leads: a `_count` on the restarted last copy, and then the loss of its disk.

**Cause.** A new primary took the end of its voids for the highest acknowledged sequence number. A search waited for that checkpoint, which
ended the eligibility of the other copy.

**Fix.** It takes its highest operation. Voids were never acknowledged, and show nothing.

**Second cause.** The reproduction still failed at times. A checkpoint is logged up to 200 ms late, and a copy with operations above its logged
checkpoint cannot know which were acknowledged.

**Second fix.** Once a primary sees eligible copies and has acknowledged nothing above its checkpoint, it records that checkpoint at the controllers. It stays valid
until no copy is eligible. A successor advances to it and serves reads from it. This needs feature level 2. Recording it in the removal itself would
need the primary to stop acknowledging before the commit, which may never come.

**What remains.** If the last copy fails together with the others, nothing is recorded. A search must then show each of its operations, since any may be acknowledged, and
the absent copies may lack one. It can only end their eligibility or fail.

**Cost.** One more commit when a shard gets eligible copies.

**Test.** `EligibleCopyScenarioTest#searchOnARestartedLastCopyKeepsTheOtherEligible`, `#searchOnALastCopyThatRestartedWithUnstableOperationsKeepsTheOtherEligible`.
`#searchOnACopyThatFailedTogetherWithTheOthersEndsTheirEligibility` asserts the stated limit.
