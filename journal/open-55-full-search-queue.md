# A full search queue failed a search that an idle copy could serve

Recorded as a limit in [665](665-choice-of-a-copy.md). A node answered 429 at `search.queue_size`, and the coordinator passed that on without asking another copy.

## Cause

A refusal gives the coordinator no sample of a wait, and it knows nothing about a node that it has not asked. An unconditional retry would add the indexing of cold replicas just when all nodes are busy ([561](561-hedged-searches.md)).

## Fix

The coordinator asks each other copy once, with `requiresIdleNode`, and that node decides. It accepts only if it has fewer requests than search threads, a free thread, and no shortage of capacity by its health policy.
Otherwise it refuses before it opens a view. [931](931-offloading-a-slow-node.md) rejected such redirects for their number, so a coordinator sends no retry to a node for a second after its refusal.

A release before 0.5.0 would ignore the flag, and gets no retry. The coordinator recognizes the error by its reason, because clients know its type, which the memory limits share.

## Cost

A search request has one more byte. While all queues are full, each coordinator sends each node the retries of one round trip per second. Neither was measured.
Refusals by queue time keep the rule of [930](930-refusing-searches.md).

## Tests

`ShardFanOutTest`, `CopyChooserTest#refusalExpiresAfterASecond` and `InterruptedSearchIT#idleReplicaServesASearchThatAFullQueueRefuses`.
