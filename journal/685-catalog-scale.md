# A catalog for 20,000 data streams

The steps of different data streams commute, no step or delta scans all indices, and a shared mapping is counted once.

## Problem

Release 0.3.0 rolled over 24 streams a second with 2,000 due, and created 75. Every rollover took one lock twice, and each plan scanned
all indices four times. Every shard thread visited all shards of the cluster for each new index. A template of 5,500 fields stopped a
cluster with 1 GB heaps at 2,292 indices.

## Concurrency

| Option | Outcome |
|---|---|
| Plan many rollovers into one transaction | Rejected. One conflict fails all, REST requests would need a second queue, and the controller already puts concurrent transactions into one log entry. |
| Record every read of a plan as a condition | Rejected. Plans read absences and ranges, such as all templates, which [controller-10](controller-10-catalog-not-serializable.md) found hard to list. |
| Treat a step of one stream as a creation, plus a rewrite of the stream's entry | Chosen. The two lock entries already act as a shared and an exclusive lock, so nodes of 0.3.0 stay serializable with it and no level is needed. |

Rollovers of aliases keep the exclusive lock: an index can have several aliases, so their steps are not disjoint.

The lifecycle poll used to confirm the metadata and request statistics once per write index. It now decides from local metadata
(`LifecyclePlanner`), with one request per node and 1,000 indices, and only a due step checks again.

## Shared mappings

The encoding and the heap already had each mapping once. The checksum did not: it read every repetition, which is why one was charged 1/16.
From level 3, an index's checksum has the CRC of its mapping, from a reference-counted table. Combining CRCs would have kept the old checksum and needed no level,
but neither the JDK nor a dependency offers that for CRC32C. Decoding also interned each repetition, which hashes its text.
`SharedMappingTest` builds, encodes and decodes 60,000 indices with one mapping of 312 KB in about a second. A cluster of that size was not run. With 1 GB heaps and 5,500 fields,
120 backing indices of three copies took 0.133% of the metadata limit, which extrapolates to 89,000.

## Measurements

`scripts/measure-catalog`, with all nodes and the client on two cores of a busy machine, so the rates are bound by CPU. One run each.

| Build and streams | Creations per second; CPU ms each | Rollovers per second; CPU ms each |
|---|---|---|
| 0.3.0, 2,000 (`--sample 500`) | 117; 16.5 | 14; 136 |
| This, 2,000 (`--sample 500`) | 146; 12.9 | 92; 20.5 |
| This, 2,000 on three nodes | 194; 9.8 | 137; 14.0 |
| This, 2,000 and 20,000 on five nodes, with a profiler | 101; 18.3, and 131; 12.4 | 73; 26.0, and 56; 27.8 |
| The same later, without a profiler, and with shard loops that skip idle copies | 103; 18.5, and 181; 10.1 | 77; 25.2, and 117; 16.0 |
| This, 3,000 with 5,500 fields, with a profiler | 90; 21.7 | 30; 65.3 |

The figures at 2,000 include compilation, which hides a small growth. **500 a second was not shown**: at the latest costs it needs 5 cores for creations and 8 for rollovers.
In the profile at 20,000, the catalog's planning took 3% of the CPU. Scans of all local copies took most: the choice of the next flush 24%, the indexing tick 9%, and
the count of copies that catch up 9%, which a delta now repeats only if it adds one. With 5,500 fields, composing the mapping takes 35%; a cache of it was not tried.

**Test.** `LifecyclePlannerTest` runs the planners on the controller's state machine. The simulator now delivers deltas.

## Two restore bugs

- A restored later generation made the rollover of a recreated alias fail with "already exists". A rollover now skips a name whose index a rollover
  of that alias created, or that was restored into it (`RestoreIT`).
- The restore of a write index gave its retention to a stream without a lifecycle: see [ports-2](ports-2-retention-after-a-restore.md).
