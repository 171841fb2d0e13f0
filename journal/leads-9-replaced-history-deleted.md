# leads-9: A replaced history is deleted for space

**Found by** the independent follow-up of leads. Above the low watermark, the only copy of 100 acknowledged writes was deleted 6 s after a forced promotion.

**Cause.** `CopyFilePolicy` treated files of another history as redundant.

**Fix.** Files that a forced promotion replaced are kept for the retention period, also on a disk that needs space.

**Cost and limits.** A full disk can need an operator to delete them.

**Test.** `DetachedCopyScenarioTest#diskThatNeedsSpaceKeepsAReplacedHistoryForTheRetentionWindow`.
