# suspects-9: The documented function stored a bulk twice through an alias

**Found by** the independent test of suspected bugs. A response was lost while a rollover moved an alias without `is_write_index`: 200 documents for 100 lines.

**Cause.** `resend_index` gave 412 for any index that was no member of the target, also one that had stored the items as a member. The same held for a removed backing index.

**Fix.** The resend binds to that index, runs its pipeline, and is [looked up](archive-3-resend-to-an-archive.md) there.

The first plan was a get alone. But a move does not wait for the writes in flight, and a get need not show an unacknowledged write, which could
then commit after the 412. So the items first go to the former primary under alias epoch 0. It refuses them, and answers only once every earlier
write of their ids is stable or rolled back. An index that has never lost an alias would accept that epoch, and gets only the lookup.

Writing the absent items to the former index was rejected: it would acknowledge a write through an alias that no longer shows it.

**Cost.** The caller needs its write privilege on the named index, or the lookup would reveal ids. A resend waits while that index is red.
An item for an unrelated target is looked up too, because a removed alias can have become an index; so a pinned bulk should have one target.

**Test.** `ResendIT.separatesStoredItemsFromAbsentOnes`, `ShipperFaultIT`.
