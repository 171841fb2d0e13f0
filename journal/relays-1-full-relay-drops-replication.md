# relays-1: a full relay dropped the frames that its pending writes waited for

**Found by** the independent test of the fixes to links. It came with relayed replication, and no release had it.

**Symptom.** Once relayed bulks filled the relay's memory, the primary removed the healthy copy behind it again and again, and all writes of the shard stopped.

**Cause.** The limit on pending requests also refused one-way messages, such as acknowledgments, and the pings that test the route.

**Fix.** Both pass a full relay. A message holds no memory there beyond the bounded queue of its connection, and each search for a route has one ping at a time.

**Test.** `SilenceMonitorTest#relayRefusesRequestsAboveItsMemoryLimit` failed without the fix.
