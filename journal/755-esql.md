# ES|QL as one search

**Problem.** Users of a log product expect to parse and group lines at query time. `POST /_query` had no handler. The target was at most 1.3 times
the CPU of the equal `_search`, with its privileges, read guarantees, scheduling, memory limit and cancellation.

## Options

| Option | Verdict |
|---|---|
| Translate to aggregations | Not built. It cannot run `EVAL`, `DISSECT` or `GROK`, and `terms` is approximate. |
| A fan-out and exchange of its own | Not built. It would repeat copy choice, barriers, retries, scheduling and the omission of idle indices. |
| One search, with the plan as its collector | Chosen. Filters become its query. `SORT ... LIMIT` on fields becomes its hits, so only the final rows are fetched. Anything else runs as an aggregation. |

- `EVAL`, `KEEP`, `DROP`, `RENAME`, `DISSECT` and `GROK` are no operators. They define columns, which a page computes on first use for the rows that remain. That replaces an optimizer's pruning and reordering.
- A comparison with several values is null. Checking that on rows would have kept filtered queries from using hits, so the query `has_multiple_values` excludes such documents. It rewrites to nothing if no segment has any.
- Types come from the coordinator's own metadata. Each shard checks that the plan fits its fields; only after a mismatch or an unknown column are the shards asked, as for `_field_caps`.

## Measurements

CPU as a ratio to the equal search, by `scripts/measure-esql`: 3M reference logs, three nodes on two cores of a busy machine, medians of five alternating rounds.
Differences below about 0.15 are noise.

| Change | Query | Before | After |
|---|---|---|---|
| Keys as pooled bytes, read in ordinal order | Count by user | 1.78 | 0.46 |
| Aggregates of one column share a state | Average and maximum; by service; two percentiles | 1.79; 1.35; 2.18 | 1.27; 0.67; 0.93 |
| Truncation remembers the last bucket | Count by minute and level | 1.69 | 1.23 |
| Hash terms without decoding them | Distinct users | 1.67 | 1.16 |
| Bounds of whole segments | Minimum and maximum time | 8.86 | 1.51 |
| Plan cache, binary plan definition | Five small aggregations of 10,000 logs, repeated | 1.52 to 1.58 | 1.08 to 1.17 |
| Text from its source column | `DISSECT` and group 3M lines, seconds of wall time | 15 to 17 | 4.1 to 7.3 |

The first five changes were measured together; each affects mainly its own queries. In the final run, repeated queries were at 0.62 to 1.30 on 3M logs, and at 0.76 to 1.39 on 10,000.

**Miss.** A query text that no node has seen costs 1 to 3 ms more than a small search, because the coordinator and every data node parse and analyze it. That is 1.3 to 2.3 times a search of 2 to 5 ms.
Queries with `NOW()` or new parameters reuse only the syntax tree. Sending the analyzed plan would remove the data nodes' part, at the price of a wire format for every expression.

## Wrong guesses

- Passing every count by a keyword to the `terms` aggregator looked like free reuse. With many terms it copied each key through three tables, and garbage collection took a third of the time. It now serves at most 4,096 terms per segment.
- A text and its keyword multi-field seemed interchangeable unless `_ignored` names it. A multi-field from a mapping update lacks all earlier documents, so it is used only if every mapping version has it.
