# Mapping updates and dynamic fields

`PUT _mapping` reads the shards' dynamic fields and refuses to change their type, and data streams map `@timestamp` as a date.

Dynamic fields live in the shards, so an update was checked against the explicit mapping only. Sending the same requests to
OpenSearch 3.5 showed wrong answers that the seeded differential test had not found:

| Requests | Before | OpenSearch |
|---|---|---|
| Write text, map the field as `keyword`, write again, `match` a word | Update accepted, 1 of 2 hits | Update refused, 2 hits |
| Add a multi-field to dynamic text, write again, query `.keyword` | 1 of 2 hits | 2 hits |
| A data stream's first `@timestamp` is in epoch milliseconds; `range` up to `now` | 400, because the field is a `long` | 2 hits |

| Option | Verdict |
|---|---|
| Accept the change as one more variant | Rejected: older documents silently stop matching. |
| Publish dynamic fields to the controller | Not built: it adds a controller round trip for each new field. |
| Read the shards' fields during the update, and make the redefined ones explicit first | Chosen. The existing merge rules apply, and ingest is unchanged. |

The update now needs one copy of every shard, and indexes its backlog as a search does. A field that first appears
between that read and the commit is not checked, and stays a variant.
