# clients-9: Seven document requests were answered differently from what they asked

Found by the independent test of clients, by comparison with OpenSearch.

| Case | Cause | Fix |
|---|---|---|
| `wait_for_active_shards` above the number of copies succeeded | Any green shard was accepted | 503 |
| An update, `pretty` or `filter_path` dropped repeated keys | They built trees | They stream |
| A get ignored `refresh` | | It refreshes its shard |
| `filter_path` had no escapes | | `\.` is a literal dot |
| `_mget` read the id `1.10` as `1.1` | It was parsed as a double | Numbers keep their text |
| One invalid id failed an `_mget` | Ids were checked while parsing | An error per document |
| A compressed body of exactly the limit got 413 | One more byte was reserved | The buffer grows only for a byte that exists |

**Tests.** `DocumentApiIT`, `DocumentUpdaterTest.keepsRepeatedKeysThatTheUpdateDoesNotName`.
