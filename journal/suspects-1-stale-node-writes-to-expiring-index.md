# suspects-1: A cut-off node wrote to a backing index that was then deleted

The reproduction of earlier leads found it. A node without a link to the controller kept writing to a rolled-over index, and 24 to 54 of 300 lines were in neither the stream nor the snapshot. A retention deleted such lines early.

**Cause.** The rollover of a data stream fenced nothing, although the age of the old index counts from it.

**Fix.** [archive-2](archive-2-snapshot-lacks-last-writes.md) covers the snapshot. For the age, writes to a data stream now carry the [alias epoch](350-alias-fence.md), and a rollover raises it.
Primaries that are cut off themselves do not learn of that. If the rollover, or its confirmation within 10 s, finds such a shard, the date is marked unconfirmed, and the age starts when a copy is back.

Rejected: a fence at the next poll leaves a window of one interval, and needs another transaction per rollover.

**Cost.** Writes in flight at a rollover are sent twice. A node without a quorum answers 503 for a stream that has rolled over, as it does for an alias. A coordinator of an earlier release sends no epoch.
If the node of a rollover stops during the confirmation, and the primaries were cut off but not yet absent, the age counts from the rollover.

**Test.** `StaleCoordinatorIT.acknowledgesNoLineOfADataStreamInAFormerWriteIndex`; `ExpiryPlannerTest.rolloverRefusesTheWritesOfAStaleCoordinator` and `ageStartsOnceIsolatedPrimariesKnowOfTheRollover`.
