# clients-2: One request-level 429 stopped pino

Found by the independent test of clients. After 2 s at the flood stage, pino stored no further line.

**Cause.** A bulk whose items all got 429 got that status itself. The bulk helper of the JavaScript client resends items with 429, but ends on a request with 429.

**Fix.** The helper identifies itself in `x-elastic-client-meta`. It gets 200 with the items' statuses, and 503, which its transport retries, where the node refuses a request unread.

**Rejected.** Item-level statuses for every client, as in Elasticsearch: shippers that retry a request but discard failed items would lose lines that 0.2.0 stored.

**Second fix.** The helper still drops an item with status 503 at once and one with 429 after 15 s, and pino-elasticsearch has no setting for
either. The manual therefore gives pino a stream that shares winston's resend function. Raising the helper's `retries` through a client
subclass was rejected: it covers neither 503 nor a lost response.

**Tests.** `FloodStageIT.writesContinueWhileTheMinimumOfCopiesHasSpace`, `HttpServerTest.refusesTheJavaScriptBulkHelperWithAStatusThatItRetries`,
`ExternalClientsIT.documentedPinoConfigurationStoresEachLineOnce`.

## Third fix: the node holds the bulk

This also fixes library-2 and library-6. A configuration is no fix for those who do not read the manual, and no status makes these clients resend without limit.

`RequestWriter` resends the items that were certainly not applied: those with status 429, those that were never sent, and those of an `UnappliedWriteException`. Each round authenticates the request,
resolves its targets and selects shards again. A shard request that may have executed is never resent. It keeps its request id and gets the whole hold as its timeout.

| Option | Result |
|---|---|
| Hold until just before the client's timeout: 9 min, 25 s for Java, 9 s for syslog-ng | Not built. The Java client would lose lines in any outage above 25 s, and the JavaScript figure is the default of one version. |
| Interim responses, which restart a read timeout | Chosen. The Java client has 30 s, and stored every line through 35 s of full disks. It gets status 100 and JavaScript 102; from memory of their HTTP libraries, each rejects the other. |
| Redirect inside `WriteService`, for every client | Not built. A resend must also resolve its target again, after a rollover or at the shard limit, and `RequestWriter` already did that for moved aliases. Other clients gain from `ShardLoad` avoiding a shard that has just failed. |
| Hold for every client | Rejected: 429 is the backpressure of those that resend, and Fluentd would time out after 5 s and duplicate. |

**Measured against a mock.** syslog-ng 3.38 resends a request with status 429 or 503 without limit, and drops one with 504 after three attempts. Its timeout covers the whole transfer.

**Wrong guess.** winston seemed safe with 400 attempts. It makes them without a delay whenever a line is logged or health is not red, and its `timeout` of 2 s turns an ordinary failover into a duplicate.

**Costs.** A program that calls the Java client's `bulk` directly waits for up to an hour, since the ingester does not identify itself; `timeout` bounds that. A client with several addresses stays on a
node that is cut off. A node that stops waits for its held bulks until its drain timeout.

**Missed at first.** A node that has not joined, or has lost its credential lease, answered 503 before it read the body. With security, the loss of two nodes of three would thus still have stopped pino.
`HeldBulkFilter` repeats that check. It passed with the real clients through 70 s without a cluster, which exceeds `http.transfer_timeout`; the test keeps 20 s.

**Found by the independent test.** Only a resend checked the memory of held bulks, and a request with an unknown outcome is never resent. With the primary of an index without replicas paused,
110 bulks of 500 KB were held where the share admits 55, and the next 140 got 429. Such a request now ends at its ordinary timeout unless it fits the share (`HeldBulkMemoryIT`).
Ending it at once was rejected, since it would then fail sooner than that of any other client.

**Before the fix,** after 35 s of full disks, the Java ingester had stored 6 of 1,401 lines and pino 1,391. While one shard of three refused writes, syslog-ng lost 128 of 401 lines, and the ingester had not stored 136 after 25 s.

**Remains.** A node holds nothing while it is down or has no request memory.

**Tests.** `ShipperOutageIT` and `CapacityLimitIT`. They replace the tests whose proxy invented its errors, which no server could have passed.
