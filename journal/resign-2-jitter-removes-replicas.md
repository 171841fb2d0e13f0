# resign-2: Jitter around 175 ms on every link removed healthy replicas

**Found by** the independent check of the fix of detector-1, which widened it. With half of all pings slow, health was yellow in 42% to 94% of the samples,
and always green before that fix. No write failed. Release 0.2.0 shows it at a higher delay.

**Cause.** Slow pings accumulated by chance on one link, while two fast ones cleared an equal link, which then counted as fast.

**Fix.** A link is impaired only if the mean of its last 16 round trips is above 175 ms too. A primary removes the replica only if another in-sync replica's link has a
measured mean of at most a third of that, and at most 175 ms. Resignation and the reports for allocation keep the absolute rule.

| Option for the other link's round trip | Assessment |
|---|---|
| Count a link that is not pinged as fast | Rejected: that is the bug, since a link is no longer pinged after two fast answers. |
| Remember its last mean | Rejected: an old 150 ms would keep a replica at 250 ms in sync for ever. |
| Ping all in-sync replicas of a shard in which one lags, until every pinged link has proven fast | Chosen. A healthy cluster still sends no pings. |

The comparison is in `RemovalPolicy` and not in `LinkMonitor`, because "the other replica" differs from shard to shard.

**Cost.** A replica at 240 ms stays in sync beside one at 100 ms, and delays the shard's writes by the difference.

**Tests.** `LinkMonitorTest.jitterAroundTheThresholdImpairsNoLink` and `fastLinkIsMeasuredWhileAnotherIsSlow`;
`MembershipScenarioTest.replicaWithAnImpairedLinkLeavesOnlyIfAnotherLinkIsMeasuredAsMuchFaster`. The check on real processes with jitter was not repeated.
