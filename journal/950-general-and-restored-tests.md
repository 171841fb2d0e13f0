# Two general tests, and the tests that had become weaker

Earlier crashes were fixed one allocation at a time, so two tests now aim at the kind. [testing.md](../docs/testing.md#leaks-and-limits) says what they do. Neither has found a crash or a leak yet.

## The leak check

It failed on both injected leaks: a scroll whose reservation was not closed (7,488 bytes), and a request body that was not released.

- **Only clusters without faults.** The scroll of a killed coordinator rightly keeps its contexts until it expires, and no request can close them.
- **Every buffer is tracked, and a collection is forced.** With Netty's default of one buffer in 128, a rare leak would fail a random run.
- **Gaps.** Request memory and pins have no metric. Closing all scrolls and points in time also hides one that the node failed to close.

## The sweep

`LimitSweepIT` takes its routes from the table that `RouteAccessIT` keeps complete. The limits on shards, metadata and connections stay with their own tests, and the sweep has no credentials.

- Its first long request line was a `filter_path` of 2,000 patterns. Against documents with 200,000 objects, one search ran for over a minute, because each field is matched with each pattern. That work can be cancelled; the sweep now uses one long name.
- A search that alone exceeds `search.memory_limit` gets 429, although no retry can succeed.

## Restored tests

[902](902-checks-of-the-first-fixes.md) and [903](903-checks-of-the-speed-work.md) list them.

| Test | Now |
|---|---|
| `BacklogControllerTest` | Above 0.89, and zero at exactly the 29th tick. The old 0.9 and 20 ticks belonged to the gains before [926](926-pacing-by-rate.md). |
| The seeded sample | Waits until `Server-Timing` shows the omitted shard. |
| `PipelineDifferentialIT` | Both cases differ from OpenSearch on purpose, so it gets the equivalent input: a plain assignment, and an hour of two digits. |
| `BenchIT` | One run again. A preload sends its bulk however late the writers start. |
| `DocumentApiIT` | The first flood must give one bulk its request memory. Only a 429 of the shard causes another. |
| `WarmupIT` | Another restart needs a warm-up that ended for few writes or at its time limit, with no failed step. It still repeats, since the node's clock cannot be injected. |
| `TailCursorTest` | Each truncation of today's cursor is refused, except the one that is a cursor of 0.4.0. |
| `ColumnFormatTest` | Sources of levels 3 and 4, against each lower level from 2. |
| `WriteLimitIT`, `CopySalvageTest` | Items with ids again, beside those without. Salvaged sources stay JSON, which a repair requires. |
| `RestorePlanTest` | The coordinator now removes the entry, after its pin. `RestoreCoordinatorTest` checks that on a node. |
| `CapacityLimitIT` | The line at the limit never gets 201, and without a timeout both lines are stored once. |

## Tests that depended on timing

- **`LargePageIT`** failed once with a truncated response, at a load average of 200. Two pages of 15 MB exceed the memory of unread responses, so the node closes one after 2 s, as documented, and its own pauses count towards that time.
  With pauses of 2.1 s the old test failed in the same way, after 8 evictions. It now requires an eviction in the log for each truncation, and passed with 31.
- **`ExpensiveSearchIT`** (open-59) repeated its race until it won. Its searches now run until they are cancelled, and it has one attempt.
- **open-60.** `FieldTypesIT` now tells 7 from 7.0. The setup of `ShipperOutageIT` stays.
- **open-61** needed no change. [460](460-review-of-changed-checks.md) names the replacements of two checks, the wait of 3 s is simulated time, and a search verifies only the pages that it reads.
- **`AutoCreationTimeoutIT`** no longer measures the loading of classes.
- **Left.** `RequestMemoryIT`, `MetadataChangeIT`, `SilenceMonitorTest`, `HttpServerTest`, `LoadBalancerTest` and `TransportTest` keep real deadlines. The sleeps of five other tests can only make them check less.
  Two unit test clusters probe a port before they bind it, which races only with another build on the same host.

## A second reading

An independent reader found five tests less strict than before.

- **`LargePageIT`** accepted any I/O failure, up to the number of evictions. Now only the body of a 200 may end early, after at least 2 s, and the log must have an eviction of that client port. The node is unchanged: without its pauses, a starved client could still exceed the 2 s.
- **`RepositoryOutageIT`** again has the case in which the controller has the mount.
- **`ImpairedLinkIT`** had dropped `waitForWrites`, which needs the workload that this case stops. After each recovery, every shard must now acknowledge a write through each data node.
- **`LazyMappingTest`** reads twice per thread again.
- **`AutoCreationTimeoutIT`** again times the first write without a quorum. Writes before the outage load the classes.

`CatalogTest.startsNoAgeUntilEachPrimaryHasConfirmedTheMetadata` is new: no test failed if `confirmDate` skipped `waitForPrimaries`.
