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
