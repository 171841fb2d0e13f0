# leads-19: A retry with the first scroll id skipped the last page

Found by the independent test of open leads. The second of two pages was lost in the network, and the retry got an empty page.

**Cause.** Two clients send the same bytes and need different answers. One sends the first id for every page, as Elasticsearch
allows, and expects an empty page at the end. The other retries after a lost response. It got 409 only if more pages followed, so
that it sent a later id.

**Fix.** No answer serves both, so both get an error instead of the empty page: 409, if the first id has advanced more than once and has
returned hits. No client now takes an incomplete scroll for a complete one.

**Cost.** A program that sends the first id for every page still gets each hit once, but then 409 unless it stops at `hits.total`.
The scroll helpers of the Python and JavaScript clients, elasticdump and `seqstore search` send the latest id.

| Rejected | Reason |
|---|---|
| The first id always names its page | The first client gets duplicates without end. |
| A new connection counts as a retry | `curl` opens one per request, and a proxy keeps its own after losing a response. |
| Splitting the last page in two, which forces a later id | It fails for a page of one hit and for two lost responses, and a client that stops at a short page loses hits. |
| An empty page with an entry in `_shards.failures` | The helpers stop at an empty page without reading it. |

**Test.** `InterruptedSearchIT.retryWithTheFirstScrollIdSkipsNoPage`.
