# Tests that asserted how much happened in a time

A review of the code listed nine tests that could fail on a busy machine without a fault of the product, as [one had](open-56-frozen-tail-test.md). None of the nine was seen to fail. Each keeps its assertions.

| Test | It needed | Now |
|---|---|---|
| `NodeTest.spreadsGeneratedIds…` | No two responses of a shard above 100 ms in a row | It outlasts the backoff that such responses start. |
| `LargePageIT` | A served page within 8 s of pauses | The pauses continue until one is served, for up to 120 s. |
| `ArchiveFaultIT`, `RolloverFaultIT` | Eleven searches, or two rollovers, within one round of faults | Further rounds of faults follow until the count is reached. |
| `BenchIT` | A bulk within 3 s | A run that has stored nothing is followed by one of 30 s. |
| `TasksIT.cancelledDeletion…`, and two such tests of `SecuredClusterIT` | A request before 20,000 deletions had ended | The deletion is held at a fault point, and `TasksIT` requires exact counts. |
| `DocumentApiIT.storesExactly…` | One of 32 bulks with no 429 from its shard | Up to five floods, each of them checked. `MemoryBudgetTest` covers the admission without threads. |
| `WarmupIT` | 2,000 writes per second, and a search within 30 s | It restarts the node again if the log shows that the warm-up ran no search. A search after `safe_to_stop` still fails the test. |
| `ExternalClientsIT.winston…Resends…` | The transport's retry before its process exited | The process stays until the duplicate is stored. |

A repetition depends only on whether the workload happened, never on a failed assertion.
