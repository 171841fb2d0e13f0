# access-6: Two documents of one tenant stopped the searches of another

**Found by** the independent test of access. With the `pattern` analyzer `(a*)` × 190 + `b|a`, two values of 1 MB occupied both indexing threads for minutes, also after their indices were deleted.

**Cause.** `LinearPattern` bounds reads, but a read can advance 1,000 instructions. Nothing interrupted a task, which holds a thread, a buffer of `BuildMemory`, a slot, and for a large document the node's one lock.

**Fix.** A scan reports its work. In a search that goes to `Cancellation`, which covers queries, highlighting and `categorization_filters`. In indexing, `AnalysisBudget` allows 2 µs per character and 250 ms more, across values.
Beyond it the task fails with 503, as for a missing mapping version, and so releases everything. `AnalysisIsolation` then runs that copy's tasks on one separate thread, without slots, helpers or delegation, until 10 s after the last excess.
There a task ends when its index closes, or when another builder waits for its lock or for the node's only buffer. A scan for field types ends at the budget too, and counts as a shard that did not answer.

| Rejected | Why |
|---|---|
| Fewer reads for a large program | It changes the terms of stored definitions, and one linear pass still takes microseconds per character. |
| Replacing the thread of a slow task | The task would keep its buffer and the lock. |
| A fixed time per task | A full batch with an ordinary pattern takes seconds. |

**Cost.** Slow shards wait for each other. A slow, very large document starts again whenever another index needs the lock, so it may never finish beside one that keeps doing so. The separate thread can hold one more tail builder.
Matching `\W+` in 105 characters took 7.3, 8.2 and 9.0 µs before, and 7.2, 7.9 and 10.2 µs after, on a busy machine.

[third-4](third-4-slow-shard-never-indexed.md) replaced the single thread and the aborts for other builders.

**Tests.** `SlowValueIT`, `AnalysisIsolationTest`. No test covers the scan for field types, or the node with one buffer.
