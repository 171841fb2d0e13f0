# Isolating ingest from other requests

Document writes now have their own HTTP memory budget and worker threads, and an `_mget` can no longer exhaust the heap with error messages.

| Finding | Reproduction with a 256 MB heap | Fix and test |
|---|---|---|
| All requests shared one memory budget | 60 incomplete search bodies of 1 MB made a bulk get 429 | Other requests use `http.max_in_flight_read_bytes`. `DocumentApiIT#acceptsBulksWhileSearchBodiesExhaustTheirMemoryBudget` |
| Bulks were parsed on the threads that decompress search bodies and apply `filter_path` | By reading only | Two thread pools. `HttpServerTest#decompressesWritesWhileAllReadWorkersAreBusy` |
| An `_mget` charged only sources, but each error quotes the index name three times | 50,000 ids on a name of 10,000 characters ended the process | Every result is charged. `DocumentApiIT#chargesMultiGetErrorsToTheMemoryBudget` |
| Any preference containing `_only_` was restrictive | `_prefer_nodes:read_only_1` gave 503 when that node had no copy | `DocumentApiIT#readsAnyCopyIfAPreferredNodeIsAbsent` |

The alternative was one budget of which other requests may hold half. A bulk of the largest size needs more than the
other half, and overloaded ingest would still refuse every get and search. The price of two budgets is that they add up
to 3/10 of the heap instead of 2/10, while the largest `_mget` or filtered search response is half as large as before.
