# partition-5: `safe_to_stop` counted two controllers that could not reach each other

**Found by** the independent test of partitions and disks. It stopped the leader on that advice, and the quorum was lost.

**Cause.** Only the leader's links were checked.

**Fix.** Each remaining voter pings the others, and one must reach a majority.

**Wrong guess.** A voter that did not answer was also assumed to reach all others. The independent check of the fix asked at one end of the broken link,
and was told that the stop was safe (placement-1).

**Cost.** One request type, and up to 4 s while a link is silent. It needs no feature level: a controller of 0.2.0 refuses it, and is assumed to reach all others.

**Test.** `ControllerLinkIT`.
