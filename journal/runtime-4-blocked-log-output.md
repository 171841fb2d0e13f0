# runtime-4: A blocked log output stopped a node's shards

Found by the independent test of the runtime, with a full pipe as standard error. SIGTERM did not end the node either.

**Cause.** Every thread wrote its log lines itself, the shard threads and the shutdown hook included.

**Fix.** A server replaces `System.err` with `AsyncLogOutput`: one thread writes, 1 MiB is buffered, and the excess is discarded and reported. An exit waits up to 2 s for it.

**Cost.** A killed process loses the lines that were still buffered.

**Test.** `SelfRecoveryIT.servesAndStopsWhileNothingReadsItsLog`.
