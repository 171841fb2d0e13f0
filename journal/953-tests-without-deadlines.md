# Tests without deadlines, and the last expected failures

This continues [950](950-general-and-restored-tests.md). No product code changed, and the replacements have had no second reader.

## `LargePageIT`

It again accepts no truncated page, with the heap, limits, pages and pauses of 0.4.0. Its fault agent extends the grace period of unread responses to hours, so a starved client causes no eviction.
`HttpConnectionTest` checks that period and the one of a drain on a frozen clock. With periods of 1,999 ms, its three tests fail.

Rejected: a higher `http.max_in_flight_read_bytes`, or a `filter_path`, changes the workload. A limit on the number of evictions is still a race.

## Other tests that depended on timing

| Test | Now |
|---|---|
| `HttpServerTest` | The request during the drain moved to `HttpConnectionTest`. An idle socket must stay open for at least 2 s. |
| `ControllerClusterTest` | Waits for the followers' state, counts ticks, and delivers the witness itself before its pause. |
| `SnapshotFaultIT` | Thread dumps show that the task has started, or ended. The sleeps stay as the length of the fault. |
| `InterruptedSearchIT`, `SearchUpgradeIT` | Wait until the directory of the source's copy is gone. |
| `InProcessCluster`, `EmbeddedControllers` | Hold each port with a bound socket that does not listen. |
| `LoadBalancerTest` | Loads its classes first. A health check still has 2 s. |
| `AllocationTest` | Has the index creation between two disk reports, which `ShipperOutageIT` had lost (open-60). |

`RequestMemoryIT`, `MetadataChangeIT`, `SilenceMonitorTest`, `TransportTest` and `StalledThreadIT` keep their deadlines: the code under test has no injectable clock, and shows no count of its waits.
They passed 10, 8, 20, 20 and 5 runs on one core beside a busy loop. There the three bulks of `RequestMemoryIT` took at most 22 s together, and each may take 30 s.

`ImpairedLinkIT#nodeBehindSlowLinks*` failed on that core. Its data nodes reported overload, which excuses slow links (open-35), so it needs spare processors. It is unchanged.

`ImpairedLinkIT#restartedCopy*` failed there in two ways. Its wait for six nodes could count the killed processes, so that its 10 s began before their successors had started; it now waits for their absence first.
And the promotion follows the join after 6 s with spare processors, but after 7 to 9 s on that core, so the limit of 10 s has little slack. That limit is unchanged.

## Expected failures

| Id | Test | Limit |
|---|---|---|
| relays-2 | `LinkMatrixScenarioTest` | |
| core-3 | `SlowLinkScenarioTest` | A stall of 1.5 s stands for the retransmissions, which were never traced. |
| open-35 | `OverloadScenarioTest` | A blocked disk takes 8.2 s and a stalled copy 30.2 s, against under 4 s without load. No dead node. |
| links-2 | `MixedReleasePromotionScenarioTest` | The red and the empty shard, with the command of an earlier release |
| loops-2 | `BacklogGaugeTest` | The cause, not the wait of a search |
| open-47 | `IndexingPlannerTest` | One lost tail, not the concentration of new primaries |
| open-2, open-3, otlp-1 | `KnownShipperBugsIT` | The real Java ingester at the connection limit; the response that Vector discards; an export beside a blocked fsync |

open-49 has none. It is a latency under real competition for processors, so a test of it could pass by chance.
