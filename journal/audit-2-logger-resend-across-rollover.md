# audit-2: The documented pino and winston configurations stored a bulk twice across a rollover

Found by the independent check of the fix of clients-2. A response was lost, the stream rolled over, and 100 lines became 199 documents.

**Cause.** As in leads-17: the ids of a resent bulk conflict only within one backing index.

**Fix.** `storeItems` in the manual pins each bulk with `write_index` and `resend_index`. The client's own retries are off, since they would hide an unknown outcome.

**Cost.** The first bulk, and the first after each rollover, is sent twice. A bulk with an unknown outcome waits for its index, also after a rollover. A node of 0.2.0 gets
no pin (route-1).

**Test.** `ExternalClientsIT.documentedPinoConfigurationStoresEachLineOnce`, whose proxy now rolls the stream over with each lost response.
