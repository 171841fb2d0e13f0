# The types of a whole search

One type per index does not settle a search: its indices can map a field differently, or lack it. In 0.1.0 each shard rendered sort values and parsed `missing` and
`search_after` in its own type. `SortValueFormat` had 180 lines of rules for values that another shard might have written, refused some as ambiguous, and took corrections
from the coordinator through a key in the request body, `_widen_floats`, which clients could send too. Its last commit is 8bc1a31.

| Option | Why not, or why |
|---|---|
| The coordinator resolves types from its metadata before the search | Its metadata can be older than a shard's view, so it needs a check and a retry as well. It would parse the mapping of every index of a pattern, although most are skipped by time. |
| A first round trip that asks for types | Every search pays for it. |
| Convert all values to one type on the shards | A converted column has no block bounds, and nanoseconds overflow outside 1677 to 2262. |
| **Shards report types and assumptions; the coordinator renders** | Chosen. Hits keep their own types and compare by exact magnitude. |

Only a value in the request needs the type before the merge. A shard records what it assumed when it first opens a segment, so a skipped shard assumes nothing. The query phase is
repeated only if an assumption was wrong, and the known types travel beside the body. Results no longer carry formats, which removed the empty bucket that every shard sent for the
gaps of a histogram.

Sorting `date` with `date_nanos` compared milliseconds with nanoseconds, as Elasticsearch does. That is a wrong order with status 200, so it is now by time.

## Values that fit no coercion

`"n/a"` in a `long` field could be a bucket of its own, but typed clients cannot read a string key in `lterms`, and its own type, `text`, has no column. The response names such fields in `warnings`.

## `_doc`

The sequence number alone skipped 115 of 6,000 documents on six shards. The value must name the shard.

| Encoding | Problem |
|---|---|
| `seqNo * shardCount + shardIndex` | Wrong as soon as a rollover or retention changes the list of shards |
| Sequence number, index id and shard in 63 bits | JavaScript clients round above 2^53 |
| 16 hashed bits for the shard | Collisions skip silently |
| A string | Typed clients may expect a number |

It is the first where the list cannot change, and a string otherwise. A number that reaches a search of several indices is decoded with the oldest one, which is the index that wrote it before a rollover.

## Points in time

The id lists the contexts on the data nodes, so it survives the restart of the node that opened it, and searches borrow the views through contexts of their own. Since a client can
build an id, the data node checks that the context holds the indices whose privileges were checked.

## The first scroll id stays ambiguous

A client that retries the first id after a lost response and a client that sends that id for every page produce the same requests, and need different pages. Treating a new connection as a retry breaks
`curl` loops; treating a connection reset as a loss repeats a page for ever for a client that closes with a zero linger time. Nothing was changed. A point in time has no such case.
