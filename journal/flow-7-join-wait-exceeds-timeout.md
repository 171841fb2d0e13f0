# flow-7: A write to a starting node exceeded its `timeout`

The promise checker reported 14 `TIMEOUT_EXCEEDED` on a loaded machine, all through nodes that had just started. Without a quorum,
a write with `timeout=300ms` to such a node took 3.4 s.

**Cause.** A request waits up to 3 s for its node to join, and a write's `timeout` began only afterwards.

**Fix.** That wait ends with the write's `timeout`, and is deducted from it.

**Wrong guess.** CPU starvation alone. It explains the rest: the checker saw 7 to 12 s, on nodes that needed 21 s to start.

**Test.** The last assertion of `ReleaseRefusalIT.aClusterAtAHigherLevelAndANewNodeOfThePreviousReleaseRefuseEachOther` checks the
limit of the wait. The deduction has no test.
