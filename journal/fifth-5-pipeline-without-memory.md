# fifth-5: A held bulk whose pipeline lacked memory was resent forever

**Found by** the independent test of the fixes. With 16 MB for writes and a few long lines, ten pino and winston loggers all stopped on a healthy node.

**Cause.** The pipeline's 429 marked the bulk as stalled. It filled the share, so the bulks that held the missing memory could not grow, and none of them released anything.

**Fix.** In the share of [fifth-1](fifth-1-deadlock-of-large-bulks.md), these bulks take the budget's exemption in turn. That alone ended the deadlock, but some were then refused a hold, and winston stored 499 duplicates.
So a shortage of the node's own memory no longer counts as an outage: the bulk is always held, and is not marked as stalled.

**Test.** `WaitingShareTest.requestsWhosePipelinesLackMemoryAreHeldAndFinishInTurn`.
