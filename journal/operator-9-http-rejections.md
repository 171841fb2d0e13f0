# operator-9: No alert saw the 429s of the HTTP layer

Found by the independent test of operator tools.

**Cause.** Only a primary's admission counted rejections in `/metrics`.

**Fix.** `seqstore_http_rejections_total` and the rule `SeqstoreRequestsRejected`.

**Test.** `RequestMemoryIT` checks the counter after refused requests.
