# operator-7: One flipped bit in the ahead-of-time cache prevented every start

Found by the independent test of operator tools.

**Cause.** The launcher relied on the JVM's verification, which is fatal for the last region of the file.

**Fix.** `create-aot-cache` writes a checksum file, the launcher verifies the cache with `cksum` instead, and `create-aot-cache` replaces a cache that fails.

**Test.** `DistributionIT.launcherUsesTheAotCacheOnlyWhileItIsIntactAndCurrent` now also flips bits near the end.
