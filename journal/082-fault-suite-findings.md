# What the fault suite found

No run lost an acknowledged write or returned wrong data; the suite found five bugs in error handling and repair, and two
policies that cost availability or needless file copies.

## Bugs

| Symptom | Scenario | Cause | Fix |
|---|---|---|---|
| A stored write got status 500, and a clean bulk could report `errors: true` | Any, even without a fault | The coordinator merges small requests, and `hasFailures` looked at the merged results, including another client's 409. | It looks only at the request's own items. |
| A corrupt copy was never rebuilt, and health stayed yellow | Flipped byte in a segment | A background reader found the damage first. The shard thread then got an exception without its cause, and took it for an I/O failure. | The exception carries the cause. |
| A search got 500, and the corrupt copy stayed in service | Flipped byte in a source block | The fetch phase decompressed outside the storage guard. | It fails the copy and uses another. |
| `_operations` got 500 on a corrupt copy | The same | No retry on another copy | 503, or another copy |
| A search got 400 or 500 | Graceful stop among random faults | Cancellation and a terminated thread pool were reported as the search's own errors. | A retryable shard failure |

## Policies

- **Slow disk.** With one real disk capped to 20 operations per second, an fsync took about 400 ms, which was exactly the
  lag threshold. Each faster sample reset the accumulated lag, so throughput stayed at about 13% for 12 s before the copies
  were removed. The injected delay of 10 s had hidden this. The lag is now relative to the primary's disk and decays, and
  `DiskFaultIT` also uses 400 ms.
- **Balancing.** On five nodes at about 500 documents per second, the balancer moved one shard twice in 20 s, by file
  copy, while nodes were restarting. See [032](032-allocation.md) for its present rules.

## Separate machines

Three virtual machines with 4 cores each ran one node with a 2 GB heap, and a fourth ran `tests/check-promises` and
`seqstore bench`. A power loss there kills the process and drops the machine's unsynced writes. The build had a
provisional fix for the first bug above.

| Run | Faults | Additional load | Acknowledged log documents | Acknowledged register writes | Violations |
|---|---|---|---|---|---|
| 230 s | Power loss on one node and three times on all; full, one-way and partial partitions; 5% packet loss with reordering and duplication; capped disks; clocks set 2 h ahead and behind; a pause | 20,000 documents/s | 2,335,441 | 33,655 | 0 |
| 300 s | 9 power losses on all nodes, 11 on one, and 7 pauses, at random | Closed-loop overwrites | 1,974,862 | 24,910 | 0 |
| 55 s | One disk full for 22 s | None | 591,125 | 4,880 | 0 |

No recovery of the checked indices copied a file. Writes resumed 5 to 8 s after all nodes lost power. The full disk stopped
all writes with 429, since every shard had a copy on it, and they resumed within a second of space being freed. The
overwrite `bench` of the second run had printed no report two minutes after its end; that was not diagnosed, and did not
recur in the local run below.

## Small heap under load

Three local nodes with 256 MB heaps took 15,000 new documents and 10,000 overwrites per second for 200 s, through kills of
one, two and all nodes, pauses of one and two, and an erased disk. No node ran out of memory, `bench` counted no wrong answer,
the checker found no violation, and all copies had equal digests and counts.

## Repeat after the last speed work

The small-heap run (230 s) and the local suite with every variant passed again. On separate machines, 150 s with three
power losses on all nodes, one on a single node, partitions, packet loss and a capped disk gave 1,666,603 log documents and
40,585 register writes without a violation. The capped disk now slowed writes for about 4 s instead of 12.

Repeating the suite, also twice on 2-core machines, exposed these failures. None was a checker violation.

| Test | Cause | State |
|---|---|---|
| `CrashStageIT`, once | All clients blocked on other shards, so the cut-off primary had nothing to roll back. | It now sends extra writes. |
| `MetadataChangeIT` twice, `RackRestartIT` once | The host's disk was over 90% full, so the watermark moved copies or refused new ones. | Both passed, 16 runs of 16, with the watermarks at 100%. |
| Two start-ups | Those machines' ephemeral ports overlap the tests' range. | Documented |
| `OverloadIT`, twice on 2 cores | No request got a 429, probably because the clients were limited by CPU. | Open. 96 writers with a 600 ms fsync passed once in six: the client ran out of a 1 GB heap three times, one run did not finish in 135 s, and once primaries changed, which was not diagnosed. Reverted. |
