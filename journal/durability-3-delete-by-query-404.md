# durability-3: `_delete_by_query` ended half done with 404 when one of its indices was deleted

Found by the independent test of durability. A lifecycle policy deleted an old backing index. The stream kept most of its matches, and a job that reads 404 as "nothing to delete" did not retry.

**Cause.** The 404 of a later page reached the client, unless it named a lost search context.

**Fix.** Every 404 after the resolution of the target becomes 503.

**Test.** `MetadataChangeIT.deletingOneIndexDuringADeleteByQueryGives503` holds the request after its first page. The first test raced, and also accepted 200.
