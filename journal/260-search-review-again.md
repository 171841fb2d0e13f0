# Second review of the search code

A scroll could lose a whole shard and `search_after` could skip or repeat hits; these and twelve smaller defects are fixed, and expensive searches slow ingest but do not stall it.

All code of mappings, queries, aggregations, fetching, segments and distributed search was read. About 290 requests on the suspected cases went to both
seqstore and OpenSearch 3.5.

## Scrolls

A page that timed out on one shard got a 504, but the coordinator had already removed that shard from the scroll. On 2,000,000 documents, with the search
threads busy, the retry returned status 200, no failure and no hits. Now only a failure that a response reports removes a shard. `ExpensiveSearchIT` covers it.

Found by reading only: the cancelled attempt of a page could finish after its retry, and replace the hits that the retry was about to fetch.

### The first id

[160](160-search-review.md) left one case: the first id is sent again after its response was lost in the network. The server then sees the same bytes as when a
client that never changes its id asks for the next page, and the two need different answers. Each source of further evidence was considered:

| Evidence or change | Why it fails |
|---|---|
| The request arrives on a new connection | So do those of `curl`, of a connection pool and of a client that rotates over nodes. A proxy can also retry on the old one. |
| The previous response has unacknowledged TCP bytes | A proxy or the client's kernel acknowledges bytes that the application never reads, and a delayed acknowledgment would repeat a page that was read. |
| Repeat the pages of the first id at the end | Every client that keeps its first id gets duplicates. |
| Hold back one hit, so that a retry is never the empty last page and the 409 always follows | Clients that stop at a short page lose that hit. |

The limit stays. A client that uses each response's id is exposed for one page, and gets a 409 at its next request.

## `search_after`

Each shard parsed the values by its own type of the field, so shards could disagree on their position. `SearchAfterIT` continues from every hit.

| Case | Effect | Fix |
|---|---|---|
| A shard lacks a dynamic float or boolean | It read the marker of an absent value as a value, and repeated hits. | It accepts the marker if a shard with the field confirms it; otherwise 400. |
| One shard has floats, another integers and floats | `0.1` was a float in one and a double in the other. | Fractions are rounded to floats in both. |
| `date` and `date_nanos` indices | Ordered by time, but a number does not tell its unit. | Ordered as numbers, as in OpenSearch; by time with a `format`. |
| A double above 9.2e18 | Read as an absent value: no further hits. | Only an integer can be the 64-bit marker. |
| The marker after a round trip through a double, as in JavaScript | Overflowed, and the search restarted. | Compared as a double. |
| A `long` that equals the marker | Sorted apart from absent values, but written alike. | They tie. |
| A number for a keyword; nanoseconds in a string | The search restarted, or ended. | 400. |
| `unmapped_type` differs from the field's type | Shards disagreed on the marker of an absent value. | A shard without the field writes the 64-bit marker for `boolean`, which all types accept. A marker on which the two types disagree gets a 400. |
| `float` and `double` indices | `0.1` named two positions. | Shards report their precision, and the coordinator repeats the search with floats written as doubles. |

Two options for the last case were rejected without being built. A 400 would refuse searches that were correct. Ordering floats by their shortest decimal
would break clients that send a `_source` value to a `float` index.

## Other defects

- `terms` on `date_nanos` returned several buckets with one key, and `cardinality` counted nanoseconds. Both now use milliseconds.
- A numeric `missing` of a date sort went through the field's format, so `2000` was a year.
- Query strings were lenient, and `*` matched every document, although `index.query.default_field` listed fields. `status:(500 502)` then found nothing without an error.
- `exists` missed the members of an object that a pattern named, or whose path also held scalars.
- An empty string in a numeric field did not become its `null_value`.
- `fields` omitted a date that was an epoch number with a fraction or an exponent.
- `-0.0` in a query lost its sign.
- A value that fitted a dynamic `long` was refused if the field also had booleans.
- Sort modes such as `sum` were refused if one shard lacked the field.
- `order` accepted any value name of a single-value metric.
- `_delete_by_query` with `max_docs` and `conflicts=proceed` dropped the rest of a page (by reading; no test).
- `seqstore_ingest_failures_total` counted updates that the primary had only deferred.

At seed 260, OpenSearch again counts 10 documents in the first `composite` bucket after `after`. Its own `_count` gives 18, as seqstore does.

## Searches beside ingest

Three nodes with 512 MB heaps and `node.processors=2` shared six cores of a machine with a load average of 70. One client sent a bulk of 500 documents every 50 ms,
while others repeated one search on 400,000 or more documents through the same node. One run of 6 s per row; every bulk succeeded and the cluster stayed green.

| Search | Clients | Bulk p50 ms | Slowest bulk ms |
|---|---|---|---|
| None, twice | 0 | 17, 16 | 68, 39 |
| 20 infix wildcards on all fields | 32 | 24 | 114 |
| 30 regular expressions | 32 | 24 | 184 |
| 5,000 ranges | 32 | 21 | 294 |
| 5,000 ranges; 3,200 requests got 429 | 200 | 195 | 700 |
| 5,000 ranges and 10,000 terms; most got 429 | 32 | 27 | 141 |
| `terms` on a unique field | 32 | 23 | 232 |
| About 25,000 histogram buckets | 32 | 31 | 315 |
| 10,000 highlighted hits | 32 | 29 | 255 |

The 200 clients shared one Python process with the writer, so that row also contains the client's own delay. Search bodies already had their own HTTP memory budget in this run.

## A literal `missing` value

A matrix of field types, `missing` values and `unmapped_type` then found dozens of combinations with repeated or skipped hits: a
shard without the field parsed the literal in a type that it guessed. The coordinator now repeats such a search with the
type that the other shards reported.
