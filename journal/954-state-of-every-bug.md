# The state of every bug at release 0.5.0

All tests and reviews were made by models. "In part" means that the reported case is fixed, and that [known issues](../docs/known-issues.md) lists what remains.
Some prefixes were also used for earlier releases; the ids here name the files that 0.5.0 added.

## The 160 bugs that were found in 0.4.0

| State | Ids |
|---|---|
| Fixed | access-1 to 17; archive-1 to 4, 6 to 13; columns-1, 2, 5 to 7; failover-1 to 5; limits-1, 2, 4, 5; logview-1 to 6; piped-1, 2, 4, 7 to 13; queries-1 to 6; record-1 to 3; reports-3, 6, 8; segments-2 to 8; shippers-1 to 3, 8, 9, 11 to 14; streams-2 to 14; suite-1 to 12; suspects-1 to 5, 7, 9 to 16, 18 to 25; upgrade-1, 3 to 5, 7 to 9 |
| In part, with what remains | access-18 (open-41); archive-5; columns-3 (salvage-value); columns-4 (salvage-value); limits-3 (full-log); piped-5 (rounded-ids); queries-7 (reports-2); reports-1; reports-2 (reports-2, zones-1); reports-7 (hidden-key); shippers-10 (painless); shippers-5 (long-line); shippers-6 (varying-output); shippers-7 (separators); suspects-17; suspects-6 (read-only-restore); suspects-8 (varying-id); upgrade-2; upgrade-6 (restored-policy) |

streams-10 is described under [open-7](open-7-statuses-that-shippers-discard.md), access-16 in [785](785-announcing-key-deletions-by-owner.md), and record-3 under [failover-4](failover-4-metadata-changes-skip-the-relay.md).

## The 70 faults that 0.4.0 had recorded

| State | open- |
|---|---|
| Fixed | 1, 13, 14, 23, 25, 29, 36, 37, 40, 42, 43, 46, 55, 56, 59, 60, 65 |
| In part | 2, 3, 4, 7, 12, 22, 24 and 58 (the cause is unconfirmed), 27, 38, 41, 48, 50, 53 |
| Open | 26, 28, 35, 45, 47, 49 |
| Did not reproduce | 39, 54, 69 |
| Risks of tests | 57 and 62 caused no failure in the last full runs. 61 is not reverted, since its changes follow the product ([953](953-tests-without-deadlines.md)). |
| Gaps in testing, still not closed | 63, 64, 66, 67, 68, 70 |
| Accepted limits, unchanged | 5, 6, 8 to 11, 15 to 21, 30 to 34, 44, 51, 52 |

## The bugs that were found in the work on 0.5.0

| State | Ids |
|---|---|
| Fixed | bench-1; connectors-1, 3 to 5, 7, 8, 11, 14, 15; core-1, 2, 4; deletion-1, 2; disk-1 to 4; eighth-1 to 4; eleventh-1 to 4; estimates-2; fifth-1, 3 to 5; filter-1; fourteenth-1, 2; fourth-2, 4; history-2 to 4; last-2 to 4; leads-20, 22 to 25; lines-1 to 3; links-1, 4, 5; load-1 to 4; loops-1, 3; mixed-1; ninth-1 to 5; operator-3, 5, 14 to 16; pause-1; rate-1; regex-1; relays-1; resend-1 to 3; salvage-1; second-1, 4; seeds-1; senders-1 to 4; sixth-1, 2; slow-readers-2; states-1; tenth-1 to 3; third-1, 3; thirteenth-1; tooling-2, 5; tools-1; twelfth-1 to 4, 6; usage-1; views-1, 2; wal-1; zones-2; abandoned-upload-of-a-dead-node; deletion-during-start-of-restore; limits-5b; restore-loses-its-lock-at-its-start; rollover-node-stops-before-its-confirmation |
| In part | connectors-2, 6, 9; estimates-1; fifth-2; fourth-1; history-1; last-1; links-2, 3, 6; otlp-1; relays-2; second-2, 3, 5; sixth-3; third-4; omitted-snapshot; hidden-key |
| Open | core-3; loops-2; operator-6; thirteenth-2, 3; twelfth-5; zones-1; full-log; restored-policy; rounded-ids |
| Refuted | connectors-10, 12, 13; leads-21 |
| Deliberate, with an upgrade step | fourth-3; third-2 |

