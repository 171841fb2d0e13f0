# controller-3: An alias took the name of an unconfirmed deletion

Found by the independent test of the controllers and the catalog. A deletion committed while its copies were cut off. Its
name became an alias, and a write to that name through a cut-off node was acknowledged by the deleted index.

**Cause.** The fence reserved the name only against new indices, and did not know the aliases of the deleted index.

**Fix.** The entry of a deletion also lists its write aliases, including those whose move away from it is unconfirmed. A new
index or alias with any of these names needs the confirmation. If one transaction deletes the index and moves the name,
writes to the name wait for the confirmation, as after an alias move.

**Cost.** Such writes get 503 until a node of each shard returns or is removed, or an alias change sets
`accept_data_loss=true`.

**Test.** `CatalogTest.reservesNameAndWriteAliasOfUnconfirmedDeletion` and
`refusesWritesThroughAliasThatReplacesUnconfirmedDeletion`.
