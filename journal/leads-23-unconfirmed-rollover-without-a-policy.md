# leads-23: The rollover of an index without a policy stayed unconfirmed

**Found by** a reading of the code during [the checks of the remaining fixes](952-checks-of-the-remaining-fixes.md). If the node of the rollover stopped before [its confirmation](rollover-node-stops-before-its-confirmation.md), the age started only once the index got a policy, so its deletion was late.

**Cause.** The lifecycle check skipped an index without a policy before it looked for an unconfirmed date.

**Fix.** It confirms the date of any index.

**Cost.** One more look-up of a setting for each index and check.

**Test.** `CatalogTest.confirmsTheRolloverOfAnIndexWithoutAPolicy` failed without the fix.
