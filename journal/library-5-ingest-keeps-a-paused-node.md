# library-5: `ingest` kept sending to a paused node

Found by the independent test of clients. The load ran about 60 times slower.

**Cause.** Its round robin recorded no failures, so every bulk soon waited 30 s for that node.

**Fix.** A URL that gave no response is skipped until it answers a probe, unless all have failed.

**Test.** `LostResponseIT.ingestAvoidsAUrlThatDoesNotAnswer`.
