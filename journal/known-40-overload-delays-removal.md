# known-40: Under overload, a slow disk or a broken link stalls writes for longer

**Found by** the load tests (230, 233). **Not fixed**, and not tried again.

**Why.** Under overload a healthy copy stalls for seconds too, and a primary sees the same silence from both. With the limit of 1.8 s, overload removed healthy
copies and added their catch-up to the load, which 230 measured. The longer limits cost only time, and are bounded: since history-4, any copy without progress
for 10 s is removed, whatever the load and the minimum.

**Test.** `KnownLimitScenarioTest#overloadDelaysTheRemovalOfACutOffReplicaByAtMostTwentySeconds` asserts the stated limit.
`MembershipScenarioTest` checks the limits under overload.
