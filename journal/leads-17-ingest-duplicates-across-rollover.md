# leads-17: `ingest` stored a bulk twice across a rollover

Found by the independent test of open leads. A response was lost, the stream rolled over, and 1,000 lines became 2,000 documents.

**Cause.** The ids of a resent bulk conflict only within one backing index.

**Fix.** Each bulk is pinned to one index by a parameter (`PinnedIndex`). After an unknown outcome it goes to the same index again, where
its ids conflict. A node of 0.2.0 refuses the parameter, and gets the bulk without it. An index that has lost the alias must get no
write through it, so there the command gets the ids, and exits 1 if it cannot.

**Failed attempts.** The first fix searched the target for the ids, so one red old index stopped the load (api-4). The second skipped what it could not
search, and so duplicated lines for a `create_doc` key, beside an unavailable index, and whenever a rollover moved the alias (request-2, found by
the independent test of clients). The pin was first a header, which that test's proxy dropped unnoticed.

**Cost.** The first bulks of a run, and the first after each rollover, are sent twice.

**Tests.** `LostResponseIT.ingestStoresNoDuplicateAcrossARollover` and `ingestStoresNoDuplicateAcrossAnAliasMove`.
