# Equally slow links removed replicas and moved primaries

Found by the independent test of the core. With a round trip of 1.2 s on all data links, shards removed a replica as too slow, and their primaries then resigned as cut off.

## Cause

Lag above 1 s removed a replica whatever that of the others. And a primary took every overdue replica for silent after 0.9 s without a message, which is less than that round trip.

## Fix

Lag counts only if it is three times the recent lag of another in-sync replica, or if there is no other. A primary is cut off only from replicas that have made no progress for 1.8 s.
Stalls and slow disks are judged as before, so no failover is slower. A round trip above 1.8 s is still a stall.

The second change came first, and left the removals: the rule that enough responsive copies must remain protects equal replicas only while their sums of lag are nearly equal.

## What remains

On real processes the script then had no removal for lag in three runs. But in two, one of three shards still resigned once, and in one of those the successor removed the old primary.
Both replicas had really made no progress for 1.8 s, which looks like a partition. The probable cause is TCP's retransmissions while the delay rises; that was not traced.

A limit of three times the replica's steady lag was built for two of those runs, did not prevent it, and was dropped.

## Tests

`SlowLinkScenarioTest#roundTripsAboveTheLagLimitOnAllLinksRemoveNoCopy` and `#longJitterOnAllLinksRemovesNoCopy`.
