# stress-1: A saturated network stops all writes

**Found** by the independent stress test. With 200 Mbit/s links and 192 bulk clients, nothing was acknowledged for about 50 s, and the primaries
resigned over 100 times as "cut off".

**Cause.** Forwarded writes and replication messages shared the FIFO queue of the DATA lane, which holds a sixteenth of the heap. Once
it was longer than 1.8 s, every replica looked silent. Each new term queued every pending write again behind its old attempt.

**Fix.** `Transport.requestWithLowPriority` keeps forwarded writes in a second queue, which is written only when the first is empty. The coordinator withdraws
an attempt that it has given up. A write that waits past its admission deadline on a link that makes progress gets 429. On a stalled link it
keeps waiting, so a failover causes no 429.

**Rejected.** A fifth lane changes the handshake, which release 0.2.0 cannot decode. Treating a long queue as overload would only raise the 1.8 s to 8 s.

**Cost.** No message changes. While replication alone fills a link, forwarded writes on it get 429.

**Test.** `TransportTest.sendsLowPriorityRequestsLastUnlessTheyExpireOrAreCancelled`.

## Many shards

With 45 shards, writes continued, but healthy copies were still removed as slow (50 removals and 6 to 52 resignations per run). Each shard may start one
write beyond the limit of its loop, so the queues held seconds of batches, and acknowledgments waited behind them.

| Change, cumulative | Removals | Resignations |
|---|---|---|
| A write waits at admission while 2 MiB are queued for a replica, on a link that makes progress | 50 and 94 | 2 and 43 |
| Such queues to two peers count as overload | 42 | 0 |
| Instead, 500 ms of uninterrupted backlog to two peers count as overload | 0 | 0 |

Each value is one run of 50 s on a busy machine. The first change bounds the queues whatever the number of shards, but the sockets' own buffers still
delay a round trip by over a second. The second missed links that were full of forwarded writes, which are not counted in bytes. Holding writes for a stalled link
too would keep their shards from noticing the silent replica.

**Cost.** While several links are congested, a replica that is cut off is removed after 8 s, as under any overload.

**Test.** `InFlightLimiterTest.idleShardWaitsForItsSaturatedLink`, `TransportTest.reportsALinkAsCongestedOnlyWhileItMakesProgress`.
