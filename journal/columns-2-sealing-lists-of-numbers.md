# columns-2: Sealing lists of numbers exhausts the minimum heap

**Found by** the independent test of the column storage. Messages such as `queue depths 3,0,7,...` ended a node with 256 MB of heap.

**Cause.** A block's limit counts text, but the template encoder takes up to 92 bytes per variable, and a variable can have two bytes. Its own limit of 2 million variables ignored the
heap, and its arrays were rounded up to powers of two.

**Fix.** The limit is one variable per 640 bytes of heap, and later values of the column are stored as text. The limit now includes those values. The arrays of symbols and of operations have the size
that they need. `BatchSealer.estimateHeapBytes` states the resulting bound, which a task [reserves](columns-1-force-merge-exhausts-heap.md).

**Cost.** One library call per cell sealed one group, of at most 48 MiB of sources. The peak is the live heap, sampled by a full collection every 8 ms, so it can miss short peaks.
It is the higher of two inputs: one as sent, and one with repeated lines and a few dropped operations. The size is that of the first.

| Data | Heap | Peak before | Peak after | Estimate | Sealed size |
|---|---|---|---|---|---|
| Lists of digits | 256 MB | 193 MB | 52 MB | 94 MB | +24% |
| | 1 GB | 395 MB | 183 MB | 288 MB | +6% |
| 60 small numbers per line | 256 MB | 128 MB | 46 MB | 100 MB | +29% |
| | 1 GB | 152 MB | 118 MB | 301 MB | +14% |
| Access logs | 256 MB | 74 MB | 41 MB | 101 MB | equal; +12% for the second input |
| | 1 GB | 84 MB | 71 MB | 288 MB | equal |
| Arrays of short strings with a number | 256 MB | 50 MB | 29 MB | 92 MB | +44% |
| | 1 GB | 153 MB | 111 MB | 294 MB | +44% |

With 2 GB, the highest peak is 222 MB, and only the arrays are larger than they were with 1 GB, by 15%.

**Failed attempt.** One variable per KiB of heap, and at most a million, made the access logs 23% larger with 256 MB, and the small numbers 35% larger with 1 GB or more.
Ending a block at the limit would keep the templates, but the number of variables is known only during the encoding.

**Test.** `MessageCodecTest#heapFollowsTheLimitOnStepsAndNotTheNumberOfVariables` and `#refusesMoreValuesThanTheLimitOnStepsCanHold`.
