# partition-5: `safe_to_stop` counted two controllers that could not reach each other

**Found by** the independent test of partitions and disks. It stopped the leader on that advice, and the quorum was lost.

**Cause.** Only the leader's links were checked.

**Fix.** Each remaining voter pings the others, and one must reach a majority.

**Wrong guess.** That a voter which does not answer reaches all others: see [placement-1](placement-1-safe-to-stop-at-a-broken-link.md).

**Cost.** One request type, and up to 4 s while a link is silent. A controller of 0.2.0 is not asked (detector-2), so a link between two of them is assumed to work (resign-1).

**Test.** `ControllerLinkIT`.
