# Deterministic simulator, and the bugs found

The simulator found nine bugs, three of which could have lost an acknowledged write, and catches all 28 mutations in its test.

## Design

The simulator runs the production `ShardHost`, `NodeStorage` (on `MemoryDisk`), `ControllerStateMachine` and `WriteRetry`.
A fake store would have been cheaper, but four of the bugs below lie between replication and real storage.

- Faults are injected within milliseconds of a burst of requests, and again just after a promotion or admission. Each
  seed enables only a few kinds, and three quarters of the seeds shrink the window to 3, 8 or 32.
- A document's operations linearize in sequence order, so each answer is checked as it arrives, without a search.
- A seed costs about 5 ms of CPU. The profile was flat (no method above 2.5%), so nothing was tuned.

## Bugs

Seeds are those of the simulator at the time, and replay differently now.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 83 (3% of seeds) | A shard never got a primary again. | Its only in-sync copy had failed, and a restart did not clear the controller's `failed` flag. | Registration clears it. |
| 1288 | A copy failed until the next restart. | A file copy resumed from chunks that a power loss had damaged, and any error of a file copy failed the copy. | The file copy aborts, and a later session repeats it. |
| 1506 | A file copy inside the retention window (P5). | A rebuilt copy was admitted with a persisted checkpoint of -1, below what another copy had compacted, then crashed. | Admission waits for the persisted checkpoint. |
| 231 | Received chunks vanished. | A slow fsync from the previous session advanced the checkpoint during the file copy, and storage took the chunks for obsolete. | A new session forgets the announced checkpoint. |
| 231, by reading its trace | None seen; a possible loss (P1). | That acknowledgment covered a tail which the installation discards. Delivered late, it would have counted for slots the copy no longer held. | Replay after a file copy uses a new session. |
| 1100166 (6 in 1,008,000) | Received chunks vanished again. | A task of a superseded file copy ran after its successor had begun. | An offer is ignored while such a task runs. |
| 20548508 (1 in 1,008,000) | A file copy inside the retention window (P5); a possible loss (P1) on an only copy. | A power loss dropped the WAL's end marker. Recovery accepted the last frame but left the marker absent, so a byte flipped later made that frame look torn. The persisted checkpoint fell from 18 to 16 without an error. | Recovery writes and syncs the marker. |
| 22131736 (1 in 150,000) | A file copy inside the retention window (P5). | A retiring copy released the retention floor on leaving the in-sync set. A higher replica count then cancelled its retirement. | It holds the floor until it is unassigned. |
| 30082100 (1 in 1,000,000) | An empty copy was admitted (P1). | The replica count fell and rose, so a node replaced its copy without restarting. The old copy had joined the session meant for the new one, and its late acknowledgment counted. | `Reconcile` names the copy, and no other joins the session. |

The marker lengthens the file, so seed 20548508 now flips offset 80 instead of 11, and its pass proves little. With offset
11 forced, the copy is reported corrupt and the seed passes. The regression test is in `CorruptionTest`, and fails without
the fix.

Found outside the random seeds: the removal of equally slow copies and the slow detection of slow disks
([010](010-replication-core.md)), and, by code review, an out-of-memory exit when a bulk made 2,000 small updates of a
1 MB document. Simulated documents are tiny, so the simulator cannot find that kind. The limit that fixed it was first
checked before the retry rule, so an item with an unknown outcome got 429 and could be resent; a scenario covers that.

Five failures were the simulator's own or a documented limit:

| Seed | Cause | Change to the simulator |
|---|---|---|
| 3001687 | The P5 check took files recreated before a delayed admission for the admitted ones. | It compares incarnations. |
| 3117230 | The log position reported before restoring an old image came from a recreated WAL, so the image was undetectable. | It reports the highest position of that disk. |
| 3284792 | An injected crash escaped from a flush. | It is caught there too. |
| 5396553 | A flipped byte in the last WAL frame of the only in-sync copy, then a power loss that dropped the end marker. The frame looked torn and was discarded without an error. | At first, a disk with a flipped byte no longer lost unsynced writes. Now the WAL has sector stamps. |
| 7806233 | Files with a corrupt manifest were replaced just after a delayed admission of their earlier incarnation, and the check took them for intact. | The check exempts a damaged disk under an earlier incarnation. |

A second reading of the code, without replaying the seeds, accepted four of these changes. They correct the harness or exempt
one narrow case, and the checks on acknowledged writes are unchanged. It also accepted the rule that an item with status 429
must never take effect. The change for seed 5396553 was **not** as strict as before: it removed power loss from every disk with
a flipped byte in any file, where the limit concerned only the last WAL frame. It was reverted when
[sector stamps](120-torn-or-corrupt.md) fixed the loss.

## Runs

| Seeds | Result |
|---|---|
| 1,008,000 from 1,000,000 | 6 failures, all the bug of seed 1100166 |
| From 3,000,000 and from 5,000,000, with byte flips added | Each stopped early, for the first four simulator failures |
| 1,000,000 from 7,000,000, at commit 203f076 | 999,999 passed. Seed 7806233 passes with the corrected check, which draws no random number; the others were not run again. |
| 1,008,000 in 96 blocks of 10,500 between 20,000,000 and 21,071,000, at commit 77d33c7 | 1 failure, seed 20548508 |
| 150,000 from 22,000,000, at commit 3809982, with the end marker fix | 1 failure, seed 22131736 |
| 140,000 from 23,000,000, with the retiring copy's fix too | All passed, in 92 s on 8 threads |
| 1,000,000 from 30,000,000, at commit c8b6c65 | 1 failure, seed 30082100 |
| 2,000,000 from 40,000,000, with that fix (commit 42a4a32) | All passed |

## Mutations

Each mutation is a source replacement, compiled by the test into its own class loader.

- Two mutations first counted as caught because of bug 231, which had nothing to do with them. The test now also requires
  that the seed passes without the mutation.
- Confirming an unchanged slot before its fsync survived 10,000 seeds. A new invariant, that the local checkpoint covers
  no unsynced record, catches it.
- Promoting recreated files survived 10,000 seeds, as it needs four coincidences. A scripted scenario catches it.
- Accepting writes before reconciliation survived, and is equivalent: the promotion's voids fill the window, so no number
  can be assigned until the global checkpoint has passed them. It was dropped.
- Accepting messages meant for another incarnation was caught only at seed 1452, too slow for CI. It was dropped.
