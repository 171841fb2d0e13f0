# controller-12: A spare controller never became a voter

**Found by** the independent test of the controllers. Adding one that had run while the cluster formed got 503.

**Cause.** The leader waits for a term above 0, and the gate took its term from the first reports only.

**Fix.** The gate of a non-voter opens in term 1 or later.

**Test.** `VotingGateTest`.
