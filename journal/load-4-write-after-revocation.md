# load-4: A bulk that waited for memory was written after its user was deleted

**Found by** the independent test under load. Twelve seconds after the deletion, the bulk stored 16,000 documents.

**Cause.** The credential was checked when the body was complete, and before each resend. The new waits for the memory of decompression and parsing, and for admission, lay between those checks.

**Fix.** Each retry for memory, and each write that has waited for admission, checks the credential again. While the node cannot confirm it, winston's bulk now waits as the others do, or the new checks would refuse it.

**Test.** `HttpServerTest.aRevocationEndsTheWaitForTheMemoryOfDecompression`, seen to fail first. The check after admission has no test. The finder's script needs [load-3](load-3-share-of-held-bulks.md) to make its bulk wait, so it no longer reaches the case.
