# A differential check of the search encodings

The differential tests use shards that are too small for hashed keywords and most templates. This check compared three nodes with
three copies against one node of release 0.1.0, on 400,000 reference logs in one shard and 400,000 container logs in two.
The documents had extra fields with missing, multi-valued, non-ASCII and unique values. The scripts are not in the repository.

| Check | Requests | Result |
|---|---|---|
| Random queries, sorts, `search_after` and nested aggregations, each repeated with other ranges. After loading, after overwrites and deletes, after small bulks, after `kill -9`, after `_flush` and `_forcemerge`, and on a node that returned with an empty disk | 19,000 | No wrong hit, count, order or bucket. One cause of status 500. |
| Unique values in 31 fields of 40,000 documents: `copy_to`, flattened, nested, escaped and dotted keys, lone surrogates, numbers as keywords, `ignore_above`, a multi-field that was added later | 768 | Equal, except that 0.1.0 refuses a sort on `_id` |
| Hashed keywords in a point in time across overwrites, deletes and `_forcemerge`; a merge with a multi-valued document, which restores the terms. Compared with a model | 21 | Equal |
| `match_phrase_prefix`, which 0.1.0 lacks, against its `match_phrase` with the only completion | 150 | Equal |

Sums of timestamps differed in the last digits of a double.

## Found

- **Status 500 for a phrase that starts with a stop word**, such as `"of alpha beta"` with the `english` analyzer. The first
  position was 1, and Lucene's matcher, which runs when another clause is far more selective, requires 0. Release 0.1.0 has the same fault.
  Positions are now relative to the first term; `PhraseCacheTest` covers it. The failing shard was retried for 5 s before the response.
- **`top_hits` under many buckets is slower on sealed data. Not fixed.** A shard reads the sources for each of its `shard_size` buckets
  separately, and for every bucket if `terms` is ordered by a metric. Two nested requests took 24 and 56 s, against 3 and 11 s in 0.1.0,
  on a busy machine. Their results were equal, and `timeout` ends them. Reading the sources after the final reduction would avoid that.

## Not checked

- Scores while segments have deleted documents, since they depend on the merges of each copy.
- Multi-shard `terms` results with a non-zero `doc_count_error_upper_bound`, and `cardinality` above 3,000 more closely than 3%.
- Searches concurrent with writes, hedged requests, fairness, scrolls, and segments of more than 400,000 documents.
- OpenSearch was not compared, so a wrong result that 0.1.0 shares would pass.

## The port to release 0.4.0

This check ran on the original commit, whose encodings the port of the [analyzers](585-custom-analysis.md) does not include. Release 0.3.0 fixed the phrase that starts with a stop word by itself.
