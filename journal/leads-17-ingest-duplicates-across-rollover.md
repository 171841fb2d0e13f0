# leads-17: `ingest` stored a bulk twice across a rollover

Found by the independent test of open leads. A response was lost, the stream rolled over, and 1,000 lines became 2,000 documents.

**Cause.** The ids of a resent bulk conflict only within one backing index.

**Fix.** After an attempt with an unknown outcome, the command refreshes the target, searches it for the ids, and resends the
others.

**Cost.** A refresh and a search per such retry. Lines in an index that is unavailable, or that the credential may not read, are resent
as before. The first fix waited for the whole target, so one red old index stopped the load (api-4).

**Test.** `LostResponseIT.ingestStoresNoDuplicateAcrossARollover`.
