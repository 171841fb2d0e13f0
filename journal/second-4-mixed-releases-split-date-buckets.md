# second-4: beside a node of 0.4.0, one date bucket became two

**Found by** the independent test of the fixes, before the release. `BUCKET(@timestamp, 2 years)` put the lines of one instant into 2026 and 2027, and a string of epoch milliseconds was no date any more.

**Cause.** The fix of piped-12 changed two results that each shard computes, without a feature level.

**Fix.** The coordinator chooses the origin year, 1 from level 4 on, and sends it in the plan. Below that level the plan has the bytes of 0.4.0.
Epoch milliseconds are dates again, except for eight digits such as `20270110`.

**Cost.** Buckets of several years move at the finalization. During an upgrade, the releases still differ on the wrong answers that piped-12 fixed, such as eight digits in a field.

**Test.** `LanguageTest.countsYearsAsRelease040BelowFeatureLevel4` and its `cases.txt`.
