# Views beside sealing

A searched primary now appends before a view asks, and writes its tail beside a new one. With two of three nodes at 130,000 documents/s, search p99 fell from 357 to 62 ms.

## Problem

After [721](721-warm-up-before-primaries.md), a rolling restart at 80,000 documents/s had a search p99 of 477 ms against 54. Nearly every slow search had only the span `indexing`, and most were far from any stop or promotion.
On 100 machines that span was 490 to 620 ms of the median. A temporary log of the indexing tasks showed three waits:

| Wait of a view | ms |
|---|---|
| An append that exceeded the budget of the tails wrote the segment before it published anything. One full tail exceeds that budget in a 3 GB heap. | 200 to 550 |
| A seal and an append shared one slot and one monitor. A returning copy makes its primaries seal all tails at once. | 140 to 1,200 |
| Appends started only on demand, so a view waited for a whole second of a turn: 40,000 operations. A renewal starts only 50 ms early after an idle one. | 100 to 130 |

**Wrong guess:** I looked for the cause in the new JVM. The restart only doubled the write rate per primary.

## Options

| Option | Outcome |
|---|---|
| Keep appending to the tail, and build the segment from history | Not built: a second parse of every document. |
| Renew views earlier | Not built. It adds barriers for all shards, although one in four to twelve has a turn. |
| Freeze the tail, and append to a new one while it is written | Chosen. A tail that overwrites the frozen one waits for its segment, since only segments take later deletions. |
| Append each sixteenth of a batch while the shard is searched | Chosen. The tail becomes the segment, so nothing is parsed twice. Each version does compute its ordinals again, for searches that sort or aggregate on it. |
| Let tails exceed their budget by one thread's buffer while they wait for a seal | Chosen. Beyond that an append still seals at once, which bounds the heap. |

## Measurements

`scripts/compare --scenarios rack-return -- --rate=130000`, three nodes with two cores and 3 GB, one run each on a shared machine, whose load average was about 50 and 20. The three changes were not measured apart.

| Search p99, ms | Absence | Return |
|---|---|---|
| Before | 357 | 182 |
| After | 62 | 84 |

**Tests.** `ShardIndexTest`, `IndexingPlannerTest`, `TailBudgetTest`.
