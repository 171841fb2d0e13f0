# stress-10: Requests of disconnected clients accumulate until the node crashes

**Found** by the independent stress test. One client sent waiting health requests or writes and disconnected. About 40,000 of them exhausted a 256 MB heap.

**Cause.** Only the connection limit bounded the number of requests, and a disconnect freed the connection while its handler kept waiting.

**Fix.** Each handler holds 5 KiB plus the size of its request line and headers until it ends, within a sixteenth of the heap for writes and another for
the rest. That limit is apart from the budget of bodies, so health is still answered while that budget is full. `RestRequest.waitWhileConnected` ends the waits for health
and for `wait_for_active_shards` within 500 ms of a disconnect.

**Test.** `RequestMemoryIT.endsTheWaitsOfDisconnectedClients`.
