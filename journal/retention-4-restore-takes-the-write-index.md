# retention-4: A restore took the write index from a rollover alias

Found by the independent test of retention. An expired index rejoined its alias, which had no `is_write_index`. Writes got 400, and the policy deleted the live index.

**Cause.** Such an alias has a write index only while it has one member. A restored `is_write_index: true` likewise moved the writes to the old index.

**Fix.** The same transaction marks the live index as the write index, and restores `true` as `false`. If the snapshot has the live index beside
an explicit write index that is restored, that one takes the role back, and the age of the other starts again, as in procedure-1.

**Rejected.** Leaving the restored index out of the alias hides its documents from readers. Marking the only index of any alias would keep a policy from ever deleting
the last index of a read alias, so an alias that does not roll over still loses its write index.

**Cost.** Later rollovers keep the previous index in the alias, as with any explicit write index.

**Test.** `RestoreIT.rolloverAliasKeepsItsWriteIndex` and `restoredWriteIndexRestartsTheAgeOfItsSubstitute`.
`aliasKeepsItsImplicitWriteIndex` is expected to fail, for an alias that does not roll over and for a restored later generation.
