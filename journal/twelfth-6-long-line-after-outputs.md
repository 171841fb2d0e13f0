# twelfth-6: a long line got 400 because of the lines before it

**Found by** the independent test of the corrections of [eighth-1](eighth-1-deadlock-after-an-outage.md). With 256 MB of heap, a line of 650 kB failed at the end of a bulk, and was stored alone. Release 0.4.0 does the same.

**Cause.** A reservation of over a quarter of the limit kept its 413, even if the outputs of earlier items had taken the memory.

**Fix.** It then gets 429, and a held bulk continues once those are stored.

**Test.** `HeldBulkMemoryIT.longLineWaitsUntilTheOutputsBeforeItAreStored`, which failed before.
