# core-4: A short page of a tail had `has_more`

Found by the independent test of the core: its checker flagged 578 pages. No line was lost or repeated, and no release has this behavior.

**Cause.** A backlog is read in rounds, so that a busy index starves no other. The last page of a round is short, and the manual had been reworded to allow that. A client that stops at a short page, as 0.4.0 permits, would have lagged.

**Fix.** The request fills that page from the next round, with a second search. Searching again without the round's limits was rejected: the busy index would displace the round's last matches every time.

**Test.** `TailIT.fillsThePageThatEndsABacklogWithLaterLines`.
