# mapping-1: Deleting indices made searches of other indices fail for a while

A review of [stress-9](stress-9-fields-of-many-indices.md) suspected it.

While the fields of all indices exceed their share of the metadata, new paths are untyped. Deleting indices then acts as a raised field limit, so those values are indexed again.
On one node, an index with 7.5 million such documents gave two consecutive 503s, each after 5 s, to queries on the path or on all fields, and to `_mapping`.
With 1 million documents, the retries of the coordinator covered the 1.8 s. Other fields, and an index without new paths, answered throughout. No answer was wrong.

The review of the checks met the same 503 after a slow type decision, as a flaky `ExpensiveRequestsIT`.

**Fix.** After that refusal, the coordinator asks the copies to wait for the reindexing, up to the timeout of the search. Without a quorum a copy does not wait, so that error comes as early as before.

**Cost.** Such a search is as slow as the reindexing. Avoiding that would need the old segments to stay searchable until all shards have their new ones, which was not built.

| Option | Why it was rejected |
|---|---|
| Query typed and untyped values together | An untyped path reads a query by the kinds that it still has. Once its numbers have been indexed again, a range would compare its remaining strings as text, and match documents that neither state matches. |
| Keep every index at its limit afterwards | New paths would stay without sorts and aggregations. |
| Retry for longer | It only moves the index size at which the 503s start, and delays the error without a quorum. |

**Test.** `StalledThreadIT.searchWaitsWhileUntypedValuesAreIndexedAgain`.
