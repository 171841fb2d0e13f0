# Four hundred nodes

400 nodes took 1.5M documents/s through a rack's power loss without losing a write, but the rack needs 26–31 s instead
of 15 s to be in sync, because its new JVMs are short of CPU.

`docs/scaling.md` has the set-up, and entry 131 the later runs that met this target. All runs together used about 310 core-hours.

## Rehearsals

103 processes on 18 shared cores created 1,500 shards in 22 s, and exposed the election livelock in entry 030.

40 nodes on ten 2-core machines saturated at about 122,000 documents/s, against the 150,000 needed, with the first search
engine. With the second, 120,000 documents/s still left no idle time: per node, JIT compilation took 11% of a core,
indexing 8% and I/O 6%; the tunnel took 0.3 cores per machine and the hypervisor 11%. Bulk p99 was 2–4 s and catch-up took
31 s. We had planned on 2-core machines, and **doubled them instead of reaching the target on them**. Four JVMs compile the
same code four times, which a real deployment does not.

## Bugs that only the large runs showed

| Observation | Cause | Change | Result |
|---|---|---|---|
| After two healed partitions, 3,221 healthy copies were removed again, in waves of one node's copies | The cut-off side had given up its connections. Their close reached the other side up to 20 s later, and counted as a crash | Replication ignores closed inbound connections | Before: nearly all in sync after 5 s, stable after 10 and 20 s. After, repeated only with 40 nodes: stable after 2 s |
| `_cat/recovery` omitted the returned rack on the first call | An idle connection to a machine that lost power fails its next request | Ping open connections when a node's state changes | All 1,829 copies listed |
| 2 bulks failed in 12 graceful restarts | Idle HTTP connections were closed after 200 ms, while a client was reusing them | 2 s, during which every response closes its connection | 0 in 12. The race is rarer, not impossible |
| About 100 handoffs whenever 6,000 shards were created | The balancer saw the nodes whose shards started first as overloaded | No primary balancing during creation | 2 on a new cluster; 136 around a creation a minute after the rack returned, cause not examined |

## Catch-up after a power loss

Each node must take about 190 MB and 1.4M operations. Running JVMs caught up on a 50 s partition in 5 s, so the protocol and
its byte budget are not the limit. After a restart the machines have under 2% idle time.

| Run | Change | Last node listening to green | "Too slow" removals |
|---|---|---|---|
| 1 | | 31 s | 574 |
| 2 | Many unrelated changes. Half of the rack pauses recovery indexing until all its copies are in sync | 26 s | 61 |
| 3 | The whole rack pauses | 29 s | 66 |

In run 2, the 20 nodes with the pause were in sync 9.5 s after listening on average (worst 14.8 s), and the 20 without it
after 13.1 s (worst 26.4 s). We expected run 3 to meet the target. It did not: 95% of the copies were in sync after 15 s,
as in run 2, and a tail of about 80 copies remained. The comparison in run 2 was therefore confounded by slow
machines. The pause's own gain is only established as CPU: indexing fell from 6–9% of a core per node to 1–5% on four of
the five machines. It stays because redundancy matters more than search readiness, and costs up to 20 s of the latter.

What remains, in percent of a core per returning node in run 3: JIT compilation 18–23, replication I/O 12–14, segment and
WAL writes 9–18, other I/O 7, garbage collection 4. The tunnel takes 13 and the hypervisor 7. An ahead-of-time compilation
cache, and writing catch-up batches straight to segments instead of through the WAL, are the next things to try. Neither
was built.

## Idle cost

On one machine, 75 s after a start, in percent of a core per node: JIT 3.1, shard loop 1.1, indexing timer 0.4, heartbeats
0.4. The cluster's median total was 3.7. We did not hold the machines until compilation had ended, so the settled value is
unknown. The controllers' 17–25% is mostly reading 1,340 heartbeats per second.

## Mistakes in the method

The first run's history was too large to check within the 80 s allowed, and its indices were then deleted, so only its
counts were verified. The partition, overwrite and steady-state scenarios ran on the first build only. The overwrite
run forced its compactions, so it does not show that history stays bounded unaided.
