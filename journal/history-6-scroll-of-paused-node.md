# history-6: A scroll got 404 while its node was paused

Found by the independent test of recorded histories. Clients do not retry 404, although the same id worked after the pause.

**Cause.** An absent node was treated as one without the scroll.

**Fix.** It is 503 while the node is registered.

**Cost.** After a crash, the 404 comes only when the node has restarted or been removed.

**Test.** `InterruptedSearchIT.scrollWaitsForItsPausedNode`.
