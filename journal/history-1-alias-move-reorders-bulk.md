# history-1: An alias move reordered the items of a bulk

Found by the independent history check. A document survived a later delete of the same bulk.

**Cause.** Items that a primary refused after an alias move were resent after all other items, including later ones for the new index.

**Fix.** A refused item is not resent to a document that a later item has reached. It gets 429, which is true, since it had no effect.

**Test.** `DocumentApiIT.appliesNoItemAfterALaterOneWhenAnAliasMoves`.
