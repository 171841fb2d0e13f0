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
