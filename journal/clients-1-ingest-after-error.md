# clients-1: ingest exited 0 after an OutOfMemoryError

Found by the independent test of clients. It reported 12,815 of 100,000 lines as stored and none as rejected.

**Cause.** An `Error` ended the thread of a bulk without a recorded failure.

**Fix.** The command compares the lines that it read with those whose bulk completed. It also counts an item as already stored only for a version conflict, not for any 409.

With only that change, the original case hung for 150 s. Commands now also run with `-XX:+ExitOnOutOfMemoryError`.

**Test.** `CommandLineIT.ingestExitsWithZeroOnlyIfEveryLineIsStored`.
