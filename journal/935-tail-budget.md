# Why indexing doubled under overload, and the budget of the tails

Segments of a node with hundreds of searched primaries grew from 7,500 to 27,000 documents. Indexing takes 6.3 µs per document instead of 8.8, and the index 95 bytes instead of 122.
The price is three times as much to index after a crash, and more heap.

## Method

Temporary counters recorded the documents and thread CPU of each parse, write and merge, by task and role. The load was one node's share of the mixed traffic on 20 machines: 69,000 documents/s in 18 turns,
and 6,250 with client ids on 75 shards, searched once a second. Turns were lengthened to those of 20 coordinators. Nodes and generators shared four cores of a busy machine, with 6 GB of heap in total and data in memory.

## Causes

| Suspect | Finding |
|---|---|
| Tails that searches retain | Above their limit, every refresh of every shard wrote a segment. In the collapse on 20 machines, writing was 40% of the tail threads, and none of them before it. Each such segment is also committed three times, pulled twice and merged. |
| The budget | It charged each tail twice its arrays, and sealed all tails above the average, which the many small ones pulled down. Segments stayed below the 16,384 documents from which rare tokens are hashed. |
| Searches on replicas | The only large repetition of parsing that was counted: 0.6 per document on three nodes far beyond their capacity. With the new counters, 20 machines parsed 1.0 per document on primaries, and 0.01 to 0.24 on replicas. |
| New primaries | A wrong guess. Killing one of three nodes and returning 40 primaries repeated under 0.04 per document in 100 s. A repeated collapse had only 1,400 changes of a primary, and its indexing still doubled. |
| Tails that an import reopens | No sample in the collapse |
| Merges; replicas that build after a failed pull | 2.5%; 1% of the nodes' CPU in the collapse |

The collapse itself had no counters, so the share of replicas in it is inferred: parsing and writing both cost about twice as much per acknowledged document.

## Changes

1. **Large arrays leave room for their header.** A power of two plus 16 bytes takes a further heap region, which was the reason for the double charge. A tail is now charged its arrays and 12 bytes per value: 750 bytes per document instead of 1,460.
2. **The budget is up to twice as large.**
3. **Only the excess is evicted, by size times age.** With a fixed cost per segment, the best size of a tail is proportional to the root of its rate, and then that product is equal for all.
4. **Retained tails no longer seal the open ones,** which freed nothing. Appends of 1 MB or more become segments first, since they cost little more that way, and slow shards keep their tails.
5. **An append includes what arrives while it is queued,** so a busy node takes larger steps.
6. **An import keeps the mapping of its staged file.** Closing a mapping is a handshake with all threads, and every pulled segment closed one.

They were measured together. Each row is one pair of runs, old and then new, and the times are µs per written document.

| Before → after | Documents per segment | Parsing | Writing | Merges | Index bytes |
|---|---|---|---|---|---|
| One node | 7,500 → 27,000 | 3.2 → 3.6 | 3.4 → 2.7 | 2.2 → 0 | 122 → 95 |
| The same, old policy with four times the budget | 14,800 | 3.5 | 3.0 | 0.5 | 101 |
| Three nodes at 40% of the rate, one killed | 5,700 → 25,000 | 4.2 → 4.2 | 3.5 → 2.8 | 1.6 → 0 | 136 → 112 |
| Three nodes at 90% | 7,300 → 29,000 | 4.6 → 4.7 | 4.3 → 3.6 | 1.2 → 0 | 129 → 106 |

The last two columns cover runs of under three minutes. Shards that keep growing merge these segments too, at 3 to 4 µs, once they have 128. On 20 machines with both kinds of ids, commits fell from 1.5 to 0.4 cores,
the VM thread from 0.7 to 0.3, and writing from 5.4 to 4.6, while tails rose from 5.7 to 6.6; those builds differ in other changes too.

## Costs

- **A crash.** A node with 6 GB has up to 700,000 documents in tails instead of 200,000, which is 2.5 core-seconds for its successors. In the run with a kill, the slowest search took 411 ms instead of 333.
  Tails of a whole turn would need 1.3 GB, and a second of one core per shard after a crash, so they were not tried.
- **Heap.** Three nodes of 1 GB were offered twice what they took, with 20 searches/s and a kill. None ran out of memory. The live heap after full collections was at most 660 MB.

| Budget with 1 GB | Full collections | Parses per document |
|---|---|---|
| 29 MB, about the old capacity | 0 | 1.36 |
| 102 MB | 8 | 1.67 |
| 51 MB: chosen, by subtracting 64 MB down to a quarter of `indexing.memory_limit` | 2 | 1.43 |

These are single runs. The other tables predate that subtraction, which takes a tenth from a heap of 6 GB and a third from one of 2 GB.

**Tests.** `TailBudgetTest`, whose two earlier cases described the old policy, and `BuildBuffersTest`, which now requests the shorter lengths.
