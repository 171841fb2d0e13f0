# library-3: `search` omitted the newest lines of one timestamp, and printed the others backward

Found by the independent test of clients.

**Cause.** A descending sort by time returns ties oldest first.

**Fix.** The second sort key is `_doc`, descending.

**Test.** `CommandLineIT.searchPrintsTheLastLinesOfOneTimestampInOrder`.
