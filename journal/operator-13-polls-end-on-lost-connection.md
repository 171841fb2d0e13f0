# operator-13: Polling commands ended on a lost connection

Found by the independent test of the operator's tools: `status --watch` exited 1 if its node died during a request. `drain` and
`search --follow` (known-44, connectors-8) retried nothing.

**Cause.** Only a refused connection counted as transient.

**Fix.** `PollingClient` repeats a poll, on any URL that answers, after a network failure, an overload, an outage or a lost scroll. A failed poll of
`search --follow` forgets no printed line. Each retry starts at the next URL, because the first fix stayed on a cut-off node
(api-5).

**Test.** `LostResponseIT.statusWatchesThroughALostConnection` and `followContinuesAfterAFailedPollAndRepeatsNoLine`.
