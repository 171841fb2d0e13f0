# storage-2: A copy that is out of sync at the flood stage never releases its history

**Found by** the independent test of the storage fixes. Its disk stayed 82% full after the retention period was lowered.

**Cause.** A replica learned the retention floor only in a session, and a node at the flood stage gets none.

**Fix.** Such a copy raises its own floor to its global checkpoint once every other copy is started, or has been out of sync for the retention period.

**Rejected.** Raising it unconditionally shortens the window of an absent copy if this one is promoted later.

**Cost.** None.

**Test.** `RetentionScenarioTest#copyAtTheFloodStageReleasesExpiredHistoryWithoutASession`.
