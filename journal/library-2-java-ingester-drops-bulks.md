# library-2: The Java bulk ingester dropped refused bulks

Found by the independent test of clients. After 5 s at the flood stage, a third of 3,000 lines were missing.

**Cause.** The ingester resends only items with status 429, and neither a failed request nor an item with 503.

**Fix.** The manual's configuration resends all three.

**Rejected.** Item statuses for the Java client would cover neither 503 nor a lost response, and break programs that retry a failed request.

**Test.** `ExternalClientsIT.documentedJavaConfigurationStoresEachLineOnce`.

**Second fix.** The node [holds the bulk](clients-2-request-level-429.md#third-fix-the-node-holds-the-bulk). `ShipperOutageIT` runs the default ingester.
