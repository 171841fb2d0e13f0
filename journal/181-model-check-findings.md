# What the second promise check found

It found one loss of data, three wrong answers, a command that hid a failure and an unbounded shutdown, all now fixed, and no
violation of P1 to P6.

## Bugs

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| A lifecycle policy deleted documents seconds after their acknowledgment | `LifecycleClockIT`; also `ModelFaultIT`, seed 16 | Age was read from the earliest of nine clocks, but its start was stamped from one. An index created or rolled over while that clock was behind looked old. | The age starts at the latest of several clocks. |
| Three copies gave three different `terms` aggregations | The first `ModelFaultIT` run; it was a documented limit | After compaction, a rebuilt copy derived other types for a dynamic field. | Compaction, file copy and snapshots carry the field list. |
| An old external version revived a document 3 s after its deletion | Trying the API while writing the model | Compaction dropped the tombstone, and `index.gc_deletes` had no effect. | The version is kept for `index.gc_deletes`. |
| An update of a missing document answered `noop` instead of 404 | `ModelFaultIT`, seeds 11 and 17 | After a failover, the retry evaluated the item against a document that a later item of the bulk had created. | The retry respects the order of the items. |
| `ingest` into an invalid index stored nothing and exited with 0 | The regression test of another fix | Its error handler read a list that had been emptied. | The upload works on a copy. |
| A node with 1.5 s fsyncs still ran 60 s after SIGTERM | `CombinedFaultIT`, seed 1811 | Closing flushes the copies one after another. | The process exits 20 s after the handoff timeout. |

## Faults of the tests

- The model ignored that `_delete_by_query` raises versions, and expected a write that was rightly refused. The exception then
  left the rest of the bulk unapplied, which gave 73 false mismatches. A mismatch now retires the group.
- Two scrolls got status 500 during a simulated power loss. The agent had truncated a mapped file of a process that still ran.
  It now changes a copy and renames it.
- A new mode that loses random blocks made `FaultAgentTest` flaky. It now applies only to writes that span blocks.
- `CommandLineIT` spent 113 of 176 s in one `bench` run, which waits for the indexing backlog of whole nodes but flushes only its own
  indices. With a flush first, and without the optimizing compiler in the commands, the class took 70 s. Both are single runs on a busy machine.

## The documented procedures

One script followed the docs on a secured cluster with one loopback address per node: users and keys, lifecycle, snapshot and restore, restart,
disk and controller replacement, draining, certificate renewal, adding nodes and forced promotion. All worked. The systemd unit was not run.

151 variants of NDJSON, text, bulk and configuration files, such as other encodings and line endings, gave one silent
failure: with a space in `@timestamp`, a file was stored without being searchable by time. `ingest` now warns. YAML's `FALSE` was
refused with a clear message.

## Long local runs

After the speed work (28c5a7c to 19a0f88), the checker found no violation in seven `ModelFaultIT` runs (seeds 21 to 27, four of them with volume
clients), four `CombinedFaultIT` runs of 20 rounds (seeds 1811 to 1814), and every variant of `CrashStageIT`, `MessageLossIT` and
`DiskReplacementIT`. Seed 1811 passed only after the shutdown fix. After the last protocol fix (c8788f1), `ModelFaultIT` seed 28
and `CombinedFaultIT` seed 1816 passed.

## Separate machines

Four virtual machines with 4 cores ran one node each. A fifth ran `seqstore bench` and
`tests/check-promises record --shards 4 --keys 24 --client-groups 4 --bulk-writers 8 --bulk-size 120 --model-clients 8 --model-groups 60`,
in the last two runs with `--volume-clients 2`. A power loss dropped the machine's unsynced writes, and `path.runtime` was emptied
as by a reboot. There was no shared directory, so no snapshots.

| Build | Time, heap | Power losses: all nodes, one | Other faults | Acknowledged log documents | Register writes | Model searches | Violations |
|---|---|---|---|---|---|---|---|
| 69633b6 | 150 s, 1 GB | 5, 1 | Full and one-way partitions, 5% packet loss with reordering, disks capped to 20 and 300 operations per second | 377,904 | 13,916 | 859 | 0 |
| 4b73bb3 | 240 s, 1 GB | 6, 2 | The same, a pause and a split in halves | 829,179 | 28,646 | 1,625 | 0 |
| 4b73bb3 | 200 s, 256 MB | 5, 2 | Power loss seconds after erasing a controller's disk, `_forcemerge`, a drain and `_flush` | 791,801 | 28,884 | 1,741 | 0 |

In the last two runs, `bench` added 2,182,000 new documents and 903,000 overwrites, with no wrong answer. In the first, the machines
were released before it reported.

After 12 of the 16 power losses on all nodes, writes resumed within 4.5 to 8.2 s. Two losses 6 s apart gave one gap of 15 s. The
other two gaps were also 15 s, which is the recorder's request timeout, so its writers probably waited on dead connections. In the one that
was examined, the nodes had rejoined after 6 s.
