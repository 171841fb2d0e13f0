# leads-19: A retry with the first scroll id can skip the last page (open)

Found by the independent test of open leads. The second of two pages was lost in the network, and the retry got an empty page.

**Cause.** Two clients send the same bytes and need different answers. One sends the first id for every page, as Elasticsearch
allows and releases 0.1.0 and 0.2.0 promise; after the last page it must get an empty one. The other retries after a lost
response, and must get the last page again. If more pages follow, the second client reveals itself with a later id, and gets 409.

**Fix.** None serves both. Repeating the page gives the first client duplicates without end, and an error ends each of its
scrolls. The connection does not tell them apart: `curl` opens one per request, and a proxy keeps its own after losing a response.
Splitting the last page in two forces the 409, but not for a page of one hit, and a client that stops at a short page would lose
hits. A point in time has no such case.

**Test.** `InterruptedSearchIT.retryWithTheFirstScrollIdSkipsNoPage` is expected to fail.
