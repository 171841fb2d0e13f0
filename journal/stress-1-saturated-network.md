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
