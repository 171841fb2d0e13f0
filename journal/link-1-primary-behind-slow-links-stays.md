# link-1: A primary behind slow links stayed if it detected them one by one

A failure of `ImpairedLinkIT.nodeBehindSlowLinksLeavesEveryInSyncSetUntilTheyRecover` showed it. The primary of a quiet shard detected its second slow link 5 s after the first.

**Cause.** By then it had removed the first replica, and it resigned only if the links to several *in-sync* replicas were impaired.

**Fix.** The links to removed copies count too. Those to all in-sync replicas must still be impaired.

In that run the primary's node also judged both delayed links fast several times, which is [detector-1](detector-1-one-fast-ping-clears-a-link.md).

**Test.** `MembershipScenarioTest.primaryThatDetectsItsImpairedLinksOneByOneIsReplacedAndRemoved`. The integration test is unchanged.
