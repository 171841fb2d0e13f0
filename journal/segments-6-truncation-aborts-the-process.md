# segments-6: A segment that was truncated during a search aborted the JVM

**Found by** the independent test of search segments, after 8 to 47 truncations.

**Cause.** The code assumed that SIGBUS in any load becomes `InternalError`. The JIT compiler merged a load and a bit test into one instruction, which the JVM's signal handler cannot decode.

**Fix.** `MappedBytes` offers only bulk copies, whose stub handles the signal, and decoders read [verified copies](suspects-13-damage-during-a-search.md), where the cost is recorded. Archived segments use the same class.
Stored files were already read by bulk copies.

**Tests.** The original case survived 257 truncations without a wrong count. `DamagedPageTest.decodesVerifiedValuesWhileTheFileIsDamaged` truncates during a search; that case also passed before the fix, because the abort needs compiled code.
