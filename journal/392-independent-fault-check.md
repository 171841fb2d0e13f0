# An independent check of promotion, retention and full disks

The check of 0.1.0 passed under random faults while directed tests lost data. This one therefore read the new code first, and then
ran each documented procedure and limit on real processes under the recorded workload of `FaultScenario`. Full disks were
16 GiB ext4 loop devices. The simulator had found none of the six faults below: each is outside its model, or costs only availability.

## Promises and runs

| Promise | Run under load | Result |
|---|---|---|
| An old image is never promoted alone | An image of a replica, of the primary, and one that was 20 s old from a time without a quorum; with and without `path.runtime`; the other nodes 15 s late | Held |
| The replicas succeed a primary that dies just after a restart | 0, 100 and 400 ms after a clean and an unclean restart with a reboot | Held; writes resumed within 1 s |
| An absent copy replays | Both replicas away for 10 s, with a spare node and compaction | Held; 0 bytes of files |
| A truncated search file is rebuilt | 24 files of a running node | Held |
| Erasure | The documented steps | The source was in 3 files before, and in none after |
| Drain and node removal | A reboot of all data nodes during a drain, the drained node then removed; a second drain | Held |
| An eligible copy takes over | SIGTERM in turn, last disk erased | **Red in 2 of 2 runs with dedicated controllers** |
| An old disk gives no answer | Only `copies/` restored | **The old copies were promoted and served** |
| One full disk stops nothing | Flood stage, ENOSPC, a restart, a reboot of all | **Three faults** |
| A shard that refuses writes gets extra copies | Two full disks of four | **No write for 60 s** |

Every history that reached its end passed the checker. Salvage and forced promotion ran only without load, in `DetachedCopyIT` and `PromotionIT`.

## Faults

| Fault | Cause | Fix | Other options |
|---|---|---|---|
| A restored copy directory beside a current log counted as proven | The evidence is a log position, and nothing tied the copies to the log. A manifest below the log's first position is normal for an idle copy. | `control` stores each copy's manifest position at every trim. | It missed changes between two trims; see the next section. |
| One get ended the eligibility | Under load a write is in flight when a node stops. A get of that document waited 2 s for a checkpoint. | With eligible copies, the primary's get returns the stable version if no write above the checkpoint was acknowledged. | Pausing writes to a stopping node helps only after SIGTERM, and races with its exit. Keeping the eligibility while the primary itself stops missed the run with 6 s between the stops. |
| Writes got 429 under green health with one full disk | The flood stage traveled in the usage report, every 5 s, and writes wait 5 s for it. Only the simulator asked for an early report. | A node reports at each heartbeat while the metadata differs from its state. | |
| A node exited at start on a full disk | Recovery appends an end marker and writes segments. | It skips both where there is no space. | Waiting for space would keep the node from deleting indices. |
| One full disk and one reboot left no quorum | A rebooted controller needs the status of all others, and one that could not rewrite its log gave none. | It reports the log that it read, as unverified. | |
| Two full disks got no extra copy | A full copy that the minimum kept in sync counted as writable, and the rebalancer skips shards with a recovering copy. | Such a copy does not count, and is the first surplus copy. | |

## A directory from before a file copy or a re-creation

The first fix assumed that an untrimmed log brings any older manifest up to date. A file copy and a creation change a copy without
records. `RestoredDirectoryTest` restored the earlier directory, and recovery accepted it after a file copy, after a re-creation, and
after a re-creation and a trim, since a copy that had never flushed had no entry in `control`.

| Option | Result |
|---|---|
| Write `control` at each flush, or only at these two changes | Not enough: on an idle node the old and the new manifest have the same position. A crash between the manifest and `control` also leaves no trace. |
| A record before the manifest that invalidates older ones | A crash between the two would mark the intact old copy as corrupt. |
| **A record that only advances the position, the manifest, then a record with the manifest's position** | Chosen. It costs up to two log fsyncs per creation or file copy, and none per write or flush. |

A crash can still fall between the manifest and its record, so a recovered copy repeats the record before its first append. A deleted
copy needs no record: the log replays it up to its deletion until a trim, and a `control` that omits a shard rejects its manifests below
`firstPosition`. Keeping the entries of deleted shards would grow `control` with every rollover.

## What remains

- A search on a last copy that was promoted alone needs the promotion's voids to be stable, which ends the eligibility. With SIGKILL in turn, 2 of 4
  shards then needed `promote-stale` after the last disk was erased, and 1 of 4 with a corrupt last copy that started first. Promoting
  the complete copy without an operator could roll back a write that the search had shown.
- After a reboot of all, a candidate whose disk filled up while it was down fails at its first write, and the shard waits for it. Counting its report
  if another copy covers it would help only where the tails are equal, since a failed copy cannot serve a merge.

## Tests that proved nothing about 0.1.0

Each row's test was run with the servers of 0.1.0. Three failed there before they reached the fault: at a fault point (flood stage), an endpoint
(snapshot of a deleted index) and a parameter (salvage) that the release lacks. The replacement for the first also failed on the new
build, which is how the late report was found. The first unit test for the restored directory passed without the fix, because its
setup marked the copy as corrupt for another reason.

The base records shifted the simulator's random draws, and two tests of `LazyCheckpointScenarioTest` failed. Without the records they failed for
22 and 9 of 40 seeds. One counted a random delivery delay of up to 20 ms in a limit of 15 ms. The other wrote every 157 ms, although a deadline
of 200 ms on a clock with 50 ms ticks can expire after 150 ms. Waiting one more tick would use up the slack of the 1 s in which a checkpoint is persisted.

`PlacementChangeIT` changes only the placement's tie-break seed, so it also runs on 0.1.0, which `RollingUpgradeIT` cannot. There, all three copies of
4 of 24 shards deleted their files, and health stayed red after the data node's restart.