Every open bug has a test that is expected to fail, except open-24, 26 to 28, 45 and 49, history-1, fourth-1, omitted-snapshot and the other slow requests.

## Costs against 0.4.0

[Performance](../docs/performance.md#against-040) has the runs.

| Fix | Cost |
|---|---|
| All together | Ingest takes no more CPU, within the noise of the host. Gets were a tenth slower in the last runs, also within it. |
| Rollovers that their primaries confirm | 278 rollovers/s instead of 385, and 531 creations/s instead of 574. A write to a stream that has rolled over needs a controller quorum. |
| Verified pages of the search index | Up to 2.5 times the CPU for an ES\|QL function of a keyword with very many values |
| No remedy that feeds an overload | A slow copy can delay writes for 30 s instead of 20, and a loaded node that dies is absent after up to 6 s. |
| Bounded sealing | With 1 GB of heap or less, text that is dense in numbers is stored 6% to 44% larger. |
| Holds that never end for memory | Held bulks can keep 1.5 times the request memory through an outage, and large ones then wait for healthy indices too. |
| No deletion after a loss of metadata | Twelve hours of disk space |

Not measured: restores, which now parse the top level of each source; the lookup of a key's owner; relayed replication; and the estimate of a JSON tree.
Most targets for overload were missed ([940](940-twenty-machines.md#targets)).

## The last checks

| Check | Result |
|---|---|
| Independent tests | Three took the core, the clients and the operator's tools, and found 19 bugs. Six more took the fixes, and each found a regression or a gap. The fixes of fourteenth-1, fourteenth-2 and rate-1 have had none. |
| Recorded histories on 076fcc9f | Eight runs with new seeds, in all four profiles and through rolling upgrades from 0.3.0 and 0.4.0, had 3.06M acknowledged writes and 181 faults. Seven passed. The upgrade from 0.3.0 got 12 `WRONG_USAGE` for counts of -1, which the manual documents and the checker does not know. They cover neither security nor S3, and the checker accepts every 503. |
| Earlier recorded histories, on 9e0b3e49 | 3.9M acknowledged writes through 139 faults, with security on, with delay and jitter, and with partitions during upgrades. None was lost or read stale. |
| Data of all four releases, on 9e0b3e49 | 138,000 operations of each stayed exact through the upgrade, restores, a merge and an archive. The fixture tests repeat that in every full run. |
| The first scripts of all bugs, on 74f2b9ad | 308 of 310 pass, 14 of them after a change from feature level 3 to 4. One lacks the parameter `lost_nodes` that a forced promotion now needs. That of queries-7 has a fixed date, and fails once its line is about 13 hours late: the estimate then takes the Pacific meaning of PST, and marks the line. |
| The README's two commands, on 74f2b9ad | Both pass from a fresh clone on two shared cores, in 1 and 14 minutes. |
| The simulator | All 1,000,000 seeds from 8,300,000,000 passed on 076fcc9f, after which no simulated module changed. An [earlier patched build](seeds-runs-before-0-5-0.md) had used about the first 100,000 of these numbers. Another 500,000 from 8,200,000,000 passed on 143fdbf6. |

The last review of the promises found P1 to P9 unchanged. Other pages promise less than in 0.4.0 where they now name a cost above, an open bug, or a 429 that replaces a crash.

**Tests that are weaker than their predecessors.** The simulation in `WaitingShareTest` ([eighth-1](eighth-1-deadlock-after-an-outage.md), [twelfth-2](twelfth-2-blocked-bulks-wait-for-each-other.md)); its last changes had no second reader.
`LargePageIT` extends the grace period that `HttpConnectionTest` checks instead, and waits up to 120 s for its first page. A case of `BenchIT` would pass if no search ran.
Five tests still depend on a real deadline ([953](953-tests-without-deadlines.md)), and many new tests on processes ran fewer than 20 times on one busy core.

**Leads.** A paused upload can be the one bulk that proceeds despite a hinted outage. A write to a secured node that was starting twice took 5.6 s with `timeout=20ms`. Power loss has not been combined with relays or security.
The verdicts on unreachable nodes and on nodes without metadata have not run on many machines. One salvage of two damaged ranges and a damaged index exported fewer complete operations than before operator-15.
