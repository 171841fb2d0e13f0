# The CPU cost of a restart

A returning one-core node spent most of its CPU time on class loading, compilation and page faults; an ahead-of-time cache
removes much of that, while higher compiler thresholds helped catch-up but halved early request throughput and were reverted.

## Where the time went

Entry 033 ended with a rack that needed 26–31 s to be in sync. On the development machine, a new JVM with
`node.processors: 1` replayed the same 1.35M operations in 2.4 s and 3 core-seconds, so the local run did not reproduce it.
Ten 4-core virtual machines with four nodes each did: 12.8 s, with no idle time. Percent of a core per returning node:

| C2 compiler | Segment writes | WAL writes | Shard loop | C1 compiler | Catch-up reads | Collector | Indexing | Tunnel, loop device | Hypervisor |
|---|---|---|---|---|---|---|---|---|---|
| 20 | 10 | 9 | 7 | 6 | 6 | 6 | 4 | about 15 | 7 |

`dd` wrote only 210–270 MB/s there, and we first took the disk for the limit. It is memory: overwriting the same file
reached 760 MB/s. These machines return free pages to their host, and the first touch of a page costs about 4 ms per MB.
A new heap and the page cache of new files both pay it, which is why `pwrite`, `memcpy` and `memset` led the profile.

## JVM options

The four nodes of one machine returned with different options, after two minutes at 3,750 documents/s per node. Each figure
is one node in one run. A node that finishes early leaves its core to the others, so the differences are approximate.

| Options | Start to listening, s | Listening to in sync, s |
|---|---|---|
| None | 7.8 | 10.7 |
| Transparent huge pages | 6.9 | 10.4 |
| C2 thresholds 20 times higher | 5.0; 4.4 | 8.2; 6.4 |
| The same, with huge pages | 5.2 | 7.4 |
| Ahead-of-time cache | 3.4 | 4.6 |
| Cache and thresholds | 3.1 | 3.5 |
| Cache, thresholds and huge pages | 3.2 | 4.1 |
| All four nodes: none, with a profiler | 7.3 | 12.8 |
| All four nodes: cache and thresholds | 4.0 | 7.3 |
| All four nodes: cache, and the host-wide pause below (**chosen**) | 5 | 9.4 |

**The thresholds were on main for 25 minutes.** We had reasoned that a hot method passes 100,000 calls within a second.
That holds for code that runs per document. Code that runs per request stays in slow profiling code for tens of seconds.
`scripts/compare` with 2 cores per node, seconds 20 to 35:

| Thresholds | Reference ingest, µs per document | PUTs per second | Gets per second |
|---|---|---|---|
| Default | 20.7; 19.4 | 14,600; 11,800 | 32,600; 21,100 |
| 5 times | 17.3 | 10,600 | 40,500 |
| 20 times | 16.8; 18.5 | 6,900; 6,000 | 26,800 |

Commit 921357d has the options. The cache showed no such cost, in alternating runs with default thresholds:

| | Without the cache | With it |
|---|---|---|
| Reference ingest, µs per document | 17.8; 19.2; 22.8 | 16.7; 17.1; 16.7 |
| PUTs per second, six runs on two machines | 8,300–13,900, median 11,000 | 8,500–15,200, median 12,100 |
| Bulk p99 at a fixed rate, ms | 33; 31; 36 | 22; 39; 67 |

## Who creates the cache

A cache is valid for one JDK build and one set of jar files, and the distribution has no JDK, so it is created on the host.

- A dump at the server's exit needs no training, but slows every graceful stop and is missing after a first power loss.
- Training in the background of `seqstore server` would start three more JVMs unasked, also in tests and in the demo.
- We chose a command that the systemd unit runs before the start. It takes 28–47 s on 4 to 8 cores and 90 s on one, once per
  release. The recording comes from the node that won an election, so it has the Raft leader's classes too.

The first training run waited for idle nodes after each load, and took 105 s. It also failed on 4% of the machines, whose
ephemeral port range covers the training ports: the probe that waits for a node can connect to itself, and the node then
finds its port in use. Locally, 5 of 100,000 probes did so, and none with the source address that the probe now has.
The fix was not run on those machines. The tool commands
gain under 10% from the cache, and the JVM does not archive picocli's classes, which have an old class-file version.

## Other changes

Their own gains were not measured, except for the idle figures.

- Recovery indexing paused only until the node's own copies were in sync. It then took the cores from the slower nodes of
  the same host, whose copies were removed as too slow. It now waits for the whole host.
- Every metadata delta made every loop of every node visit all shards of the cluster. Deltas that change only other nodes'
  shards no longer reach the hosts.
- A new primary reported its shard's whole history as the writes of the last five seconds, so the balancer saw load that did
  not exist. This may explain the 136 handoffs in entry 033.

## Idle cost

Percent of a core for a node with 45 copies, on the busy development machine. A wake-up costs about 0.1 ms there.

| | Before | After | Change |
|---|---|---|---|
| Shard loop | 0.58 | 0.11 | 4 ticks per second instead of 40, after 5 s without a task |
| Indexing timer | 0.25–0.34 | 0.09 (virtual machine) | Idle copies are visited every 2 s |

The timers also caused the idle compilation: 45 copies times 5 visits per second reach the C2 threshold within a minute.
