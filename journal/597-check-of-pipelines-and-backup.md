# Check of pipelines, backup and retention

The documents of the new API features were followed on a secured cluster of three nodes, before their port to 0.4.0.

## Pipelines

| Fault | Fix |
|---|---|
| A templated field name, such as `{{{key}}}` in `set` or `rename`, let a document set its own `_index`, `_id` or `_routing`, contrary to docs/ingest.md. | A name whose first component has a template refers to the source (`TemplatePathTest`). |
| A date without a year took the current one, so a line of 31 December that arrived in January was dated a year ahead. | Left at first, and fixed in the port (entry 592). |

Checked without a fault: redirection to a forbidden index or alias, overwriting with `create_doc`, the final pipeline after a redirection, conditions, the grok timeout, malformed items.

Not checked: node failures during pipelines, and timing.

## Backup

The repository was in MinIO.

| Fault | Fix |
|---|---|
| `6M` as `expire_after` was read as six minutes, because units ignored case. A user who means months loses the snapshots. | Every duration refuses the unit `M`. |
| A cron schedule that never fires, such as 30 February, was accepted. | Left at first, and refused in the port (entry 591). |

Checked without a fault: `_slm` retention with `min_count` beside a manual snapshot, restore after deletions, nested `base_path` values. The S3 secret was in no response, log or file.
Registering a missing bucket gets a 500 that names the cause.

Not checked: node failures during snapshots, and AWS itself.
