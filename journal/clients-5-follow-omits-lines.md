# clients-5: search --follow omitted lines that were not late

Found by the independent test of clients. Up to 18,599 of 216,000 lines of an ordered backlog on six shards were never printed.

**Cause.** The views of one poll differ in age by up to 1 s, but the newest hit moved the window for all. The first poll also hid lines that arrived after the first search.

**Fix.** The window moves one poll later, and the poll that hides older matches precedes the first printed search.

**Test.** `TailCursorTest` and `TailIT`, since [a cursor](761-live-tail.md) replaced the time window.
