# Patterns and aliases on a node with stale metadata

Reads of a pattern or alias now need a controller quorum, and writes to an alias check for newer metadata in the background.

## Problem

Without a quorum, a search used the node's own metadata if every data node that it knew had no newer version. That was
believed to be safe except for a remote case. `MetadataChangeIT.resolvesNoPatternOrAliasFromStaleMetadata` reproduced it at
the first attempt: three data nodes are cut off, a fourth joins, and an alias moves to a new index on it. A pattern count
returned 1 of 2 documents, and a search and a get through the alias returned the old index's document, all with status 200.
Gets did not confirm an alias at all.

## Options for reads

| Option | Outcome |
|---|---|
| Give a new node no copy until an older data node has seen it | Rejected without building. It adds controller state, and covers neither an alias change made through a dedicated controller nor a data node that restarted and reports version 0. |
| Require a quorum | Chosen. P7 prefers no answer to a wrong one. A dashboard on `logs-*` fails while there is no quorum, unless it sends `allow_partial_search_results=true`. A get through an alias costs one batched round trip to the controller. |

## Options for writes

Raft must stay off the write path, and writes must continue without a quorum, so a write to an alias cannot be exact.

| Option | Outcome |
|---|---|
| Confirm writes that have client ids | Rejected: shippers that generate ids and use a rollover alias would stop with the quorum. |
| The primary refuses a coordinator whose metadata is older than the last alias change | Not built. It needs a version in each request, and a retry that resolves the name again after some items were stored. |
| Require a check, at most 1 s old, against the controller or else eight sampled nodes | Chosen. It covers a paused node and a node that only lost the controllers. A busy node repeats it three times a second and never waits. |

A group of nodes that is cut off together with all copies of the old index still writes to it. It cannot tell that from a
lost quorum.

## Snapshots

The first fix missed that a snapshot also chose its indices from the unconfirmed metadata, so it could omit one. A review of
the callers found it. Starting a snapshot now needs a quorum.
