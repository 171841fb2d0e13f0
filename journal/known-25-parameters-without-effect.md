# known-25: Accepted requests were answered differently from what they ask

The list of promises found the contradiction with "never a silently different result".

| Case | Fix |
|---|---|
| `1 / 2` in a script was 0.5 | 400. `IntegerDivisions` infers the operand types, because a search for two integers around `/` would refuse `params.bytes / 1024 / 1024`. A first version also refused `60000 / 1000`, which has the same value in Painless; constants without a remainder are accepted. |
| `max_expansions` was ignored | 400 on a fuzzy or prefix query, except for the default, which client libraries send with every `match`. |
| `shard_min_doc_count` was ignored | 400 above `min_doc_count`. Lower values only permit an approximation of the exact result. |
| Highlighting stopped at 50,000 tokens | It reads the whole value, and keeps only tokens of the query, charged to the search. |

`collapse` still takes the lowest of several values. Elasticsearch fails such a search, so no answer of it differs.
`UnusualInputTest` and `HitRendererTest` show the cases. Cost: requests with the first three now fail.
