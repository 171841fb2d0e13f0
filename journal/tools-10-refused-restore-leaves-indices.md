# tools-10: A refused restore left blocked indices in a live alias

Found by the independent test of the operator's tools. After a 400 for two write indices, every search of the alias got 503.

**Cause.** A large restore commits several transactions, and each was validated only when its turn came.

**Fix.** The whole plan is validated first. If a controller still refuses a part, as for the shard limit, the request deletes the
indices that it created.

**Test.** `RestoreIT.refusedRestoreLeavesNoIndex`.
