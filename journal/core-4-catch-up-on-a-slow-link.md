# core-4: A catch-up restarts without end on a slow link

**Found by** the independent test of the core, at 40 Mbit/s, with a shard below `index.min_in_sync_copies`.

**Cause.** Without writes, a copy joins the live stream as soon as its history has been sent. From then on, 1.8 s without progress ended its
session, although its window took longer to cross the link. The new session discarded the ranges in transit, and sent them again.

**Fix.** No write waits for a copy that is not required, and its buffers are bounded, so a stall no longer ends its session. Silence
still does, because the copy may have lost the session. Probes queue behind the catch-up, so below about 13 Mbit/s that limit would have had
the same effect: after 5 s of silence the primary also sends a term confirmation, which overtakes them.

**Cost.** None.

**Test.** `LastingFaultScenarioTest#catchUpAcceptsRangesThatWereSecondsInTransit`, with 30 s in transit.
