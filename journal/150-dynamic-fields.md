# The same dynamic fields on every copy

Compaction records a shard's dynamic fields with their sequence numbers, and the field limit is part of the mapping version, so a rebuilt index equals the original.

## Problem

How a value is indexed depends on the fields that earlier operations introduced. Compaction drops such operations, and the
field limit was read from the current settings. A copy that rebuilt its index could therefore give other hits than its peers.

| Option | Verdict |
|---|---|
| Index each value by its own type only, and resolve types when searching | Rejected. The field limit and Elasticsearch's coercion both depend on earlier documents. |
| Never drop an operation that introduced a field | Rejected. Its successor or tombstone would have to stay too, and compacted history would no longer consist of live versions only. |
| Record the list in the manifest | Chosen. A rebuild adds each recorded field when it passes its sequence number, so every remaining operation is parsed in its original state. A file copy already carries the manifest's file set. |

Recording the list without sequence numbers would not do: a document that was past the field limit before the limit was raised would
be indexed by the rebuild. Compaction could also run between the start of storage and the opening of the search index, so it now waits
until the index is attached. A snapshot stores the list too, because a restore writes only the live documents.

## Coercion

Elasticsearch truncates 2.5 in a field whose first value was 1. Doing that per shard would be wrong by any standard: if 9.99 is the
first value of the index, a shard that first receives 10 would truncate prices that Elasticsearch keeps. So only an index with one
shard truncates. Agreeing on a type across shards needs a round trip per new field, or per search, and was not built.

## Parameters that were accepted without effect

| Parameter | Now |
|---|---|
| `nested`, `include_in_parent`, `include_in_root`, templates that match objects, `norms`, scores of `match_only_text` | As in OpenSearch; `MappingDifferentialIT` compares them. |
| A value that contradicts a `constant_keyword` | `_ignored` |
| `passthrough`, `subobjects: false`, `dynamic: runtime`, `index_options: docs` on text | 400 |
| `index.mode: time_series`, `index.mapping.coerce: false`, `index.mapping.ignore_above`, a disabled source mode, `index.append_only.enabled`, `index.query.parse.allow_unmapped_fields: false` | 400 |

## Scrub

The storage scrub now reads the search index too. It only finds damage earlier: every page was already verified before a search, merge
or transfer used it.
