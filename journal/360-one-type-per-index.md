# One type per dynamic field and index

The types live in the cluster metadata. A copy indexes under an assumed type, has it confirmed before the segment becomes visible, and indexes again if it was wrong.
This replaces the per-shard lists of [150](150-dynamic-fields.md), whose last commit is f24476b.

## Problem

Each shard typed a field by its own first value. With six shards, `{"status":200}` followed by 600 times `{"status":"500"}` gave a bucket of 98, and 502
matches for `gte: 1000`. All 11 `several-shards-*` API cases failed on release 0.1.0. Writes must not wait for a controller, and without a quorum only the
searches that need an undecided type may fail.

## When to decide

None of the rejected options was built; the verdicts are reasoning, not measurements.

| Option | Verdict |
|---|---|
| On the write path, as Elasticsearch does | Rejected: a write would need a quorum. |
| Index each value under every type that it can be coerced to, and choose at search time | Rejected: a number would cost a column, a text field and a keyword field, in the steady state too. |
| Stop indexing at the first undecided field | Rejected: without a quorum, every search on the shard would get 503, and the backlog would block writes. |
| Keep a provisional tail beside the committed index | Rejected: during a long outage the tail needs its own merges, commits and sharing. |
| Record the assumptions in each segment and never wait | Rejected: searches on all fields would fail briefly whenever a new field arrives, also with a quorum. |
| Assume, wait for the decision, and fall back to *untyped* values after 3 s | Chosen. A right assumption costs one round trip and no second parse. |

Untyped values use the structure of [361](361-keyed-fields.md), which fields past the limit need anyway. A segment therefore describes itself: it is
*unsettled* if it has an untyped path that can get a type, or a field that the catalog lacks. One rule and one repair (index its live documents again)
cover an outage, a raised limit, a later explicit mapping, a replica whose metadata trails an imported segment, and lost metadata. The first design had a
list of assumptions in the commit, a required field count in each shared range, and a limit per mapping version; it needed a separate rule for each of those cases.

## Which value is first

Shards index lazily, up to a minute late, and `refresh=true` only invalidates read barriers. So "the first proposal wins" would let a later
value decide, although the earlier one was already searchable. The first design overlooked this.

| Option | Verdict |
|---|---|
| Scan every operation for new fields when it becomes stable | Rejected: a second decompression and parse of every document, for a rare event. |
| Index on every refresh | Rejected: small segments for clients that write with `refresh=true`, and no help for values that become searchable by time. |
| When a new field appears, scan the unindexed operations of all shards and order the proposals by the timestamp of their request id | Chosen. It costs nothing while no field is new. |
| In addition, a write with `refresh` scans its shard and waits for the decision | Chosen, so that this case depends on no clock. |

The same collection, ordered by shard number, upgrades an index of 0.1.0. It must hear from every shard, because a missing lower shard could change a type.

## Cost on the controllers

| Option | Size for 2,000 indices of 1,000 fields | Verdict |
|---|---|---|
| A new mapping version per decision | The whole mapping, once per version | Rejected: versions are never dropped. |
| One JSON entry per index | About 60 MB, estimated | Rejected |
| One cluster-wide dictionary and a bitmap per index | Smallest | Rejected: every index contends for the dictionary, and ids are hard to reclaim. |
| Immutable shared field sets, with a bitmap and a remainder per index | Under 1 KB per index (`FieldEntriesTest`) | Chosen. It needs only the existing entries and transactions. |

Proposals go to one node per index, which commits one transaction per round. Without that, 400 nodes would each scan 400 shards. The compare-and-set
keeps a second deciding node harmless. `PUT _mapping` rewrites the same entry, which closes the race that [078](078-mapping-updates.md) left open.

## Measurements

On a shared 32-core machine with a load average above 20, so differences below about 30% are noise.

| | 0.1.0 | Now |
|---|---|---|
| `IndexingComparison`, reference documents, µs each (three alternating processes of three runs) | 3.3-7.6 | 3.9-7.2 |
| `--dynamic-mapping` | 8.1-11.3 | 7.8-11.1 |
| `--shape wide` | 11.0-20.5 | 11.9-21.1 |
| The same, with both builds running at once: median of 11 runs, three times | 19.6-22.4 | 19.3-22.1 |
| `_refresh` of 400 shards on three nodes that all meet one new field, with conflicting types | | 0.16-0.29 s; 0.15 s without a new field |

Index bytes per document are equal. One run of about 50 s wrote 160 fields of five value types to seven shards with a limit of 120, paused all controllers for
14 s and killed a node. Every copy then matched a model for every field, also after the limit was raised. During the pause, a count on a decided field
was answered, the first after 3.1 s, and a query on all fields got 503 after the 5 s of retries.

## What it costs

`1` followed by `2.5` now gives 2 on any number of shards, as in Elasticsearch. Release 0.1.0 kept the fraction if the index had several shards.
Since 0.4.0 it is [kept again](610-dynamic-numbers.md).
