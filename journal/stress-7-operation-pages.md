# stress-7: Concurrent `_operations` pages ended the node

Found by the independent stress test, with 200 connections.

**Cause.** Any number of 8 MiB pages were built at once, and waited uncharged until they were rendered.

**Fix.** The pages in progress get an eighth of the heap, and a page is charged to its request when it arrives.

**Test.** `RequestMemoryIT.servesOrRefusesConcurrentOperationPages`.
