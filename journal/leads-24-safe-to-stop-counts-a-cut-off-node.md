# leads-24: `safe_to_stop` counted a node without a route as ready

**Found by** a reading of the code during [the checks of the remaining fixes](952-checks-of-the-remaining-fixes.md).

**Cause.** It derived readiness from the metadata, but a node that reaches no other data node reports that to nobody.

**Fix.** `ReadinessQuery` asks the remaining data nodes for their unreachable peers, and applies the rule of the readiness probe. A node that does not answer is not ready. One of an earlier release is not asked.

**Cost.** A message type of feature level 4. The first ready node ends the wait, which lasts 5 s if none answers.

**Test.** `ImpairedLinkIT.healthOrReadinessShowsANodeWithoutLargePackets` failed without the fix; `ReadinessQueryTest`.
