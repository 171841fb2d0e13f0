# record-2: The documented function stored lines of a small bulk twice

**Found by** the independent check of recorded histories. A first attempt got 201, 503 and 412 in one response, and the function sent the items with
503 to the new index: 411 to 443 documents for 360 lines.

**Cause.** Only `resend_index` withheld a 412 beside an unknown outcome. With `write_index`, a rollover during the request produced both.

**Fix.** `PinRedirects` covers both parameters, as for [suspects-10](suspects-10-sliced-resend.md). `seqstore ingest` also keeps its pin if an older node sends such a response.

**Cost.** The refused items wait for the others.

**Test.** `PinRedirectsTest.noResponseHasBothARedirectAndAnItemThatMayBeStored`.
