# ninth-3: one slow upload stopped all large held bulks

**Found by** the independent test of the fix of [eighth-1](eighth-1-deadlock-after-an-outage.md), which caused it. With the share full, three senders at 160 kB/s caused gaps of 16 to 25 s for all indices.

**Cause.** The turn lasted until the response, so a client set the pace of the node.

**Fix.** Another bulk can take the turn, and the budget's exemption with it, after one second. The bound of 1.5 times the limit still decides who may.
Ending the turn at each wait for the client was rejected: all partial uploads would then grow at once to that bound, which an outage would find full. A turn for each tenant only moves the jam to a higher total.

**Test.** `WaitingShareTest.aSlowUploadKeepsTheTurnOnlyForASecond`, on an injected clock, which failed before.
