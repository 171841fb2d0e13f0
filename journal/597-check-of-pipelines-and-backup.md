# Check of pipelines, backup and retention

The documents of the new API features were followed on a secured cluster of three nodes, with MinIO. All 65 API cases passed.

## Found and fixed

| Fault | Fix |
|---|---|
| `6M` as `data_retention`, `min_age` or `expire_after` was read as six minutes, because units ignore case. A user who means months loses the data. | The unit `M` gets a 400 there. A lifecycle policy that is already stored keeps its meaning. |
| A templated field name, such as `{{{key}}}` in `set` or `rename`, let a document set its own `_index`, `_id` or `_routing`, contrary to docs/ingest.md. | A name whose first component has a template refers to the source. |
| `ErasureIT` searched for plain text, which compressed columns need not contain. | It decodes every segment, and first requires the text in a sealed range of every copy. Erasure itself was correct. |

## Checked without a fault

- Pipelines: redirection to a forbidden index or alias, overwriting with `create_doc`, the final pipeline after a redirection, conditions, the grok timeout, malformed items.
- Backup: `_slm` retention with `min_count` beside a manual snapshot, restore after deletions, nested `base_path` values. The S3 secret was in no response, log or file.
- Data streams: deletion at the retention, and none after it was raised, paused or removed, or after a restore of an index with a shorter one.
- 21 queries on custom analyzers and `passthrough`; sliced scroll with 2, 3 and 7 slices; the totals of `auto_date_histogram`.
- `_tasks` hides queries from users without `read` on all indices. The slow log holds no document.

## Left as it is

- A cron schedule that never fires, such as 30 February, is accepted.
- Registering a missing bucket gets a 500 that names the cause.
- `GET /_ilm/policy/logs` gets a 404 although the built-in policy applies. It overrides a template's `data_retention` and deletes nothing.
- A date without a year takes the current one, so a line of 31 December that arrives in January is dated a year ahead.

## Not checked

Node failures during snapshots or pipelines, AWS itself, cancellation of a running task, and timing.
