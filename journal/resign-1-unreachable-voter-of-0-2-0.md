# resign-1: `safe_to_stop` counted a controller of 0.2.0 behind a broken link

**Found by** the independent check of the fix of detector-2, which had widened it. It stopped the leader on that advice, and the quorum was lost.

**Cause.** One remaining voter of 0.2.0 skipped the test of all links.

**Fix.** The upgraded voters always test their links. The voters of 0.2.0 that answer a ping are assumed to reach only each other.

**Limit.** A broken link between two controllers of 0.2.0 is not detected, because neither can test it.

**Test.** `VoterLinksTest`.

**Closed** in 0.4.0, which [has no feature level 1](600-dropping-feature-level-1.md).
