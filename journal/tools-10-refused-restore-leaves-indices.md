# tools-10: A refused restore left blocked indices in a live alias

Found by the independent test of the operator's tools. After a 400 for two write indices, every search of the alias got 503.

**Cause.** A large restore commits several transactions, and each was validated only when its turn came.

**Fix.** The whole plan is validated first. If a controller still refuses a part, as for the shard limit, the request deletes the
indices that it created.

**Failed attempt.** The first fix deleted every incomplete index with a target name, which included that of a concurrent restore
(query-5), and could not delete the write index of a data stream after a refused template (query-3). The independent check of the
fix found both. Now only the ids that the request created are deleted, and templates and policies are restored first. They stay
restored if a controller then refuses the indices.

**Test.** `RestoreIT.refusedRestoreLeavesNoIndex` and `refusedRestoreKeepsTheIndexOfAConcurrentOne`.
