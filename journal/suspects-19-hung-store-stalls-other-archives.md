# suspects-19: A hung store kept indices from being archived in another repository

Found by the test of earlier leads. With 400 indices waiting for a store that did not answer, an index of a working repository was not archived in 120 s, and had no reason.

**Cause.** All repositories shared 64 slots for uploads, and as many for releases and pins. A job recorded its reason only after two failures, and a waiting one never.

**Fix.** The slots are per repository. While a repository has requests, each lifecycle check [verifies it](archive-9-hung-store-stalls-rollovers.md), and its failure is the reason of all its indices.

**Cost.** Three small requests per check and repository with pending archives.

**Test.** `RepositoryOutageIT.archivesInOneRepositoryWhileAnotherHangs`.
