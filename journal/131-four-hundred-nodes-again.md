# Four hundred nodes, on one build

With the changes of entry 130, a rack was in sync 7 s after its last node listened, instead of 26–31 s; bulk p99 missed its
target in the second minute of new JVMs.

`docs/scaling.md` has the results. The campaign used about 350 core-hours, and the two 40-node rehearsals 33.

| | Entry 033 | Now |
|---|---|---|
| Last node listening to green, s | 31; 26; 29 | 7.0; 6.8; 6.8 |
| "Too slow" removals during catch-up | 574; 61; 66 | 4; 0; 0 |
| Slowest bulk at the power loss, s | 2.11; 2.22; 2.52 | 1.96; 1.43; 1.36 |
| Start of the whole cluster, s | 27 | 17 |
| Bulk p99 after 50 s of warm-up, ms | 90–204 | 162–313 |
| Maximum acknowledged rate, millions per second | 7.2; 7.6 | 7.0; 8.0 |
| Resident memory per node, MB | 310–670 | 590–1,080 |
| Idle, percent of a core | 3.7, a minute after a start | 1.2, four minutes after a load |

The gains are not separated. The build also has a new detection of slow copies, a delayed admission of lagging copies and
transparent huge pages, which are the likely cause of the memory growth. The two idle figures are not comparable: a node
still compiles in its first minute, and we did not repeat that measurement.

## What a returning node does now

Percent of a core per node, in 6 s of the third run: C2 compiler 21, C1 compiler 7, shard loop 7, collector 6, catch-up
reads 5, WAL writes 4, segment writes 3, metadata and heartbeats 4, indexing 2. The hypervisor takes 8, and 6 are idle. Most
of the rest is outside the JVMs, in the tunnel and the loop device. Writing catch-up batches straight to segments would save
the WAL's 4 and its share of the loop device, so it was not built.

## Open findings

- The p99 miss came in the only run on new JVMs, which unlike that of entry 033 had the promise checker beside it. Later runs
  stayed under 170 ms with a rack's power loss in them. We assume compilation, and took no profile.
- With 2,400 closed-loop writers, 209 and 193 copies were removed as too slow. No write failed. We did not examine whether
  their machines were really slower than the others.
- A copy under 64 MB is compacted only once it has 100,000 droppable operations. The overwrite run of entry 033 never reached
  that, which is why it had to force compactions. This one gave each shard 2,500–7,500 operations per second.

## Mistakes in the method

The first boot used an earlier commit and had one machine with broken links, which we replaced. On it, one creation of 6,000
shards was not green after 60 s (99.8% of the copies had started) and the next took 22 s. A node that reaches the controllers
but not all of its peers therefore seems to keep the copies that it is given. We did not confirm the cause.

The controller leader was killed late in its catch-up, with at most 245 of 1,809 copies left.
