# core-7: A get through a node with a blocked disk never returned

Found by the independent test of the core. Three other copies were in sync.

**Cause.** Only an attempt on another node had a timeout.

**Fix.** A local attempt also fails after 4 s, so the get tries another copy. An abandoned read leaves the queue, which would otherwise fill and answer 429.

**Cost.** A timer per local get.

**Test.** `StalledThreadIT`.
