# A link that dropped only large packets blocked writes

Suspected by the independent test of failover, and reproduced with a firewall rule on packets above 1,500 bytes. Bulks to an index without replicas got 503 under green health, and nothing was relayed.

## Cause

`SilenceMonitor` took any answer on any connection as proof of the link, and its ping was empty.

## Fix

If the peer answers that ping while the request's own connection stays silent, the same procedure runs with pings of 16 KiB, whose responses are padded alike. Only such a ping ends the relay,
because small frames keep passing.

Padding the existing ping was rejected: a lost one would block the control connection, and with it heartbeats and Raft. The data lane was rejected because its threads can be busy, and a slow peer
must not get requests twice. The recovery lane has neither problem.

## Cost

32 KiB per second and peer while a data or search connection is silent, and once after one closes. The relay begins after about 4 s. A peer before 0.5.0 does not pad its response, so
losses only in that direction are not found. Health and readiness still use small pings: without a third node, a shard without replicas stays green.

## Test

`SilenceMonitorTest#requestsGoThroughARelayWhileTheLinkDropsLargePackets`.
