# endpoint-2: `_mget` got 413 for sources that it did not return

A lead from reading the code, shown by the test below: 300 documents of 500 KB with `_source=false`.

**Cause.** Each whole source stayed charged until the response was sent, and 256 were read at a time.

**Fix.** Rendering a document releases what it omitted. If a window of such a request does not fit, it is read again at a quarter of the size.

**Rejected.** Sizing the window by the largest document so far passed the test, but would still refuse large documents after small ones.

**Test.** `RequestMemoryIT.chargesAMultiGetOnlyForTheSourcesThatItReturns`.
