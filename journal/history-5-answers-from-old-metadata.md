# history-5: A cut-off node gave definite answers from old metadata

Found by the independent check of client histories. A point in time on a newer index got 404, and `GET /INDEX/_alias` listed
a removed alias.

**Cause.** A known name was resolved locally although no shard then confirmed the answer, and an unknown index id counted as
deleted.

**Fix.** A point in time with an unknown index first fetches confirmed metadata. Existence, aliases, settings and lifecycle
state use the metadata of reports.

**Cost.** Those reads take one round trip to the leader, and without a quorum need every data node.

**Test.** `StaleCoordinatorIT.movesNoAliasAwayFromAnIndexThatStillAcceptsWritesThroughIt`.
