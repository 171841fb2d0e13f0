# Check of pipelines, backup and retention

The documents of the new API features were followed on a secured cluster of three nodes, before their port to 0.4.0.

## Pipelines

| Fault | Fix |
|---|---|
| A templated field name, such as `{{{key}}}` in `set` or `rename`, let a document set its own `_index`, `_id` or `_routing`, contrary to docs/ingest.md. | A name whose first component has a template refers to the source (`TemplatePathTest`). |
| A date without a year took the current one, so a line of 31 December that arrived in January was dated a year ahead. | Left at first, and fixed in the port (entry 592). |

Checked without a fault: redirection to a forbidden index or alias, overwriting with `create_doc`, the final pipeline after a redirection, conditions, the grok timeout, malformed items.

Not checked: node failures during pipelines, and timing.
