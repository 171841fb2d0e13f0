# ninth-2: the pipelines of a red index stopped the held bulks of healthy ones

**Found by** the independent test of the fix of [eighth-1](eighth-1-deadlock-after-an-outage.md), which caused it. A red index got its missing pipeline, and the outputs of its 30 waiting bulks then took 1.5 times the request memory.

**Cause.** Only unparsed bulks stopped at the half. The simulation hid it, because its parsed requests never grew during an outage.

**Fix.** A tenant that is known to refuse writes stops at the half in every step.

**Test.** `WaitingShareTest.pipelinesOfAnUnwritableTenantGetNoMoreThanTheHalf`. The simulation now has such growth, and again bounds the memory of a foreseen outage by the half. Both failed before.
