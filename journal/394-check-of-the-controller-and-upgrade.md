# Checking the new controller, the upgrade and the catalog

A check by a reader who wrote none of this code lost no acknowledged template or document, but found two outages of the controllers, a stale read of the metadata, one leak of index names and three wrong answers of filtered aliases.

## Promises

| Page | Promise | Checked by |
|---|---|---|
| cluster | A killed, paused, erased or full controller costs only time; a restored one forms no quorum with a lagging one | Recorded runs |
| cluster | Power loss needs no operator, also with one disk lost or after `chgrp`; the rejoin timeout and `recover-metadata` work as written | Recorded runs |
| cluster | Controllers can be added, removed and replaced | Recorded runs; findings 1, 3 and 4 |
| upgrade | All that 0.1.0 stored opens after a kill; a failed conversion is repeated; there is no way back | Recorded runs from the build of 8bc1a31 |
| upgrade | Rack by rack, with a rollback until the upgrade is finalized (P9) | `RollingUpgradeIT`, read and run |
| api | A filtered alias filters or refuses each read; an alias move fences the old index | Requests; `StaleCoordinatorIT`; findings 5 to 7 |
| security | Each privilege allows only its row; a refusal names no foreign index; roles of 0.1.0 keep all but `_operations` | About 270 requests with six roles; finding 8 |
| backup | A failed deletion keeps other snapshots; a restore brings back aliases with their filters | `SnapshotFaultIT`; requests |

In the recorded runs, two clients stored templates and documents through random nodes and read each template back at once. After each fault, every
acknowledged one was looked up. None was missing, and no read was stale.

## Findings

| # | Finding | Fix |
|---|---|---|
| 1 | After an upgrade, one lagging or erased controller stopped all metadata changes. MicroRaft retains a tenth of the snapshot interval behind each snapshot, and moves its log head back if it had already dropped those entries. The leader then throws on each broadcast. Ratis's snapshots are at index 2048k − 1 and MicroRaft takes one at 2048k, so every upgraded cluster with a snapshot had the gap. Two changes of the voters cause it too. | The store sees the truncation index fall, and the node restarts from a new snapshot. That costs one election. |
| 2 | A deliberate restart opened the directory again 1 s later, which abandoned the running node | It opens once |
| 3 | Since a rejoining voter waits for all others, a new controller could not replace a lost one | A non-voter needs only a leader that a majority follows |
| 4 | By reading: of two concurrent changes of the voters, the slower could undo the other, and a repeated one was acknowledged uncommitted. Not reproduced. | One change at a time, always committed |
| 5 | `f*,-fb` returned no document of the alias `fa`, if both filter one index | Excluding a filtered alias removes only that name |
| 6 | An aggregation named `terms` passed the refusal of `min_doc_count: 0`, and listed values outside the filter | The check walks the aggregations |
| 7 | The filter's terms were highlighted | The coordinator sets `highlight_query` |
| 8 | The 403 for a point in time named its index, and its id holds index ids that a tenant can guess. So did those for a scroll and `_delete_by_query`. | They name what the request named |
| 9 | A leader whose disk failed during the confirmation of a read went back to its snapshot, and could answer with that version. Found in the simulation, as a wrong guess about seed 5459. | It must still lead when it answers |
| 10 | A spare controller of 0.1.0, never a voter, could be converted as current in term 0, and then could not be added | It is converted as replaced |

The 24,000 seeds of `RandomizedRaftTest` missed finding 1 because their interval of 16 retains one entry. With 256, it fails within 50 seeds. It showed on real processes only as a
stack trace in the log of a cluster that was green. The first fix restarted at once, and an entry over 16 MiB then never committed, since its size caused a snapshot.
The second let a leader commit its entries first. Seed 5459 showed that such a leader can throw between committing and applying, and then never restart.
Now the restart is immediate, and only the snapshot for size waits.

## Upgrades from 0.1.0

| Case | Result |
|---|---|
| One node; three nodes; dedicated controllers | Green |
| Five controllers after a reboot: 300 indices, 6,830 entries with snapshots and purges, one down since entry 7, one torn, one corrupt | Aliases, settings, templates and placement are unchanged. All seven nodes were green 3.7 s after their start; converting 690 entries took about 1.5 s. |
| A removed voter, a pending removal, and an erased controller | Finding 1; green after the fix |
| A full disk | The controller exits, and converts at its next start |
| 0.1.0 started again, also with its directory renamed back | Data nodes exit; controllers serve nothing. The new release then finds everything. |

No node setting of 0.1.0 is gone.

## Failover and size

Milliseconds from the signal to the controller leader until a bulk to all six shards succeeds, on three nodes under a light load. Old and new ran
alternately, on a machine with a load average of 50 to 85 from other work, so they show only that there is no large difference.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| SIGKILL | 251; 233; 164 | 333; 97; 136 |
| SIGSTOP | 1,310; 1,407; 1,385 | 1,387; 1,345; 1,465 |

`controller` did not get smaller: 7,131 lines became about 9,000, beside 3,500 in `migration`.

## Changed tests

| Change | Verdict |
|---|---|
| A tolerance of 4 ulp for all doubles; an `exists` filter in all composite requests; 260,000 bulk items instead of a million; no test of the decay of election timeouts | Weaker, and restored |
| No test of corrupt term files | The file is gone. A corrupt vote on most controllers now needs `recover-metadata`, which 0.1.0 did not. |
| Three of five voters no longer suffice after a reboot | A changed promise, with a test as strict |
| The sole copy that fails before its first report, instead of after a lost one | Narrower. The real client repeats a lost report, so the old steps cannot occur. |
| `RollingUpgradeIT` omits requests to a node that is restarting | Accepted: "no failed write" holds for clients that follow readiness |
| All others in `controller`, `transport`, the catalog and search | Ported, or stricter |
