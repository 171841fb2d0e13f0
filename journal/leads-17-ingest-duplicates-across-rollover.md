# leads-17: `ingest` stored a bulk twice across a rollover

Found by the independent test of open leads. A response was lost, the stream rolled over, and 1,000 lines became 2,000 documents.

**Cause.** The ids of a resent bulk conflict only within one backing index.

**Fix.** After an attempt with an unknown outcome, the command refreshes the target, searches it for the ids, and resends the
others.

**Cost.** Such a retry waits until the whole target can be searched. A credential that may not read the target resends everything,
as before.

**Test.** `LostResponseIT.ingestStoresNoDuplicateAcrossARollover`.
