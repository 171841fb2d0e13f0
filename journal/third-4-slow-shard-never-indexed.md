# third-4: A shard with a slow pattern was never indexed beside other ingest

**Found by** the independent test of the fixes, as a regression from [access-6](access-6-slow-analyzer-holds-indexing-threads.md). On a node with one processor, an index with the char filter `.{0,100}password.{0,100}` answered 503 for as long as another index was written.

**Cause.** An isolated task used the shared build memory and the lock for large documents. So it was aborted whenever another builder waited for either, and lost all its work. An endless task also kept the only isolated thread from every other slow shard.

**Fix.** While it analyzes, an isolated task holds nothing that a shared thread waits for, and only the closing of its index aborts it. `BuildIsolation` gives it a buffer of an eighth of the usual size, and a separate allowance for large sources of 1/128 of the heap.
`IsolatedThreads` has four threads, of which an index occupies at most one. They pause at each check of the budget, also within a value, so that together they use about one processor.

| Rejected | Why |
|---|---|
| Keeping finished parts, or a smaller range after an abort | One document can take longer than the gap between two seals of another index. |
| A bounded number of aborts, or a growing time slice | The last attempt blocks the other indices, which is access-6 again. |
| A thread for each slow shard | Each holds a builder, so the heap would grow with their number. |
| A lock for the turns of the threads | Its holder can block on memory that a paused thread holds. |

**Cost.** The isolated buffers add up to half of one shared buffer to the heap. Their large documents add as much again as the largest document on a shared thread. Slow shards write smaller segments, which are merged later.
Four indices with endless analysis still delay other slow ones. So does one, for a slow document that does not fit into the allowance beside its own. A shared thread reads one more scoped value per document, which was not measured.

**Tests.** `SlowValueIT.indexesASlowDocumentBesideContinuousIngest` and `indexesOtherShardsBesideEndlessAnalysis`, `IsolatedThreadsTest`, `BuildIsolationTest`. `SlowValueIT.indexesASlowLineBesideManyEndlessAnalyses` is expected to fail.
