# eleventh-1: `safe_to_stop` missed a link that connects in one direction

**Found by** the independent test of the fix of [history-1](history-1-safe-to-stop-ignores-the-link-of-replicas.md). The shard was red after the stop.

**Cause.** The check reused the count of votes, for which one direction suffices.

**Fix.** Each of the two nodes must reach the other.

**Test.** The second part of `ControllerLinkIT.stopOfTheOnlyRelayBetweenTwoCopiesIsUnsafe`, which failed before.
