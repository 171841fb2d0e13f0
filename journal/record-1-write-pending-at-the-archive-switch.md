# record-1: A held bulk hung once its backing index was archived

**Found by** the independent check of recorded histories. A node was cut off while the stream rolled over and its old index was archived. Its bulk
was still held 45 s after green health, and once for 483 s.

**Cause.** The coordinator checked for an archive only before the first attempt. Later attempts waited for a primary, which an archived shard never gets.

**Fix.** `ArchivedWrites` answers a pending request as soon as the metadata has the archive. After an attempt with an unknown outcome, it looks the request id up
in the archived history, as a primary would.

| The archive | The items get |
|---|---|
| Lacks the request, or no attempt may have executed | The refusal of the block or of the moved alias, after which the coordinator resolves the name again |
| Has a request of generated ids, which is stored whole | Their results |
| Has another request, or may have forgotten this one | 503 at once. Their results would need the primary's whole resolver. |

Refusing every pending request was rejected: one that had executed would be stored again in the new index. Getting its documents by id was rejected too:
that cannot tell whose write an explicit id has, and takes a deleted document for one that was never stored.

**Cost.** The coordinator opens the archived shard itself, so no message is new. While the store is down, the request waits for its timeout as before.

**Tests.** `ArchiveSwitchIT`, and the archive cases of `ShardRequestRunnerTest`.
