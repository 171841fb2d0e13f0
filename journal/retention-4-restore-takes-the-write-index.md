# retention-4: A restore took the write index from a rollover alias

Found by the independent test of retention. An expired index rejoined its alias, which had no `is_write_index`. Writes got 400, and the policy deleted the live index.

**Cause.** Such an alias has a write index only while it has one member. A restored `is_write_index: true` likewise moved the writes to the old index.

**Fix.** The same transaction marks the live index as the write index, and restores `true` as `false`. If the snapshot has the live index beside
an explicit write index that is restored, that one takes the role back, and the age of the other starts again, as in procedure-1.

**Rejected.** Leaving the restored index out of the alias hides its documents from readers. Marking the only index of any alias would keep a policy from ever deleting
the last index of a read alias, so an alias that does not roll over still loses its write index.

**Cost.** Later rollovers keep the previous index in the alias, as with any explicit write index.

**Test.** `RestoreIT.rolloverAliasKeepsItsWriteIndex` and `restoredWriteIndexRestartsTheAgeOfItsSubstitute`.

## The second fix

The first fix guessed from names whether the present write index was live. It lost the live index when a later generation was restored, or the alias did not roll over.

**Fix.** Each member that a restore sets records its origin: restored with the write role, restored without it, or live. `RestoredMembers` decides from that, and stores the result in
`is_write_index`. A rollover or an alias request clears the origin, and a member without one is live. Data streams use the origin too.

**Rejected.** Letting `findWriteMember` skip restored members needs no `is_write_index`, but a node of 0.3.0 would see no write index and delete the live one. It would have needed
feature level 3, and a second mechanism below it. Release 0.3.0 ignores the origin, and drops it when it edits the alias, which only makes the write index live.
It refuses unknown keys in a snapshot, so a snapshot has no origins.

**Cost.** The only index of a read alias becomes its explicit write index when another is restored beside it, and a policy then keeps it. `_ilm/explain` says so.

**Wrong guess.** The first version left an alias without a write index if an implicit one was restored after members with `is_write_index: false`. The random orders of `RestoredMembersTest` found that.

**Tests.** `RestoreIT.aliasKeepsItsImplicitWriteIndex` and `RestoredMembersTest`.
